// Bulletins as an operator meets them: `canopy bulletin`, and daemons that are started by hand.
#include <sys/stat.h>
#include <sys/timex.h>

#include "bulletin/shelf.h"
#include "keys_fixture.h"
#include "standalone/assistant.h"
#include "support.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using testing::run_canopy;

class Bulletins : public Daemons {
 protected:
  void prepare(int devices, double seconds) {
    generate(devices, seconds, 38, "systems = ['G']\n");
    ASSERT_EQ(run_canopy({"keys", "certify", dir_ / "metro", "1-2"}).status, 0);
    ASSERT_EQ(run_canopy({"keys", "certify", dir_ / "metro", "9", "--role", "bulletin"}).status, 0);
    dir_.write("canopyd.toml",
               "members = 'metro/members'\nsystems = ['G']\nposition_limit_m = 300\n"
               "time_limit_s = 0.021\nfrequency_limit_ppm = 0.05\n");
  }
  std::string key(int id) const { return dir_ / fmt::format("metro/devices/{}.key", id); }
  testing::Outcome sign(const std::string& at, const std::string& floor = "Platform", int id = 9,
                        const std::string& out = "bulletin") const {
    const auto venues = dir_.write("venues.toml",
                                   "[[venue]]\nname = 'Hall'\nplace = [47.6, -122.34, 20]\nradius_m = 40\n"
                                   "floors = [{name = '" +
                                       floor + "', height_m = 21}]\n");
    return run_canopy({"bulletin", "sign", dir_ / out, "--key", key(id), "--members", dir_ / "metro/members",
                       "--navigation", file(1, ".rnx"), "--venues", venues, "--at", at});
  }
  testing::Outcome show() const {
    return run_canopy({"bulletin", "show", dir_ / "bulletin", "--members", dir_ / "metro/members"});
  }
  static void expect_refusal(const testing::Outcome& outcome, const std::string& cause) {
    EXPECT_EQ(outcome.status, 2);
    EXPECT_THAT(outcome.err, HasSubstr(cause));
  }
  bool names_floor(int id, const std::string& floor) {
    return await(id, 1, [&](const hal::Output& output) { return output.fix.floor == floor; });
  }
};

// The last run had a fast clock, unless the navigation file shows that this one's is slow.
TEST_F(Bulletins, OneThatIsDatedAheadDoesNotStopTheSigner) {
  prepare(1, 0.1);
  const auto now = static_cast<std::uint32_t>(gnss::gps_from_unix(standalone::wall_clock_unix_s()).seconds);
  const auto sign_after = [&](std::uint32_t last, std::uint32_t true_second) {
    const auto scenario = dir_.write(
        "now.toml", fmt::format("start = {}\n[[venue]]\ndevices = 1\n", gnss::utc_text({true_second, 0})));
    EXPECT_EQ(run_canopy({"generate", scenario, "--out", dir_ / "now", "--seconds", "0.1"}).err, "");
    const Bytes item = bulletin::sign_item(bulletin::Kind::kVenues, last, last + 7200, Bytes{0},
                                           read_signing_key(key(9), {}));
    dir_.write("bulletin", std::string(item.begin(), item.end()));
    return run_canopy(
        {"bulletin", "sign", dir_ / "bulletin", "--key", key(9), "--navigation", dir_ / "now.rnx"});
  };
  const auto issued = [&] {
    const std::string text = testing::read_text(dir_ / "bulletin");
    return bulletin::split_items(Bytes(text.begin(), text.end())).at(0).label.issued;
  };
  EXPECT_THAT(sign_after(now + 7200, now).err, HasSubstr("Look at the clock"));
  EXPECT_NEAR(issued(), now, 100);
  fs::remove(dir_ / "bulletin.ahead");
  EXPECT_EQ(sign_after(now + 300, now).status, 0);
  EXPECT_EQ(issued(), now + 301);
  expect_refusal(sign_after(now + 7 * 3600, now + 7 * 3600), "take only a later one");
}

// The clock has fallen back by an hour, and the navigation file is as old. A last run on a fast clock leaves
// the same files, and must not stop the signer.
TEST_F(Bulletins, ASignerWhoseClockMayHaveFallenBackFailsInEveryRun) {
  prepare(1, 0.1);
  const auto now = static_cast<std::uint32_t>(gnss::gps_from_unix(standalone::wall_clock_unix_s()).seconds);
  const auto scenario =
      dir_.write("now.toml", fmt::format("start = {}\n[[venue]]\ndevices = 1\n", gnss::utc_text({now, 0})));
  ASSERT_EQ(run_canopy({"generate", scenario, "--out", dir_ / "now", "--seconds", "0.1"}).err, "");
  const Bytes item = bulletin::sign_item(bulletin::Kind::kVenues, now + 3600, now + 3 * 3600, Bytes{0},
                                         read_signing_key(key(9), {}));
  dir_.write("bulletin", std::string(item.begin(), item.end()));
  const auto run = [&] {
    return run_canopy(
        {"bulletin", "sign", dir_ / "bulletin", "--key", key(9), "--navigation", dir_ / "now.rnx"});
  };
  timex clock{};
  const bool is_known_right = ::adjtimex(&clock) >= 0 && (clock.status & STA_UNSYNC) == 0;
  for (int runs = is_known_right ? 1 : 3; runs > 0; --runs) {
    const testing::Outcome outcome = run();
    EXPECT_THAT(outcome.err, HasSubstr("Look at the clock"));
    EXPECT_EQ(outcome.status, is_known_right ? 0 : 1);
  }
  EXPECT_EQ(fs::remove(dir_ / "bulletin.ahead"), !is_known_right);
  EXPECT_EQ(run().status, 0);
  // The doubt also ends once the date has passed.
  const Bytes passed =
      bulletin::sign_item(bulletin::Kind::kVenues, now - 10, now, Bytes{0}, read_signing_key(key(9), {}));
  dir_.write("bulletin.ahead", std::string(passed.begin(), passed.end()));
  EXPECT_EQ(run().status, 0);
  EXPECT_FALSE(fs::exists(dir_ / "bulletin.ahead"));
}

TEST_F(Bulletins, ASignerWhoseListLacksItsNewOperatorsKeyFails) {
  prepare(1, 0.1);
  const std::string old_list = testing::read_text(dir_ / "metro/members");
  constexpr std::uint32_t kLongAgo = 1'300'000'000;
  KeyFolder(dir_ / "metro", KeyFolder::Open::kExisting, kLongAgo).roll(kLongAgo, true);
  ASSERT_EQ(sign("2024-03-01T07:50:00Z").status, 0);
  const std::string good = testing::read_text(dir_ / "bulletin");
  dir_.write("metro/members", old_list);
  const testing::Outcome outcome = sign("2024-03-01T07:51:00Z", "Platform", 9, "other");
  EXPECT_EQ(outcome.status, 1);
  EXPECT_THAT(outcome.err, HasSubstr("the latest list"));
  expect_refusal(sign("2024-03-01T07:51:00Z"), "the latest list");
  EXPECT_TRUE(testing::read_text(dir_ / "bulletin") == good);
}

TEST_F(Bulletins, TheCommandSaysWhyItRefusesAndChangesNoFile) {
  prepare(1, 0.1);
  ASSERT_EQ(sign("2024-03-01T07:50:00Z").status, 0);
  const std::string sound = testing::read_text(dir_ / "bulletin");
  expect_refusal(sign("2024-03-01T07:40:00Z"), "take only a later one");
  expect_refusal(sign("2100-01-01T00:00:00Z"), "in the future");
  expect_refusal(sign("2024-03-02T08:00:00Z"), "stale ephemeris");
  expect_refusal(sign("2024-03-01T07:55:00Z", "Platform", 1), "--role bulletin");
  expect_refusal(sign("2024-03-01T07:55:00Z", ""), "venues.toml:5: `name` is required");
  expect_refusal(sign("2024-03-01T07:55:00Z", "Platform", 9, "metro/operator.key"), "operator.key");
  EXPECT_EQ(testing::read_text(dir_ / "bulletin"), sound);
  EXPECT_THAT(show().out, ::testing::AllOf(HasSubstr("until 2024-03-01T09:50:00"), HasSubstr("G 31"),
                                           HasSubstr("floor Platform at 21.00 m"), HasSubstr("genuine")));

  ASSERT_EQ(run_canopy({"keys", "revoke", dir_ / "metro", "9"}).status, 0);
  expect_refusal(show(), "no id 9 with the role bulletin");
  dir_.write("bulletin", sound.substr(0, sound.size() - 1));
  expect_refusal(show(), "cut short");
}

TEST_F(Bulletins, TheCommandRefusesVenuesThatWouldMisleadDevices) {
  prepare(1, 0.1);
  const auto venue = [](double lat_deg, int anchor, double anchor_lat_deg) {
    return fmt::format(
        "[[venue]]\nname = '{0}'\nplace = [{0}, 8, 20]\nradius_m = 40\n"
        "anchors = [{{id = {1}, place = [{2}, 8, 20]}}]\n",
        lat_deg, anchor, anchor_lat_deg);
  };
  const auto sign_venues = [&](const std::string& text) {
    return run_canopy({"bulletin", "sign", dir_ / "bulletin", "--key", key(9), "--navigation",
                       file(1, ".rnx"), "--venues", dir_.write("venues.toml", text), "--at",
                       "2024-03-01T07:50:00Z"});
  };
  expect_refusal(sign_venues(""), "has no [[venue]]");
  expect_refusal(sign_venues(venue(47, 2, 47)), "anchor 2 of the venue '47' has the id of a member");
  expect_refusal(sign_venues(venue(47, 70, 47)), "anchor 70 of the venue '47' is not in the member list");
  ASSERT_EQ(run_canopy({"keys", "certify", dir_ / "metro", "70", "--role", "anchor"}).status, 0);
  expect_refusal(run_canopy({"keys", "certify", dir_ / "metro", "60-80"}), "70 has the role anchor");
  expect_refusal(run_canopy({"keys", "certify", dir_ / "metro", "70", "--role", "guest"}),
                 "70 has the role anchor");
  EXPECT_EQ(run_canopy({"keys", "migrate", dir_ / "metro"}).status, 0);
  expect_refusal(sign_venues(venue(47, 70, 47) + venue(48, 70, 48)),
                 "venues.toml:10: `id` is that of an anchor at another place, in the venue '47'");
  // Two venues that overlap may share an anchor.
  EXPECT_THAT(sign_venues(venue(47, 70, 47) + venue(47.0005, 70, 47)).out,
              HasSubstr("may be wrong, so devices use none"));
}

TEST_F(Bulletins, TakeLongNamesAndNameTheTermsThatAreLeftOut) {
  prepare(1, 0.1);
  std::string text = testing::read_text(file(1, ".rnx"));
  text.replace(text.find("E-", text.find("GPSA")), 4, "E-01");
  dir_.write("1.rnx", text);
  const std::string name = "Площадь Александра Невского";
  EXPECT_THAT(sign("2024-03-01T07:50:00Z", name).out, HasSubstr("larger than a satellite can send"));
  EXPECT_THAT(show().out, ::testing::AllOf(HasSubstr(name), HasSubstr("No ionosphere terms")));
}

TEST_F(Keys, ADeviceThatStartsBesideADamagedListStillKnowsTheSigners) {
  keys("certify", {"1"});
  keys("certify", {"9", "--role", "bulletin"});
  KeyWatcher first = watcher(1);
  ASSERT_TRUE(eventually([&] {
    first.poll(now_ns_ += 3 * kNsPerSecond);
    return fs::exists(data_of(1) / "members.earlier");
  }));
  first.wait();
  fs::resize_file(members_, 100);
  const KeyWatcher second = watcher(1);
  EXPECT_TRUE(second.keyring().empty());
  EXPECT_TRUE(bulletin::may_sign(second.signers(), 9, bulletin::Kind::kOrbits));
}

TEST_F(Keys, ASignerGoesOnSigningUnderAKeyThatTheOperatorHasLost) {
  keys("certify", {"1"});
  keys("certify", {"9", "--role", "bulletin"});
  fs::copy(folder_, dir_ / "backup", fs::copy_options::recursive);
  const auto now = static_cast<std::uint32_t>(gnss::gps_from_unix(standalone::wall_clock_unix_s()).seconds);
  at(now).roll(now + 1, true);
  const link::Keyring old = watcher(1).keyring();
  const auto hand_out = [&] {
    fs::copy_file(key_of(9), dir_ / "signer.key", fs::copy_options::overwrite_existing);
    return read_signing_key(dir_ / "signer.key", members_);
  };
  hand_out();
  fs::copy_file(members_, dir_ / "list");
  fs::remove_all(folder_);
  fs::rename(dir_ / "backup", folder_);
  at(now + 1000).reconcile(std::array<fs::path, 1>{dir_ / "list"}, now + 90'000);
  const Bytes item = sign_item(bulletin::Kind::kVenues, now + 2000, now + 3000, {}, hand_out());
  EXPECT_EQ(why_refused(bulletin::Shelf(old).offer_file(item).at(0)), "");
}

TEST_F(Bulletins, OneThatCouldNotBeWrittenIsKeptLater) {
  prepare(1, 30);
  const Running daemon(playing(1) + Words{"--solo", "--key", key(1), "--bulletin", dir_ / "bulletin",
                                          "--navigation", dir_ / "absent.rnx"});
  ASSERT_TRUE(daemon.prints("too few satellites have a valid ephemeris")) << daemon.printed();
  const std::filesystem::path kept = dir_ / "1.data/bulletin";
  std::filesystem::create_directories(kept / "in the way");
  ASSERT_EQ(sign("2024-03-01T07:50:00Z").status, 0);
  ASSERT_TRUE(daemon.prints("The bulletin is used all the same")) << daemon.printed();
  std::filesystem::remove_all(kept);
  EXPECT_TRUE(eventually([&] { return std::filesystem::exists(kept); }, 15));

  // By then it has looked for its navigation file again.
  ASSERT_TRUE(eventually([&] { return status(1).value("fixes_total", 0) >= 12; }));
  EXPECT_THAT(daemon.printed(), ::testing::Not(HasSubstr("holds no sound ephemeris")));
}

// The heads lie on a full disk, and the data folder is lost.
TEST_F(Bulletins, AFullDiskBringsNoOlderOneBack) {
  prepare(1, 20);
  const std::filesystem::path var = dir_ / "var";
  std::filesystem::create_directory(var);
  const Words words = playing(1) + Words{"--solo",       "--key",      key(1),           "--key-record",
                                         var / "record", "--bulletin", dir_ / "bulletin"};
  ASSERT_EQ(sign("2024-03-01T07:50:00Z").status, 0);
  const std::string older = testing::read_text(dir_ / "bulletin");
  const bool is_mounted = with_small_disk(var, [&] {
    {
      Running daemon(words);
      ASSERT_TRUE(eventually([&] { return std::filesystem::exists(file(1, ".data/bulletin")); }));
      std::ofstream(var / "filler") << std::string(256 << 10, 'x');
      ASSERT_EQ(std::filesystem::space(var).available, 0);
      ASSERT_EQ(sign("2024-03-01T07:55:00Z").status, 0);
      ASSERT_TRUE(eventually([&] {
        return testing::read_text(file(1, ".data/bulletin")) == testing::read_text(dir_ / "bulletin");
      }));
    }
    std::filesystem::remove_all(file(1, ".data"));
    dir_.write("bulletin", older);
    const Running again(words);
    EXPECT_TRUE(again.prints("this device has had a later one")) << again.printed();
  });
  if (!is_mounted) GTEST_SKIP() << "this user may not make a mount namespace";
}

TEST_F(Bulletins, APipeInPlaceOfOneDoesNotHoldUpTheDaemon) {
  prepare(1, 1);
  ASSERT_EQ(::mkfifo((dir_ / "pipe").c_str(), 0600), 0);
  Running daemon(playing(1) + Words{"--solo", "--key", key(1), "--bulletin", dir_ / "pipe"});
  EXPECT_EQ(daemon.ending(), "exit code 0");
  EXPECT_THAT(daemon.printed(), HasSubstr("is a pipe"));
}

TEST_F(Bulletins, DaemonsWithoutEphemeridesWaitForOneAndPassItOnAndNeverGoBack) {
  prepare(2, 45);
  const std::string start_at = std::to_string(standalone::wall_clock_unix_s() + 0.5);
  const auto words = [&](int id) {
    return playing(id) + Words{"--key",      key(id),
                               "--start-at", start_at,
                               "--peers",    fmt::format("1={},2={}", own_address(4701), own_address(4702))};
  };
  Running first(words(1) + Words{"--bulletin", dir_ / "bulletin"});
  std::optional<Running> second(std::in_place, words(2) + Words{"--navigation", dir_ / "absent.rnx"});
  watch(2);
  EXPECT_TRUE(second->prints("no fix until it gets a new file or a bulletin"));
  for (const int id : {1, 2})
    EXPECT_TRUE(eventually([&] { return status(id).value("reason_code", "") == "no_ephemeris"; }));

  ASSERT_EQ(sign("2024-03-01T07:50:00Z").status, 0);
  std::filesystem::copy(dir_ / "bulletin", dir_ / "older");
  ASSERT_TRUE(names_floor(2, "Platform")) << first.printed() << second->printed();
  EXPECT_THAT(status(2)["problems"].dump(), ::testing::Not(HasSubstr("ephemeris_expiring")));

  dir_.write("bulletin", testing::read_text(dir_ / "older").substr(0, 500));
  EXPECT_TRUE(first.prints("is not used: the bulletin is cut short"));
  ASSERT_EQ(sign("2024-03-01T07:55:00Z", "Quay").status, 0);
  ASSERT_TRUE(names_floor(2, "Quay"));
  ASSERT_TRUE(await(2, 2, is_fix));

  // Its data folder is put back to one that has only the older. It waits until its peer gives it the newer.
  second->signal(SIGKILL);
  second->ending();
  std::filesystem::remove_all(file(2, ".data"));
  std::filesystem::create_directory(file(2, ".data"));
  dir_.write("2.data/bulletin", testing::read_text(dir_ / "older"));
  second.emplace(words(2));
  EXPECT_TRUE(second->prints("this device has had a later one")) << second->printed();
  EXPECT_TRUE(eventually([&] {
    return status(2).value("bulletin_issued", 0) == status(1).value("bulletin_issued", -1);
  })) << second->printed();
}

}  // namespace
}  // namespace canopy::daemon
