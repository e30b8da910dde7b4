// A surveyed receiver and a rider's daemon, both started by hand.
#include "daemon/keys/key_folder.h"
#include "support.h"
#include "support/expected_failure.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;

class SurveyedDaemon : public Daemons {
 protected:
  // The roof and the rider play the same recording, of an antenna under the open sky.
  void prepare(int seconds, int cn0_dbhz = 45, const std::string& start = "") {
    const auto scenario = dir_.write("roof.toml", start + R"(systems = ["G", "C"]
      clock = {offset_ppm = [-0.03, 0.03], ramp_ppb_s = [-0.3, 0.3]}
      [[venue]]
      devices = 1
      rician_k_db = 30
      shared_excess_m = 0
      walking = 0
      churn_per_min = 0
      )" + fmt::format("cn0_dbhz = [{0}, {0}]", cn0_dbhz));
    for (const Words& words :
         {Words{"generate", scenario, "--out", file(1, ""), "--seconds", std::to_string(seconds)},
          Words{"keys", "certify", dir_ / "metro", "1"},
          Words{"keys", "certify", dir_ / "metro", "2", "--role", "all-clear"}}) {
      const testing::Outcome outcome = testing::run_canopy(words);
      ASSERT_EQ(outcome.status, 0) << outcome.err;
    }
    dir_.write("canopyd.toml",
               "navigation = '1.rnx'\nsamples = '1.sigmf-meta'\nposition_limit_m = 300\n"
               "time_limit_s = 0.021\nfrequency_limit_ppm = 0.05\nmembers = 'metro/members'\n");
  }

  std::string key(int id) const { return dir_ / fmt::format("metro/devices/{}.key", id); }
  Words roof(const std::string& key_file, const std::string& out, double too_high_m = 0) const {
    const std::string lines = testing::read_text(file(1, ".truth.jsonl"));
    const auto truth = nlohmann::json::parse(lines.substr(0, lines.find('\n')));
    const std::string place = truth["lat_deg"].dump() + "," + truth["lon_deg"].dump() + "," +
                              std::to_string(truth["height_m"].get<double>() + too_high_m);
    return bare(2) + Words{"--key", key_file, "--surveyed", place, "--all-clear", out};
  }
};

TEST_F(SurveyedDaemon, SignsStatementsThatARidersBoundsThenRestOn) {
  prepare(24);
  const Words start{"--start-at", std::to_string(std::time(nullptr) + 2)};
  const Running surveyed(roof(key(2), dir_ / "all-clear") + start);
  const Running rider(
      bare(1) + start +
      Words{"--solo", "--key", key(1), "--bulletin", dir_ / "all-clear", "--audit", file(1, ".audit")});
  watch(1);
  ASSERT_TRUE(surveyed.prints("signing all-clears")) << surveyed.printed();
  EXPECT_TRUE(eventually([&] {
    client_.poll(0);
    return testing::read_text(file(1, ".claims.jsonl")).find("ionosphere_error_m") != std::string::npos;
  })) << rider.printed();
  EXPECT_THAT(status(1).dump(), HasSubstr("\"all_clear\":1"));
  EXPECT_THAT(testing::run_canopy({"bulletin", "show", dir_ / "all-clear"}).out, HasSubstr("m overhead"));
}

// The audit names the ionosphere only if a fix has rested on a statement.
TEST_F(SurveyedDaemon, OpenWithTwoSystemsServesDevicesUnderEverySky) {
  const auto audit = [&](const std::string& systems) {
    const auto scenario = dir_.write("sky.toml", "systems = " + systems + R"(
      start = 2027-01-09T23:15:00Z
      duration_s = 16
      link = {fixed_list = true}
      bulletin = {reach = 1, all_clear = true}
      venue = [{devices = 1, cn0_dbhz = 40, churn_per_min = 0}])");
    const testing::Outcome run = testing::run_canopy(
        {"run", scenario, "--virtual", "--signal", "correlator", "--audit", "--out", dir_ / "run"});
    EXPECT_EQ(run.status, 0) << run.out << run.err;
    return run.out;
  };
  const auto rests_on_a_statement = ::testing::ContainsRegex("\n  ionosphere +[1-9]");
  EXPECT_THAT(audit("['G', 'E', 'C']"), rests_on_a_statement);
  const std::string with_two = audit("['G', 'C']");
  testing::expect_failure("with_two", [&] { EXPECT_THAT(with_two, rests_on_a_statement); });
}

TEST_F(SurveyedDaemon, SaysThatItsAllClearsAreTooVagueToUse) {
  prepare(24, 45, "start = 2027-01-09T23:15:00Z\n");
  const Running surveyed(roof(key(2), dir_ / "all-clear"));
  ASSERT_TRUE(surveyed.prints("too vague")) << surveyed.printed();
  EXPECT_TRUE(eventually([&] { return status(2).dump().find("not_signing") != std::string::npos; }));
}

TEST_F(SurveyedDaemon, SignsWarningsIfItsHeightIsOffByTheGeoid) {
  prepare(24);
  for (const double too_high_m : {20, -20}) {
    std::filesystem::remove_all(file(2, ".data"));
    const Running surveyed(roof(key(2), dir_ / "all-clear", too_high_m));
    EXPECT_TRUE(surveyed.prints("signing warnings")) << surveyed.printed();
    EXPECT_THAT(surveyed.printed(), ::testing::Not(HasSubstr("signing all-clears")));
  }
}

TEST_F(SurveyedDaemon, SaysHowFarItsFixIsFromTheSurveyWhileItSignsNothing) {
  prepare(24, 27);
  const Running surveyed(roof(key(2), dir_ / "all-clear", 1500));
  ASSERT_TRUE(surveyed.prints("m from the surveyed place")) << surveyed.printed();
  EXPECT_THAT(surveyed.printed(),
              ::testing::ContainsRegex("signing nothing.*a wrong --surveyed. The fix is 1[45][0-9]{2}[.]"));
  EXPECT_TRUE(eventually([&] { return status(2).dump().find("not_signing") != std::string::npos; }));
  EXPECT_FALSE(std::filesystem::exists(dir_ / "all-clear"));
}

TEST_F(SurveyedDaemon, SignsWithTheKeyThatItHasWhileItsListIsDamaged) {
  prepare(24);
  const Running surveyed(roof(key(2), dir_ / "all-clear"));
  ASSERT_TRUE(surveyed.prints("signing ")) << surveyed.printed();
  std::filesystem::resize_file(dir_ / "metro/members", 100);
  ASSERT_TRUE(surveyed.prints("The key in use stays")) << surveyed.printed();
  std::filesystem::remove(dir_ / "all-clear");
  EXPECT_TRUE(eventually([&] { return std::filesystem::exists(dir_ / "all-clear"); }));
  EXPECT_THAT(status(2)["problems"].dump(),
              ::testing::AllOf(HasSubstr("members_old"), ::testing::Not(HasSubstr("not_signing"))));
}

TEST_F(SurveyedDaemon, AsksForItsNewKeyFileAndSignsNothingUnderEndedKeys) {
  prepare(24);
  const auto old_key = dir_ / "old.key";
  std::filesystem::copy(key(2), old_key);
  constexpr std::uint32_t kLongAgo = 1'300'000'000;
  KeyFolder(dir_ / "metro", KeyFolder::Open::kExisting, kLongAgo).roll(kLongAgo, true);
  const Running surveyed(roof(old_key, dir_ / "all-clear"));
  ASSERT_TRUE(surveyed.prints("signing no all-clear: this signer needs its new key file"))
      << surveyed.printed();
  EXPECT_THAT(status(2)["problems"].dump(), HasSubstr("members_old"));
  EXPECT_FALSE(std::filesystem::exists(dir_ / "all-clear"));
}

TEST_F(SurveyedDaemon, RestartsBesideADamagedList) {
  prepare(24);
  {
    const Running first(roof(key(2), dir_ / "all-clear"));
    ASSERT_TRUE(first.prints("signing ")) << first.printed();
  }
  std::filesystem::resize_file(dir_ / "metro/members", 100);
  std::filesystem::remove(dir_ / "all-clear");
  // No epoch is used twice, so the same recording needs a folder without the log.
  const auto kept = std::filesystem::path(file(2, ".data")) / "members.signer";
  std::filesystem::rename(file(2, ".data"), dir_ / "old");
  std::filesystem::create_directory(kept.parent_path());
  std::filesystem::copy(dir_ / "old" / kept.filename(), kept);
  const Running second(roof(key(2), dir_ / "all-clear"));
  ASSERT_TRUE(second.prints("signing all-clears")) << second.printed();
  EXPECT_TRUE(std::filesystem::exists(dir_ / "all-clear"));
  EXPECT_THAT(status(2)["problems"].dump(), HasSubstr("members_old"));
}

// The first daemon ends before it has an output, and finds its list without --members.
TEST_F(SurveyedDaemon, KeepsACopyOfItsListFromItsStart) {
  prepare(1);
  dir_.write("canopyd.toml", "navigation = '1.rnx'\nsamples = '1.sigmf-meta'\n");
  std::filesystem::copy(dir_ / "metro/members", dir_ / "metro/devices");
  Running(roof(key(2), dir_ / "all-clear")).ending();
  std::filesystem::resize_file(dir_ / "metro/devices/members", 100);
  const Running second(roof(key(2), dir_ / "all-clear"));
  EXPECT_TRUE(second.prints("The key in use stays")) << second.printed();
}

TEST_F(SurveyedDaemon, WithoutAnyGoodListWaitsForOne) {
  prepare(24);
  const std::string list = testing::read_text(dir_ / "metro/members");
  dir_.write("metro/members", list.substr(0, 100));
  const Running surveyed(roof(key(2), dir_ / "all-clear"));
  ASSERT_TRUE(surveyed.prints("signs nothing until")) << surveyed.printed();
  dir_.write("metro/members", list);
  EXPECT_TRUE(surveyed.prints("signing all-clears")) << surveyed.printed();
}

TEST_F(SurveyedDaemon, TakesNoListOfAReplacedOperatorsKey) {
  prepare(24);
  const std::string old_list = testing::read_text(dir_ / "metro/members");
  ASSERT_EQ(testing::run_canopy({"keys", "roll", dir_ / "metro", "--operator-key"}).status, 0);
  const Running surveyed(roof(key(2), dir_ / "all-clear"));
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(file(2, ".data") + "/members.signer"); }));
  dir_.write("metro/members", old_list);
  EXPECT_TRUE(surveyed.prints("has been replaced. The key in use stays")) << surveyed.printed();
}

TEST_F(SurveyedDaemon, TakesNoOutdatedListWhenItRestarts) {
  prepare(1);
  const auto kept = file(2, ".data") + "/members.signer";
  for (const auto& [change, why] :
       {std::pair(Words{"keys", "certify", dir_ / "metro", "3"}, "which is in use"),
        std::pair(Words{"keys", "roll", dir_ / "metro", "--operator-key"}, "has been replaced")}) {
    const std::string old_list = testing::read_text(dir_ / "metro/members");
    ASSERT_EQ(testing::run_canopy(change).status, 0);
    const std::string new_list = testing::read_text(dir_ / "metro/members");
    Running(roof(key(2), dir_ / "all-clear")).ending();
    ASSERT_TRUE(testing::read_text(kept) == new_list);
    dir_.write("metro/members", old_list);
    Running restarted(roof(key(2), dir_ / "all-clear"));
    EXPECT_EQ(restarted.ending(), "exit code 0");
    EXPECT_THAT(restarted.printed(), HasSubstr(std::string(why) + ". The key in use stays"));
    EXPECT_TRUE(testing::read_text(kept) == new_list);
    dir_.write("metro/members", new_list);
  }
}

TEST_F(SurveyedDaemon, TakesNoListOfAReplacedKeyThatRollsToAnother) {
  prepare(1);
  std::filesystem::copy(dir_ / "metro", dir_ / "thief", std::filesystem::copy_options::recursive);
  for (const char* folder : {"metro", "thief"})
    ASSERT_EQ(testing::run_canopy({"keys", "roll", dir_ / folder, "--operator-key"}).status, 0);
  const std::string true_list = testing::read_text(dir_ / "metro/members");
  Running(roof(key(2), dir_ / "all-clear")).ending();
  dir_.write("metro/members", testing::read_text(dir_ / "thief/members"));
  Running restarted(roof(key(2), dir_ / "all-clear"));
  EXPECT_EQ(restarted.ending(), "exit code 0");
  EXPECT_THAT(restarted.printed(), HasSubstr("has been replaced. The key in use stays"));
  EXPECT_TRUE(testing::read_text(file(2, ".data") + "/members.signer") == true_list);
}

// Anyone can make one, in which the network's key is lost.
TEST_F(SurveyedDaemon, TakesNoListThatNoneOfItsKeysHasSigned) {
  prepare(1);
  for (const Words& words : {Words{"keys", "certify", dir_ / "other", "1"},
                             Words{"keys", "roll", dir_ / "metro", "--operator-key"}})
    ASSERT_EQ(testing::run_canopy(words).status, 0);
  ASSERT_EQ(
      testing::run_canopy({"keys", "reconcile", dir_ / "other", dir_ / "metro/members", "--trust"}).status,
      0);
  const std::string true_list = testing::read_text(dir_ / "metro/members");
  for (int round = 0; round < 2; ++round) {  // without a copy of its own, and then with one
    dir_.write("metro/members", testing::read_text(dir_ / "other/members"));
    Running misled(roof(key(2), dir_ / "all-clear"));
    EXPECT_EQ(misled.ending(), "exit code 0");
    EXPECT_THAT(misled.printed(), HasSubstr("signed with no operator's key of this signer's"));
    dir_.write("metro/members", true_list);
    Running(roof(key(2), dir_ / "all-clear")).ending();
    EXPECT_TRUE(testing::read_text(file(2, ".data") + "/members.signer") == true_list);
  }
}

TEST_F(SurveyedDaemon, KeepsItsListIfTheKeyFileOfARecoveryComesFirst) {
  prepare(1);
  const auto folder = dir_ / "metro";
  std::filesystem::copy(folder, dir_ / "backup", std::filesystem::copy_options::recursive);
  constexpr std::uint32_t kLongAgo = 1'300'000'000;
  KeyFolder(folder, KeyFolder::Open::kExisting, kLongAgo).roll(kLongAgo, true);
  ASSERT_EQ(testing::run_canopy({"keys", "certify", folder, "3"}).status, 0);
  Running(roof(key(2), dir_ / "all-clear")).ending();
  ASSERT_EQ(testing::run_canopy({"keys", "reconcile", dir_ / "backup", folder / "members", "--trust"}).status,
            0);
  dir_.write(key(2), testing::read_text(dir_ / "backup/devices/2.key"));
  Running restarted(roof(key(2), dir_ / "all-clear"));
  EXPECT_EQ(restarted.ending(), "exit code 0") << restarted.printed();
}

TEST_F(SurveyedDaemon, RemovesTheDraftThatAKillLeft) {
  prepare(1);
  const auto draft = dir_.write("all-clear.123.part", "x");
  const auto other = dir_.write("all-clear.mine.part", "x");
  Running(roof(key(2), dir_ / "all-clear")).ending();
  EXPECT_FALSE(std::filesystem::exists(draft));
  EXPECT_TRUE(std::filesystem::exists(other));
}

TEST_F(SurveyedDaemon, RefusesARidersKeyAndAFileOfAnotherKind) {
  prepare(1);
  Running wrong_key(roof(key(1), dir_ / "all-clear"));
  EXPECT_EQ(wrong_key.ending(), "exit code 2");
  EXPECT_THAT(wrong_key.printed(), HasSubstr("--role all-clear"));
  Running wrong_file(roof(key(2), key(1)));
  EXPECT_EQ(wrong_file.ending(), "exit code 2");
  EXPECT_THAT(wrong_file.printed(), HasSubstr("which is no all-clear"));
}

}  // namespace
}  // namespace canopy::daemon
