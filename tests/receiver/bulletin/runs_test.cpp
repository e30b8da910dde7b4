// Whole devices that depend on bulletins.
#include <gmock/gmock.h>

#include "check/promises.h"
#include "check/rules/floor_rule.h"
#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::bulletin {
namespace {

class Runs : public ::testing::Test {
 protected:
  check::Verdict run(const std::string& more) {
    world_.emplace(world::parse_scenario(
        "device.ephemerides = 0.3\n"
        "venue = [{devices = 6, cn0_dbhz = [26, 30], churn_per_min = 0, reference_pressure = true}]\n" +
        more));
    const auto holders =
        std::ranges::count(world_->population().members, true, &world::Member::has_ephemerides);
    EXPECT_TRUE(holders > 0 && holders < 6);
    check::Verdict verdict = check::conclude(sweep::simulate_and_check(
        *world_, {.signal = run::Signal::kCorrelator, .audit = true},
        [&](DeviceId id, const check::Seconds& seconds) { seconds_[id] = seconds; }));
    EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
    return verdict;
  }
  const check::Second& at(DeviceId id, int second) const {
    return seconds_.at(id).at(world_->first_epoch() + second);
  }

  std::optional<world::World> world_;
  std::map<DeviceId, check::Seconds> seconds_;
};

TEST_F(Runs, DevicesWithYesterdaysEphemeridesFixUntilTheLastBulletinExpires) {
  run("duration_s = 27\nbulletin = {reach = 0.3, every_s = 6, life_s = 12, until_s = 12}");
  for (const world::Member& member : world_->population().members) {
    for (int second = 10; second < 24; ++second)
      EXPECT_TRUE(at(member.id, second).fix) << member.id << " " << second;
    EXPECT_EQ(at(member.id, 24).reason, member.has_ephemerides ? "" : "no_ephemeris");
  }
}

TEST_F(Runs, FixesNameTheirFloor) {
  const check::Tally tally = run("duration_s = 36\nbulletin.reach = 0.3").tally;
  EXPECT_EQ(tally.right_floor.of, 36);
  EXPECT_GE(tally.right_floor.hits, 30);
}

TEST_F(Runs, ADeviceThatRestartsAloneOnATornDiskWithASteppedClockKeepsItsBulletin) {
  run(R"(duration_s = 30
      bulletin.reach = 0.3
      event = [{kind = "isolate", at_s = 9, for_s = 99},
               {kind = "kill", at_s = 10, for_s = 1, disk = "torn", clock_step_s = 100000}])");
  for (const world::Member& member : world_->population().members)
    EXPECT_TRUE(at(member.id, 28).fix) << member.id;
}

TEST(Guests, GetBulletinsFromReceiversByListAndByMulticast) {
  for (const std::string link : {"", "link = {multicast = true, listed = false}"}) {
    const world::World world(world::parse_scenario(
        "duration_s = 22\ndevice.ephemerides = 0\nbulletin.reach = 0.3\n"
        "venue = [{devices = 6, guests = 5, radius_m = 40, cn0_dbhz = [26, 30], churn_per_min = 0}]\n" +
        link));
    int served = 0;
    const check::Verdict verdict = check::conclude(sweep::simulate_and_check(
        world, {.signal = run::Signal::kCorrelator}, [&](DeviceId id, const check::Seconds& seconds) {
          if (!world.member(id).guest || world.member(id).gets_bulletins) return;
          ++served;
          EXPECT_TRUE(seconds.rbegin()->second.fix) << link << id << seconds.rbegin()->second.reason;
        }));
    EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
    EXPECT_GT(served, 0);
  }
}

// The broken promises of three hosts and their guests.
std::vector<std::string> broken_among(int guests, int kbit_s, double reach) {
  world::Scenario scenario = world::parse_scenario(
      R"(duration_s = 35
      systems = ["G"]
      venue = [{devices = 3, radius_m = 40, cn0_dbhz = [30, 35], churn_per_min = 0, guests = )" +
      std::to_string(guests) +
      "}]\nlink = {multicast = true, listed = false, kbit_s = " + std::to_string(kbit_s) + "}");
  scenario.bulletin.reach = reach;
  const check::Tally tally =
      check::conclude(sweep::simulate_and_check(world::World(scenario), {.signal = run::Signal::kCorrelator}))
          .tally;
  EXPECT_GT(tally.fixes, 30);
  return check::broken_lines(tally);
}

TEST(Guests, ManyKeepTheBudgetOfFewHosts) {
  EXPECT_THAT(broken_among(160, 60, 0.5), ::testing::IsEmpty());
  EXPECT_THAT(broken_among(160, 30, 0), ::testing::IsEmpty());
}

TEST(Guests, ManyKeepItOnTheThinnestLinkWithBulletins) {
  for (const int guests : {100, 160})
    EXPECT_THAT(broken_among(guests, 30, 0.5), ::testing::IsEmpty()) << guests;
}

// Their first requests come before a host can say that it is thronged.
TEST(Guests, OpenHundredsForEachHostKeepItOnTheThinnestLink) {
  const std::vector<std::string> broken = broken_among(600, 30, 0.5);
  testing::expect_failure("kbit", [&] {
    for (const std::string& line : broken) ADD_FAILURE() << line;
  });
}

// How many fixes two guests have within 75 m, in 20 s among that many receivers.
int narrow_fixes_of_guests(int receivers, const std::string& more) {
  const world::World world(
      world::parse_scenario("duration_s = 20\nvenue = [{guests = 2, radius_m = 40, cn0_dbhz = [26, 30], "
                            "churn_per_min = 0, devices = " +
                            std::to_string(receivers) + "}]\n" + more));
  int narrow = 0;
  sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator}, [&](DeviceId id, const check::Seconds& seconds) {
        for (const auto& [epoch, second] : seconds)
          narrow += world.member(id).guest && second.fix && second.bound_h_m < 75 ? 1 : 0;
      });
  return narrow;
}

TEST(Guests, OpenAreServedThoughPeersOrSessionsFillTheirHosts) {
  EXPECT_GE(narrow_fixes_of_guests(14, ""), 10);
  const int on_full_links = narrow_fixes_of_guests(20, "link.kbit_s = 60");
  const int with_few_sessions = narrow_fixes_of_guests(14, "ranging.partners = 8");
  testing::expect_failure("10", [&] {
    EXPECT_GE(on_full_links, 10);
    EXPECT_GE(with_few_sessions, 10);
  });
}

TEST(FloorRule, AFloorThatNoBulletinInForceHasIsABreach) {
  for (const auto& [named, signed_floors, is_breach] :
       {std::tuple("0", 2, false), {"", 0, false}, {"1", 0, true}, {"x", 2, true}, {"2", 2, true}}) {
    check::TruthLine truth;
    truth.floor = "1";
    truth.signed_floors = signed_floors;
    check::OutputLine fix;
    fix.floor = named;
    check::Tally tally;
    check_floor(truth, fix, true, tally);
    EXPECT_EQ(tally.broken.contains(std::string(check::promise::kSignedFloor)), is_breach) << named;
    EXPECT_EQ(tally.right_floor.hits, fix.floor == "1" ? 1 : 0);
  }
}

}  // namespace
}  // namespace canopy::bulletin
