#include "integrity/vouched_pool.h"

#include <gtest/gtest.h>

#include "support/expected_failure.h"

namespace canopy::integrity {
namespace {

VouchedPool::Sighting at(double time_s, double east_m, double east_m_s = 0) {
  const Vec3 origin = gnss::to_ecef({47.6, -122.3, 20});
  return {time_s, origin + from_east_north(origin, {east_m, 0}), {east_m_s, 0}, 3};
}

// At 0 s, to 40 m beside 15 wrong neighbours and to 150 m beside 20.
VouchedPool vouched(double east_m_s = 0) {
  VouchedPool pool;
  pool.follow(at(0, 0, east_m_s));
  pool.vouch(at(0, 0, east_m_s), 15, {40, 50});
  pool.vouch(at(0, 0, east_m_s), 20, {150, 200});
  return pool;
}

TEST(VouchedPool, HasOnlyTheLevelsOfACrowdThatWasLargeEnough) {
  EXPECT_EQ(vouched().levels(at(1, 0), 15).value().level_m, 40);
  EXPECT_EQ(vouched().levels(at(1, 0), 16).value().level_m, 150);
  EXPECT_NEAR(vouched().levels(at(1, 5), 15).value().level_m, 45, 0.01);
  EXPECT_FALSE(vouched().levels(at(1, 5), 21));
}

TEST(VouchedPool, LastsThroughARideThatItsDopplerShiftsShow) {
  VouchedPool pool = vouched(40);
  for (int second = 1; second < 1000; ++second) pool.follow(at(second, 40 * second, 40));
  EXPECT_TRUE(pool.levels(at(1000, 40'000, 40), 15));
}

TEST(VouchedPool, EndsForGoodWithAStepButNotWithOneStrayPlace) {
  VouchedPool pool = vouched();
  EXPECT_FALSE(pool.levels(at(1, 35), 15));
  pool.follow(at(1, 35));
  EXPECT_TRUE(pool.levels(at(2, 0), 15));
  for (int second = 2; second < 100; ++second) {
    ASSERT_FALSE(pool.levels(at(second, 35), 15)) << second;
    pool.follow(at(second, 35));
  }
}

// How far a pool can creep at this speed within 2,000 s, beyond its Doppler shifts and the growth of its
// level.
double crept_m(double speed_m_s, double ride_m_s = 0) {
  VouchedPool pool = vouched(ride_m_s);
  double most_m = 0;
  for (int second = 1; second < 2000; ++second) {
    const VouchedPool::Sighting sighting = at(second, (speed_m_s + ride_m_s) * second, ride_m_s);
    const std::optional<VouchedPool::Levels> levels = pool.levels(sighting, 15);
    most_m = std::max(most_m, speed_m_s * second - (levels.value_or(VouchedPool::Levels{}).level_m - 40));
    pool.follow(sighting);
  }
  return most_m;
}

TEST(VouchedPool, WidensOnceSmallStepsAddUp) {
  for (const double speed_m_s : {0.5, 1.0, 3.5}) EXPECT_LT(crept_m(speed_m_s), 50) << speed_m_s;
}

TEST(VouchedPool, LastsThroughStepsThatComeBack) {
  VouchedPool pool = vouched();
  for (int second = 1; second < 1000; ++second) pool.follow(at(second, 10 * std::sin(second / 5.0)));
  EXPECT_TRUE(pool.levels(at(1000, 0), 15));
}

TEST(VouchedPool, WidensOnceTheSlowestStepsAddUp) {
  EXPECT_LT(crept_m(0.1), 50);
  EXPECT_LT(crept_m(0.3, 15), 50);
}

// The pool stands still, and its velocity is 0.1 m/s off.
TEST(VouchedPool, OpenKeepsAGoodLevelForTenMinutes) {
  VouchedPool pool = vouched(0.1);
  for (int second = 1; second < 600; ++second) pool.follow(at(second, 0, 0.1));
  const double level_m = pool.levels(at(600, 0, 0.1), 15).value().level_m;
  EXPECT_LT(level_m, 105);
  testing::expect_failure("level_m", [&] { EXPECT_LE(level_m, 75); });
}

TEST(VouchedPool, CountsItsCreepFromTheCrowdWhoseLevelItTakes) {
  VouchedPool pool = vouched();
  for (int second = 1; second <= 200; ++second) {
    pool.follow(at(second, second));
    pool.vouch(at(second, second), 15, {1000, 1000});
  }
  EXPECT_GT(pool.levels(at(200, 200), 15).value().level_m, 200);
  pool.vouch(at(200, 200), 15, {45, 50});
  EXPECT_LT(pool.levels(at(200, 200), 15).value().level_m, 50);
}

const Place kOwnBeside{at(0, 70).ecef, 60, 100};
const Place kOwnWithin{at(0, 5).ecef, 60, 100};

TEST(VouchedPool, GetsNoCreditFromAnOwnSignalThatLayAwayUntilThatAgrees) {
  VouchedPool pool = vouched();
  pool.compare(at(0, 0), {40, 50}, kOwnBeside, true);
  pool.vouch(at(0, 0), 15, {40, 50});
  EXPECT_FALSE(pool.levels(at(1, 0), 15));
  pool.compare(at(0, 0), {40, 50}, kOwnWithin, true);
  pool.vouch(at(0, 0), 15, {40, 50});
  EXPECT_TRUE(pool.levels(at(1, 0), 15));
}

TEST(VouchedPool, EndsIfTheOwnSignalStaysAwayAfterTheCrowdHasGone) {
  VouchedPool pool = vouched();
  for (const Place& own : {kOwnBeside, kOwnBeside, kOwnWithin, kOwnBeside, kOwnBeside})
    pool.compare(at(0, 0), {40, 50}, own, false);
  EXPECT_TRUE(pool.levels(at(1, 0), 15));
  pool.compare(at(0, 0), {40, 50}, kOwnBeside, false);
  EXPECT_FALSE(pool.levels(at(1, 0), 15));
}

TEST(VouchedPool, EndsIfTheOwnSignalIsAtAnotherHeight) {
  VouchedPool pool = vouched();
  pool.compare(at(0, 0), {40, 50}, {gnss::to_ecef({47.6, -122.3, 120}), 60, 100}, true);
  EXPECT_FALSE(pool.levels(at(1, 0), 15));
}

TEST(VouchedPool, EndsWithAGapThatCanHideAJump) {
  EXPECT_TRUE(vouched().levels(at(4, 0), 15));
  EXPECT_FALSE(vouched().levels(at(5, 0), 15));
}

}  // namespace
}  // namespace canopy::integrity
