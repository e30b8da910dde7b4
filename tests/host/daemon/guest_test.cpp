// `canopyd --guest`, started by hand beside receivers that play recordings.
#include <deque>

#include "keys_fixture.h"
#include "standalone/assistant.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;

class Guest : public Keys {
 protected:
  static constexpr int kReceivers = 4;
  static constexpr int kGuest = kReceivers + 1;

  void prepare(double seconds) {
    generate(kReceivers, seconds, 40, "", 1);
    fs::remove(file(kGuest, ".sigmf-data"));
    keys("certify", {fmt::format("1-{}", kReceivers)});
    keys("certify", {std::to_string(kGuest), "--role", "guest"});
    start_at_ = std::to_string(standalone::wall_clock_unix_s() + 1);
  }
  Words member(int id) const {
    std::string peers;
    for (int peer = 1; peer <= kReceivers; ++peer)
      peers += fmt::format("{}{}={}", peer > 1 ? "," : "", peer, own_address(4700 + peer));
    return {"--key",   key_of(id), "--members",  members_, "--sensors", file(id, ".sensors.jsonl"),
            "--peers", peers,      "--start-at", start_at_};
  }
  // Its sensors are a recording, so it is told when and roughly where that was made.
  Words without_samples(int id) const {
    const auto meta = nlohmann::json::parse(testing::read_text(file(id, ".sigmf-meta")));
    const std::vector<double> place = meta["global"]["core:geolocation"]["coordinates"];
    return bare(id) + Words{"--guest", "--time", meta["captures"][0]["core:datetime"], "--position",
                            fmt::format("{},{},{}", place[1], place[0], place[2])};
  }

  std::string start_at_;
};

TEST_F(Guest, FixesFromReceiversThatDoNotListItAndSaysWhyOnceTheyHaveGone) {
  prepare(50);
  std::deque<Running> receivers;
  for (int id = 1; id <= kReceivers; ++id) receivers.emplace_back(playing(id) + member(id));
  const Running guest(without_samples(kGuest) + member(kGuest));
  watch(1);
  watch(kGuest);
  ASSERT_TRUE(await(kGuest, 3, is_fix)) << guest.printed() << status(kGuest);
  EXPECT_EQ(status(1)["guests"], 1);
  EXPECT_EQ(status(1)["neighbours"], kReceivers - 1);
  for (const hal::Output& output : outputs_[1]) EXPECT_LT(output.fix.peers, kReceivers);

  receivers.clear();
  EXPECT_TRUE(eventually([&] { return status(kGuest).dump().find("peers_silent") != std::string::npos; }));
  EXPECT_NE(status(kGuest).value("why_not_good", ""), "");
}

TEST_F(Guest, ItsFixesReplayFromItsHostsLogs) {
  const auto scenario = dir_.write("hall.toml",
                                   "duration_s = 14\nvenue = [{devices = 4, guests = 1, radius_m = 25, "
                                   "cn0_dbhz = 35, churn_per_min = 0}]\n");
  const testing::Outcome run = testing::run_canopy(
      {"run", scenario, "--virtual", "--signal", "correlator", "--audit", "--out", dir_ / "run"});
  ASSERT_EQ(run.status, 0) << run.out << run.err;
  int replayed = 0;
  std::istringstream lines(testing::read_text(dir_ / "run/outputs/5.jsonl"));
  for (std::string line; std::getline(lines, line);) {
    const auto output = nlohmann::json::parse(line);
    if (output["status"] != "fix") continue;
    EXPECT_THAT(testing::run_canopy({"replay", dir_ / "run", "5", output["epoch"].dump()}).err,
                ::testing::StartsWith("The same fix"));
    ++replayed;
  }
  EXPECT_GT(replayed, 3);
}

TEST_F(Guest, IsRefusedWithSamplesWithoutRangingOrWithAnotherKindOfKey) {
  prepare(1);
  const auto refusal = [](const Words& words) {
    const testing::Outcome outcome = testing::run_program(words);
    EXPECT_NE(outcome.status, 0);
    return outcome.err;
  };
  const Words guest = without_samples(kGuest);
  EXPECT_THAT(refusal(playing(kGuest) + member(kGuest) + Words{"--guest"}), HasSubstr("takes no --samples"));
  EXPECT_THAT(refusal(guest + Words{"--solo"}), HasSubstr("cannot be --solo"));
  EXPECT_THAT(refusal(guest), HasSubstr("needs ranging"));
  EXPECT_THAT(refusal(guest + Words{"--sensors", file(kGuest, ".sensors.jsonl")}), HasSubstr("--role guest"));
  EXPECT_THAT(refusal(without_samples(1) + member(1)), HasSubstr("--role guest"));
}

}  // namespace
}  // namespace canopy::daemon
