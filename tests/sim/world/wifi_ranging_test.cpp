// The figures are those of the measurements that wifi_fit.h and wifi_ranging.cpp name.
#include "support.h"
#include "world/hardware/sensors.h"

namespace canopy::world {
namespace {

constexpr int kDevices = 200;

World hall(const std::string& walking) {
  return World(steady(kDevices, "radius_m = 30\nfloors = 1\nwalking = " + walking +
                                    "\n[ranging]\nerrors = 'wifi'\ntimestamps = false\nsigma_m = 500"));
}

double distance_m(const World& world, DeviceId a, DeviceId b, double time_s) {
  return (world.device(a).ecef(time_s) - world.device(b).ecef(time_s)).norm();
}

double error_m(const World& world, DeviceId a, DeviceId b, double time_s) {
  const Key noise = Key(a).with(b).with(static_cast<int>(time_s));
  return exchange_ranging(world, world.device(a), world.device(b), time_s, noise).distance_m.value_or(NAN) -
         distance_m(world, a, b, time_s);
}

// The mean of `value_of` over the pairs whose distance is within `band_m`.
template <typename ValueOf>
double mean_over(const World& world, Interval band_m, const ValueOf& value_of) {
  Moments values;
  for (DeviceId a = 1; a <= kDevices; ++a) {
    for (DeviceId b = 1; b < a; ++b) {
      const double apart_m = distance_m(world, a, b, 20);
      if (apart_m >= band_m.low && apart_m < band_m.high) values.add(value_of(a, b));
    }
  }
  return values.mean();
}

TEST(WifiRanging, ExcessesAndShortRangesGrowWithDistance) {
  const World world = hall("0");
  const auto is_long = [&](DeviceId a, DeviceId b) { return error_m(world, a, b, 20) > 3; };
  EXPECT_NEAR(mean_over(world, {6.5, 8.5}, is_long), 0.06, 0.03);
  EXPECT_NEAR(mean_over(world, {16.5, 18.5}, is_long), 0.40, 0.04);
  EXPECT_NEAR(mean_over(world, {20, 45}, is_long), 0.62, 0.04);
  const auto is_short = [&](DeviceId a, DeviceId b) { return error_m(world, a, b, 20) < -11; };
  EXPECT_NEAR(mean_over(world, {20, 30}, is_short), 0.005, 0.003);
  EXPECT_NEAR(mean_over(world, {30, 40}, is_short), 0.014, 0.005);
}

TEST(WifiRanging, ExchangesFailWithDistanceAndAlikeFromBothEnds) {
  const World world = hall("0");
  const auto is_answered = [&](DeviceId a, DeviceId b) { return world.can_range(a, b, 20); };
  EXPECT_NEAR(mean_over(world, {10, 20}, is_answered), 0.94, 0.03);
  EXPECT_NEAR(mean_over(world, {20, 30}, is_answered), 0.54, 0.03);
  EXPECT_NEAR(mean_over(world, {30, 40}, is_answered), 0.13, 0.03);
  EXPECT_EQ(mean_over(world, {45, 60}, is_answered), 0);
  EXPECT_EQ(mean_over(world, {20, 30},
                      [&](DeviceId a, DeviceId b) { return is_answered(a, b) == is_answered(b, a); }),
            1);
}

TEST(WifiRanging, AnErrorLastsUntilAnEndWalksAway) {
  const auto kept_share = [](const World& world, double later_s) {
    return mean_over(world, {20, 40}, [&](DeviceId a, DeviceId b) {
      return std::abs(error_m(world, b, a, later_s) - error_m(world, a, b, 20)) < 2;
    });
  };
  EXPECT_GT(kept_share(hall("0"), 80), 0.95);
  const World walkers = hall("1");
  EXPECT_GT(kept_share(walkers, 20.5), 0.8);
  EXPECT_LT(kept_share(walkers, 80), 0.4);
}

}  // namespace
}  // namespace canopy::world
