#include "fusion/own_clock.h"

#include <algorithm>

namespace canopy::device {
namespace {

// The clock is tried this far either way, which is as far as a slice reaches.
constexpr double kReachM = 150;
constexpr int kSteps = 75;
// A steered clock is usually within kSteeredClockM, but may have stepped or be newly found.
constexpr double kAnywhereShare = 0.02;
// The same for its rate. Even a vague reading counts for its share, or a faint signal would drift off its
// carrier.
constexpr double kSteeredRateHz = 5;
constexpr double kLeastTurnSigmas = 0.3;

using Clocks = Eigen::Array<double, kSteps, 1>;

// The grids' images of one satellite, weighed so that their sum is the log-likelihood of each advance.
struct OwnImage {
  Taps taps = Taps::Zero();
  double variance = 0;  // of a tap without signal
  std::complex<double> turn;
  double turn_variance = 0;
};

OwnImage sum_known(Contributions grids, std::size_t s, double scatter_m2) {
  OwnImage image;
  for (const Contribution* grid : grids) {
    const ShiftedSlice& slice = grid->slices[s];
    if (!grid->alignment.clock_known || !slice.usable) continue;
    const double gain = information(*slice.shape, slice.level, slice.looks, scatter_m2, slice.gain) /
                        (2 * slice.shape->sharpness() * slice.level);
    image.taps += static_cast<float>(gain) * slice.taps;
    image.variance += square(gain) / slice.looks;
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

// The clock around which the own one is tried. A place far above or below the reference shifts all peaks
// alike, and the pool's clock makes up for that. Trials around zero would then miss the own peaks, and the
// time would take up the rest of the shift.
double central_clock_m(const Solution& pool) { return std::abs(pool.clock_m) > kReachM ? pool.clock_m : 0; }

// The time error that best fits the own GPS peaks, with the place fixed and the clock free. Peers' grids say
// nothing of it, as each is on its own time.
void solve_own_time(std::span<const OwnImage> images, const Sky& sky, double central_m, Solution& solution) {
  constexpr double kStepM = 25;
  constexpr int kClockSteps = 8;
  constexpr int kPeakSteps = 10;
  constexpr double kStepS = 0.04;
  constexpr int kTimeSteps = 25;
  using Table = Eigen::Array<double, 2 * kClockSteps + 1, 2 * kTimeSteps + 1>;
  Table logs = Table::Zero();
  for (std::size_t s = 0; s < sky.size() && sky[s].id.system == gnss::System::kGps; ++s) {
    std::array<double, 2 * kPeakSteps + 1> at{};
    const double origin_m = sky[s].direction.dot(solution.position_m) + central_m;
    for (int k = -kPeakSteps; k <= kPeakSteps; ++k)
      at[k + kPeakSteps] = gps_shape().value_weights(k * kStepM).dot(images[s].taps);
    for (int t = -kTimeSteps; t <= kTimeSteps; ++t) {
      const auto shift = static_cast<int>(std::lround((origin_m - sky[s].rate_m_s * t * kStepS) / kStepM));
      for (int c = std::max(-kClockSteps, -kPeakSteps - shift);
           c <= std::min(kClockSteps, kPeakSteps - shift); ++c)
        logs(c + kClockSteps, t + kTimeSteps) += at[c + shift + kPeakSteps];
    }
  }
  // Halved, since echoes make the peaks' errors larger than their noise.
  const Eigen::ArrayXd odds = ((logs - logs.maxCoeff()) / 2).exp().colwise().sum().transpose();
  const Eigen::ArrayXd times_s =
      Eigen::ArrayXd::LinSpaced(odds.size(), -kTimeSteps * kStepS, kTimeSteps * kStepS);
  solution.time_s = 0;
  solution.free_time_s = (odds * times_s).sum() / odds.sum();
  solution.free_time_sigma_s =
      std::sqrt((odds * (times_s - solution.free_time_s).square()).sum() / odds.sum() + square(kStepS / 2));
}

}  // namespace

void solve_own_clock(Contributions grids, const Joint& joint, const Sky& sky, bool peers_are_steered,
                     Solution& solution) {
  if (std::ranges::all_of(grids, [](const Contribution* grid) { return grid->alignment.clock_known; }))
    return;
  // Peers that have only just found the signal are each off their frequency, which is no ride.
  if (!peers_are_steered) solution.velocity_m_s.setZero();
  constexpr double kRadPerHz = 2 * kPi * kHalfBlockS;
  const Clocks clocks_m = Clocks::LinSpaced(-kReachM, kReachM);
  Clocks logs = Clocks::Zero();
  std::complex<double> turn;
  double turn_variance = 0;
  double variance = 0;
  std::vector<OwnImage> images;
  for (std::size_t s = 0; s < sky.size(); ++s)
    images.push_back(sum_known(grids, s, joint.scatter_m2.expected));
  const double central_m = central_clock_m(solution);
  for (std::size_t i = 0; i < solution.used.size(); ++i) {
    const std::size_t s = solution.used[i];
    const OwnImage& own = images[s];
    variance += own.variance;
    const JointImage& image = joint.images[s];
    const double origin_m = image.advance_m - solution.clock_m - solution.clocks_m[i] + central_m;
    for (int k = 0; k < kSteps; ++k)
      logs[k] += image.shape->value_weights(origin_m + clocks_m[k]).dot(own.taps);
    const double moving_hz = sky[s].direction.head<2>().dot(solution.velocity_m_s) / gnss::kWavelengthM;
    turn += own.turn * std::polar(1.0, -kRadPerHz * moving_hz);
    turn_variance += own.turn_variance;
  }
  solution.own_signal_sigmas = variance > 0 ? logs.maxCoeff() / std::sqrt(variance) : 0;
  solve_own_time(images, sky, central_m, solution);
  solution.clock_m = central_m + mean_clock_m(clocks_m, logs);
  solution.clock_rate = 0;
  if (!(std::norm(turn) > square(kLeastTurnSigmas) * turn_variance)) return;
  const double variance_hz2 = turn_variance / std::norm(turn) / square(kRadPerHz);
  const double offset_hz =
      std::arg(turn) / kRadPerHz * square(kSteeredRateHz) / (square(kSteeredRateHz) + variance_hz2);
  solution.clock_rate = -offset_hz / gnss::kCarrierHz;
}

}  // namespace canopy::device
