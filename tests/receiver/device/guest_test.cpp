// Devices without a front end: their clock, their choice of hosts, and whole crowds in the simulated world.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "check/verdict.h"
#include "device/guest_clock.h"
#include "device/guest_partners.h"
#include "device/lateness.h"
#include "support/expected_failure.h"
#include "sweep/alone.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

using ::testing::IsEmpty;

class LentClock : public ::testing::Test {
 protected:
  static constexpr LocalNs kOffsetNs = 1'400'000'000 * kNsPerSecond;

  void hear(DeviceId host, int least_ms, int most_ms, LocalNs asked_at = 0) {
    clock.add({host, asked_at, kOffsetNs + least_ms * kNsPerMs, kOffsetNs + most_ms * kNsPerMs});
  }
  // The ends of its interval, in milliseconds from the truth.
  std::vector<double> sure_ms(int at_s, std::size_t wrong) {
    clock.update(at_s * kNsPerSecond, [&](std::span<const DeviceId>) { return wrong; });
    const std::optional<LentTime> sure = clock.sure();
    if (!sure) return {};
    const double least_ms = static_cast<double>(sure->offset_ns - kOffsetNs) * 1e-6;
    return {least_ms, least_ms + 1e3 * sure->lag_s};
  }
  static auto spans(double least_ms, double most_ms) {
    return ::testing::Pointwise(::testing::DoubleNear(1), std::vector{least_ms, most_ms});
  }

  GuestClock clock;
};

TEST_F(LentClock, HostsThatMayAllBeWrongGiveNoTimeAndCannotNarrowIt) {
  hear(1, 40, 41);
  hear(1, 40, 41);
  hear(2, 40, 41);
  EXPECT_THAT(sure_ms(1, 2), IsEmpty());
  for (const DeviceId sound : {3, 4, 5}) hear(sound, -50, 60);
  EXPECT_THAT(sure_ms(2, 2), spans(-54, 64));
}

TEST_F(LentClock, LoosensWithTheOscillatorsDriftAndEndsAfterAMinute) {
  hear(1, -50, 60);
  EXPECT_THAT(sure_ms(58, 0), spans(-65, 75));
  EXPECT_THAT(sure_ms(61, 0), IsEmpty());
}

TEST_F(LentClock, AStepOfTheOscillatorVoidsEveryPassThatWasAskedForBefore) {
  hear(1, -50, 60);
  ASSERT_THAT(sure_ms(1, 0), spans(-54, 64));
  hal::Readings readings;
  readings.fell_behind_s = 0.01;
  clock.watch(readings, 2 * kNsPerSecond);
  hear(2, -50, 60, kNsPerSecond);
  EXPECT_THAT(sure_ms(3, 0), IsEmpty());
  hear(2, -20, 20, 3 * kNsPerSecond);
  EXPECT_THAT(sure_ms(4, 0), spans(-24, 24));
}

TEST(GuestPartners, SurroundTheGuestThoughMostOfTheCrowdIsOnOneSide) {
  std::vector<PlacedHost> hosts{{101, {-20, 30}}, {102, {-20, -30}}};
  for (DeviceId id = 1; id <= 30; ++id) hosts.push_back({id, {40.0 + id, id % 5 - 2.0}});
  EXPECT_THAT(surrounding_hosts(hosts, 5), ::testing::IsSupersetOf({101, 102}));
}

struct Outcome {
  check::Verdict verdict;
  sweep::SecondsByDevice seconds;
  Epoch first_epoch = 0;

  // Of the guests' or the receivers' seconds in [from_s, to_s).
  double share(bool guests, int from_s, int to_s, bool check::Second::*is_so) const {
    check::Rate rate;
    for (const auto& [device, epochs] : seconds) {
      for (const auto& [epoch, second] : epochs) {
        if (second.guest == guests && epoch >= first_epoch + from_s && epoch < first_epoch + to_s)
          rate.add(second.*is_so && second.covered);
      }
    }
    return rate.value();
  }
  double guests_fixing(int from_s, int to_s) const { return share(true, from_s, to_s, &check::Second::fix); }
};

// Twelve strong receivers and their guests. No promise and no claim may be broken.
Outcome run(int guests, int duration_s, const std::string& more) {
  const world::World world(world::parse_scenario(
      fmt::format("duration_s = {}\n{}\n[[venue]]\nradius_m = 30\ndevices = 12\nguests = {}\n"
                  "churn_per_min = 0\ncn0_dbhz = [30, 35]\n",
                  duration_s, more, guests)));
  Outcome outcome;
  outcome.first_epoch = world.first_epoch();
  outcome.verdict = check::conclude(sweep::simulate_and_check(
      world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(outcome.seconds)));
  EXPECT_THAT(check::broken_lines(outcome.verdict.tally), IsEmpty());
  return outcome;
}

const std::string kMulticast = "link = {multicast = true, listed = false}\n";

void expect_fixes_that_are_counted_apart(const std::string& link) {
  const Outcome outcome = run(5, 34, link);
  EXPECT_GT(outcome.guests_fixing(22, 34), 0.9) << link;
  const check::Verdict& verdict = outcome.verdict;
  EXPECT_EQ(verdict.guests.good.of * 12, verdict.tally.good.of * 5);
  EXPECT_GT(verdict.tally.claims.at("guest_time").checked, 0);
  EXPECT_THAT(check::describe(verdict), ::testing::HasSubstr("Guests"));
}

TEST(Guests, FixWithMulticast) { expect_fixes_that_are_counted_apart(kMulticast); }
TEST(Guests, FixWithoutMulticast) { expect_fixes_that_are_counted_apart(""); }

const std::string kListed = "link = {multicast = true}\n";

TEST(Guests, ThatOutnumberTheReceiversAndAllForgeCostThemNeitherFixNorCover) {
  const auto good_share = [](const std::string& link) {
    return run(30, 28,
               link + "event = [{kind = 'forge', at_s = 0, among = 'guests', offset_m = 300, time_s = 2}]")
        .share(false, 20, 28, &check::Second::good);
  };
  EXPECT_GT(good_share(kListed), 0.95);
  EXPECT_GT(good_share(kMulticast), 0.95);
}

TEST(Guests, TakeNoTimeFromTheirAssistanceOrFromAFifthThatForgesIt) {
  const Outcome outcome =
      run(4, 32,
          kMulticast +
              "event = [{kind = 'bad_assist', at_s = 0, among = 'guests', time_s = 20},\n"
              "{kind = 'forge', at_s = 0, among = 'receivers', share = 0.17, offset_m = 300, time_s = 0.3}]");
  EXPECT_GT(outcome.guests_fixing(26, 32), 0.8);
}

TEST(Guests, KeepTheirBoundsOnARideThatOnlyRangesShow) {
  for (const std::string& link : {kListed, kMulticast}) {
    SCOPED_TRACE(link);
    const Outcome outcome = run(
        6, 34, link + "event = [{kind = 'carry', at_s = 24, for_s = 10, among = 'guests', speed_m_s = 20}]");
    EXPECT_GT(outcome.guests_fixing(24, 30), 0.5);
  }
}

// Every range between two riders still fits, so only the riding hosts' windows and the others' ranges show
// it.
TEST(Guests, KeepTheirBoundsWhenMostOfTheirHostsStartToRideWithThem) {
  for (const std::string& link : {kListed, kMulticast}) {
    SCOPED_TRACE(link);
    const Outcome outcome = run(
        6, 34, link + "event = [{kind = 'carry', at_s = 31.3, for_s = 0.7, share = 0.7, speed_m_s = 100}]");
    EXPECT_GT(outcome.guests_fixing(31, 32), 0.5);
    EXPECT_GT(outcome.verdict.tally.claims.at("pool_ride").checked, 0);
  }
}

TEST(Guests, SoonAfterTheirStartMostFixAsTheirHostsStartToRide) {
  const Outcome outcome =
      run(6, 24,
          kMulticast + "event = [{kind = 'carry', at_s = 21.3, for_s = 0.7, share = 0.7, speed_m_s = 100}]");
  EXPECT_GT(outcome.guests_fixing(21, 22), 0.5);
  EXPECT_GT(outcome.verdict.tally.claims.at("pool_ride").checked, 0);
}

TEST(Guests, SoonAfterTheirStartHaveTheirFixesBackAfterTwoSlowSeconds) {
  const Outcome outcome =
      run(3, 34,
          kMulticast + "event = [{kind = 'slow_cpu', at_s = 16, for_s = 2, factor = 150, among = 'guests'}]");
  EXPECT_GT(outcome.guests_fixing(24, 34), 0.9);
}

TEST(Guests, AmongADozenReceiversNineFixesInTenAreGood) {
  EXPECT_GT(run(6, 30, kListed).share(true, 20, 30, &check::Second::good), 0.9);
  const double by_beacons = run(6, 30, kMulticast).share(true, 20, 30, &check::Second::good);
  testing::expect_failure("by_beacons", [&] { EXPECT_GT(by_beacons, 0.9); });
}

TEST(Guests, LoseNoLaterGridsToOnePause) {
  const Outcome outcome =
      run(3, 24, kMulticast + "event = [{kind = 'pause', at_s = 16, for_s = 0.6, among = 'guests'}]");
  EXPECT_GT(outcome.guests_fixing(18, 24), 0.9);
}

TEST(Guests, SoonForgetOneSpellOfLatenessButNotASecond) {
  Lateness guest(true);
  Lateness receiver(false);
  const auto spell_and_calm = [&] {
    for (const double late_s : {0.2, 0.2, 0.0, 0.0, 0.0, 0.0, 0.0}) {
      guest.add(late_s);
      receiver.add(late_s);
    }
  };
  spell_and_calm();
  EXPECT_LT(guest.worst_s(), 0.02);
  EXPECT_GT(receiver.worst_s(), 0.17);
  spell_and_calm();
  EXPECT_GT(guest.worst_s(), 0.14);
}

TEST(Guests, HaveTheirFixesBackSoonAfterTwoSlowSeconds) {
  const Outcome outcome =
      run(3, 44,
          kMulticast + "event = [{kind = 'slow_cpu', at_s = 26, for_s = 2, factor = 150, among = 'guests'}]");
  EXPECT_GT(outcome.guests_fixing(34, 44), 0.9);
}

TEST(Guests, FixAgainAfterARestartAndAStepOfTheirOscillator) {
  const Outcome outcome = run(4, 42,
                              kMulticast +
                                  "event = [{kind = 'kill', at_s = 14, for_s = 1, among = 'guests'},\n"
                                  "{kind = 'clock_jump', at_s = 30, among = 'guests', jump_us = 400000}]");
  EXPECT_GT(outcome.guests_fixing(26, 29), 0.8);
  EXPECT_GT(outcome.guests_fixing(38, 42), 0.8);
}

}  // namespace
}  // namespace canopy::device
