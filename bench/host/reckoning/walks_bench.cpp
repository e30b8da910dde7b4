// Usage: walks_bench FILE...
// Prints dead reckoning's errors on walks in the format of the Indoor Location Competition 2.0.
#include <fmt/core.h>

#include "base/statistics.h"
#include "support/walks.h"

int main(int argc, char** argv) try {
  using canopy::testing::LegErrors;
  LegErrors errors;
  double readings = 0;
  double felt_s = 0;
  double walked_s = 0;
  double squares = 0;
  for (const char* file : std::span(argv, argc).subspan(1)) {
    const canopy::testing::Walk walk = canopy::testing::read_walk(file);
    errors.add(walk);
    canopy::reckoning::Reckoner reckoner;
    canopy::Vec2 mean = canopy::Vec2::Zero();
    for (const canopy::reckoning::RawReading& reading : walk.readings) {
      for (const canopy::hal::AccelerationSample& felt : reckoner.add(reading).acceleration) {
        const double span_s = static_cast<double>(felt.span) * 1e-9;
        canopy::reckoning::smooth(mean, canopy::Vec2(felt.east_m_s2, felt.north_m_s2), span_s, 3);
        squares += mean.squaredNorm() / 2;
        ++readings;
        felt_s += span_s;
      }
    }
    walked_s += static_cast<double>(walk.readings.back().at - walk.readings.front().at) * 1e-9;
  }
  fmt::print("{} legs\nheading, degrees: median {:+.1f}; {:.1f} at 68%, {:.1f} at 95%\n", errors.scale.size(),
             canopy::median(errors.heading_deg), LegErrors::size_at(errors.heading_deg, 0.68),
             LegErrors::size_at(errors.heading_deg, 0.95));
  fmt::print("scale, percent: median {:+.1f}; {:.1f} at 68%, {:.1f} at 95%\n",
             100 * canopy::median(errors.scale), 100 * LegErrors::size_at(errors.scale, 0.68),
             100 * LegErrors::size_at(errors.scale, 0.95));
  fmt::print("acceleration: given for {:.0f}% of the time; its mean over 3 s is {:.2f} m/s^2 on each axis\n",
             100 * felt_s / walked_s, std::sqrt(squares / readings));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
