#include "fusion/own_clock.h"

#include <algorithm>

namespace canopy::device {
namespace {

// The clock is tried this far either way, which is as far as a slice reaches.
constexpr double kReachM = 150;
constexpr int kSteps = 75;
// A steered clock is usually within kSteeredClockM, but may have stepped or be newly found.
constexpr double kAnywhereShare = 0.02;
// The same for its rate, which must stand this far out of the noise to be read at all.
constexpr double kSteeredRateHz = 5;
constexpr double kLeastTurnSigmas = 2.5;

using Clocks = Eigen::Array<double, kSteps, 1>;

// The grids' images of one satellite, weighed so that their sum is the log-likelihood of each advance.
struct OwnImage {
  Taps taps = Taps::Zero();
  std::complex<double> turn;
  double turn_variance = 0;
};

OwnImage sum_known(Contributions grids, std::size_t s, double scatter_m2) {
  OwnImage image;
  for (const Contribution* grid : grids) {
    const ShiftedSlice& slice = grid->slices[s];
    if (!grid->alignment.clock_known || !slice.usable) continue;
    image.taps +=
        static_cast<float>(information(*slice.shape, slice.level, slice.looks, scatter_m2, slice.gain) /
                           (2 * slice.shape->sharpness() * slice.level)) *
        slice.taps;
    const double weight = slice.level / slice.turn_variance;
    image.turn += weight * std::complex<double>(slice.turn);
    image.turn_variance += square(weight) * slice.turn_variance;
  }
  return image;
}

double mean_clock_m(const Clocks& clocks_m, const Clocks& logs) {
  const Clocks prior =
      (-(clocks_m / kSteeredClockM).square() / 2).exp() + kAnywhereShare * kSteeredClockM / kReachM;
  const Clocks odds = prior * (logs - logs.maxCoeff()).exp();
  return (odds * clocks_m).sum() / odds.sum();
}

}  // namespace

void solve_own_clock(Contributions grids, const Joint& joint, const Sky& sky, Solution& solution) {
  if (std::ranges::all_of(grids, [](const Contribution* grid) { return grid->alignment.clock_known; }))
    return;
  constexpr double kRadPerHz = 2 * kPi * kHalfBlockS;
  const Clocks clocks_m = Clocks::LinSpaced(-kReachM, kReachM);
  Clocks logs = Clocks::Zero();
  std::complex<double> turn;
  double turn_variance = 0;
  for (const std::size_t s : solution.used) {
    const OwnImage own = sum_known(grids, s, joint.scatter_m2.expected);
    const JointImage& image = joint.images[s];
    for (int k = 0; k < kSteps; ++k)
      logs[k] += image.shape->value_weights(image.advance_m - solution.clock_m + clocks_m[k]).dot(own.taps);
    const double moving_hz = sky[s].direction.head<2>().dot(solution.velocity_m_s) / gnss::kWavelengthM;
    turn += own.turn * std::polar(1.0, -kRadPerHz * moving_hz);
    turn_variance += own.turn_variance;
  }
  solution.clock_m = mean_clock_m(clocks_m, logs);
  solution.clock_rate = 0;
  if (!(std::norm(turn) > square(kLeastTurnSigmas) * turn_variance)) return;
  const double variance_hz2 = turn_variance / std::norm(turn) / square(kRadPerHz);
  const double offset_hz =
      std::arg(turn) / kRadPerHz * square(kSteeredRateHz) / (square(kSteeredRateHz) + variance_hz2);
  solution.clock_rate = -offset_hz / gnss::kCarrierHz;
}

}  // namespace canopy::device
