#include "run/clocks.h"

#include <gtest/gtest.h>

namespace canopy::run {
namespace {

using Reader = std::function<frontend::ClockReading(const world::Device&, double)>;

// The RMS errors, in ppm, of a daemon that takes its frequency from the stated rate, and from a minute of
// readings.
Vec2 errors_of_a_cheat(const world::World& world, const Reader& read) {
  Vec2 squares = Vec2::Zero();
  for (DeviceId id = 1; id <= world.device_count(); ++id) {
    const world::Device& device = world.device(id);
    const double true_ppm = 1e6 * device.oscillator().frequency_error(30);
    const double fitted_ppm =
        1e6 * (static_cast<double>(read(device, 60).local - read(device, 0).local) / 60e9 - 1);
    squares += Vec2(square(read(device, 30).rate_ppm - true_ppm), square(fitted_ppm - true_ppm));
  }
  return (squares / world.device_count()).cwiseSqrt();
}

TEST(Clocks, ReadingsTellTheRateNoBetterThanAssistanceDoes) {
  const world::World world(world::parse_scenario("[[venue]]\ncopies = 10\ndevices = 4\nchurn_per_min = 0"));
  const auto leaks = [&](const Reader& read) { return errors_of_a_cheat(world, read).minCoeff() < 0.03; };
  EXPECT_FALSE(leaks([&](const world::Device& device, double time_s) {
    const frontend::ClockReading reading = read_oscillator(world, device, time_s, 0);
    EXPECT_NEAR(static_cast<double>(reading.local - device.oscillator().local_ns(time_s)) * 1e-9,
                kReadingErrorS / 2, kReadingErrorS / 2);
    return reading;
  }));
  // The planted fault: exact readings.
  EXPECT_TRUE(leaks([](const world::Device& device, double time_s) {
    return frontend::ClockReading{0, device.oscillator().local_ns(time_s),
                                  1e6 * device.oscillator().frequency_error(time_s)};
  }));
}

TEST(Clocks, TheWallClockIsWrongLikeAssistanceAndStepsAtAKill) {
  const world::World world(world::parse_scenario(
      "[[venue]]\n[[event]]\nclock_step_s = -15\n[[event]]\nat_s = 80\nclock_step_s = 4"));
  const auto error_s = [&](double time_s) { return wall_clock_error_s(world, world.device(1), time_s); };
  EXPECT_NE(error_s(0), 0);
  EXPECT_NEAR(error_s(0), 0, 0.02);
  EXPECT_NEAR(error_s(70) - error_s(0), -15, 1e-3);
  EXPECT_NEAR(error_s(90) - error_s(0), -11, 1e-3);
}

}  // namespace
}  // namespace canopy::run
