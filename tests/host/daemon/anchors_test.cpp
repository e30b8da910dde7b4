// Real daemons among anchors.
#include <sys/stat.h>

#include "capture/sensor_writer.h"
#include "support.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using testing::run_canopy;

// Plays the ranging radio of a device whose recording a daemon reads: it answers each request on one named
// pipe with a line on the other. Three anchors stand around the hall's middle.
class AnchorDriver {
 public:
  AnchorDriver(const world::World& world, const std::string& requests, const std::string& sensors)
      : device_(world.device(1)),
        requests_(open_pipe(requests)),
        sensors_(open_pipe(sensors)),
        thread_([this](const std::stop_token& stop) {
          for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(2))) serve();
        }) {}

  std::string venue_toml() const {
    const auto place = [](const gnss::Geodetic& at) {
      return fmt::format("[{}, {}, {}]", at.lat_deg, at.lon_deg, at.height_m);
    };
    std::string text =
        "[[venue]]\nname = 'hall'\nradius_m = 30\nplace = " + place(device_.site().centre) + "\nanchors = [";
    for (DeviceId id = 9000; id < 9003; ++id)
      text += fmt::format("{{id = {}, place = {}}},", id, place(gnss::to_geodetic(ecef_of(id))));
    return text + "]\n";
  }
  // From now on a thief has all of them about 0.1 m from the device. One constant for all would be a
  // driver's for a failed exchange.
  void steal() { are_stolen_ = true; }

 private:
  static os::Descriptor open_pipe(const std::string& path) {
    EXPECT_EQ(::mkfifo(path.c_str(), 0600), 0);
    return os::Descriptor(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  }

  Vec3 ecef_of(DeviceId anchor) const {
    const double angle = 2 * kPi * anchor / 3;
    return device_.site().to_ecef({25 * std::cos(angle), 25 * std::sin(angle), 3});
  }

  void serve() {
    for (char letter = 0; ::read(requests_.get(), &letter, 1) == 1;) {
      unread_ += letter;
      if (letter == '\n') answer(nlohmann::json::parse(std::exchange(unread_, {})));
    }
  }

  void answer(nlohmann::json line) const {
    const LocalNs asked = capture::first_frame_of(device_, 0) * kNsPerMs + line["at_ns"].get<LocalNs>();
    const Vec3 here = device_.ecef(device_.oscillator().true_s(asked));
    line["kind"] = "ranging";
    line["sent_ns"] = line["at_ns"];
    line["distance_m"] = (ecef_of(line["peer"]) - here).norm() / (are_stolen_ ? 250 : 1);
    const std::string text = line.dump() + "\n";
    EXPECT_EQ(::write(sensors_.get(), text.data(), text.size()), std::ssize(text));
  }

  const world::Device& device_;
  os::Descriptor requests_;
  os::Descriptor sensors_;
  std::string unread_;
  std::atomic<bool> are_stolen_ = false;
  std::jthread thread_;
};

class AmongAnchors : public Daemons {
 protected:
  static void must_run(const Words& words) {
    const testing::Outcome outcome = run_canopy(words);
    EXPECT_EQ(outcome.status, 0) << outcome.out << outcome.err;
  }
};

TEST_F(AmongAnchors, ADaemonRangesThoseOfItsBulletinAndReportsWhenTheyConflict) {
  generate(1, 30, 35);
  const world::World world(world::load_scenario(dir_ / "hall.toml"));
  AnchorDriver driver(world, dir_ / "requests", dir_ / "sensors");
  must_run({"keys", "certify", dir_ / "metro", "1"});
  must_run({"keys", "certify", dir_ / "metro", "2", "--role", "bulletin"});
  must_run({"keys", "certify", dir_ / "metro", "9000-9002", "--role", "anchor"});
  must_run({"bulletin", "sign", dir_ / "bulletin", "--key", dir_ / "metro/devices/2.key", "--members",
            dir_ / "metro/members", "--navigation", file(1, ".rnx"), "--at", "2024-03-01T07:59:00Z",
            "--venues", dir_.write("venues.toml", driver.venue_toml())});
  const Running daemon(playing(1) + Words{"--solo", "--key", dir_ / "metro/devices/1.key", "--members",
                                          dir_ / "metro/members", "--bulletin", dir_ / "bulletin",
                                          "--sensors", dir_ / "sensors", "--ranging-requests",
                                          dir_ / "requests"});
  watch(1);
  const auto rests_on_anchors = [](const hal::Output& output) {
    return output.fix.bound_h_hypothesis == "anchors";
  };
  ASSERT_TRUE(await(1, 2, [&](const hal::Output& output) {
    return rests_on_anchors(output) && output.fix.bound_h_m < 110;
  })) << daemon.printed();
  EXPECT_EQ(status(1)["anchors_answering"], 3);

  driver.steal();
  EXPECT_TRUE(
      await(1, 2, [&](const hal::Output& output) { return is_fix(output) && !rests_on_anchors(output); }));
  EXPECT_EQ(status(1)["anchors"], "inconsistent");
  EXPECT_THAT(status(1).dump(), HasSubstr("anchors_inconsistent"));
}

TEST_F(AmongAnchors, ARunInRealTimeKeepsItsClaimsAndReplays) {
  const auto scenario =
      dir_.write("hall.toml",
                 "duration_s = 12\nbulletin.reach = 1\nvenue = [{devices = 1, radius_m = 30, "
                 "cn0_dbhz = 35, churn_per_min = 0, anchors = 4}]\n");
  must_run({"run", scenario, "--signal", "correlator", "--audit", "--out", dir_ / "run"});
  EXPECT_THAT(run_canopy({"check", dir_ / "run"}).out, HasSubstr("anchors"));
  int replayed = 0;
  std::istringstream lines(testing::read_text(dir_ / "run/outputs/1.jsonl"));
  for (std::string line; std::getline(lines, line);) {
    const auto output = nlohmann::json::parse(line);
    if (output.value("bound_h_hypothesis", "") != "anchors") continue;
    must_run({"replay", dir_ / "run", "1", output["epoch"].dump()});
    ++replayed;
  }
  EXPECT_GT(replayed, 0);
}

}  // namespace
}  // namespace canopy::daemon
