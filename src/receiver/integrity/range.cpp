#include "integrity/range.h"

namespace canopy::integrity {
namespace {

constexpr double kTypicalExcessM = 3;
// An exponential excess has a deviation equal to its mean, and a longer tail than a Gaussian of that size.
constexpr double kExcessTail = 1.125;
constexpr double kOrbitM = 0.6;
// A twentieth of the zenith delay.
constexpr double kTroposphereM = 0.12;
// Keeps a degenerate sky solvable. Its bound then comes out huge.
constexpr double kNoInformation = 1e-10;

}  // namespace

Variance shared_variance(double excess_limit_m, double record_m, double sin_elevation) {
  const double model_m2 = square(kOrbitM) + square(record_m) + square(kTroposphereM / sin_elevation);
  return {square(kTypicalExcessM) + model_m2, square(kExcessTail * excess_limit_m) + model_m2};
}

State gradient(const Pseudorange& range) {
  State row = State::Zero();
  row.head<3>() = range.direction;
  row[kClock] = 1;
  row[kTime] = -range.rate_m_s * 1e-3;
  if (range.system != gnss::System::kGps) row[kTime + static_cast<int>(gnss::index_of(range.system))] = 1;
  // In these units a pattern has the prior of a system's offset, and the same margin in a bound.
  row.tail<kClockPatterns>() = range.clocks.patterns_m / std::sqrt(kSystemOffsetM2.expected);
  return row;
}

int wrong_among(std::span<const Pseudorange> ranges) {
  gnss::SystemSet systems;
  for (const Pseudorange& range : ranges) systems.insert(range.system);
  return venue_limits(systems).wrong_satellites;
}

StateMatrix prior_information(double system_offset_m2) {
  State diagonal = State::Constant(1 / system_offset_m2);
  diagonal.head<kTime + 1>().setConstant(kNoInformation);
  return diagonal.asDiagonal();
}

// Uniform within the limit. The floor is worth 0.3 m of range, and keeps the downdates well conditioned.
double time_variance_ms2(double limit_s) { return std::max(square(limit_s * 1e3) / 3, square(0.5)); }

}  // namespace canopy::integrity
