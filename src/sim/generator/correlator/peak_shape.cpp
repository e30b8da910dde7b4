#include "generator/correlator/peak_shape.h"

#include <Eigen/Eigenvalues>

namespace canopy::generator {
namespace {

using gnss::Modulation;

// The taps fall on whole steps, so one interpolation serves them all.
constexpr int kStepsPerTap = 32;
// The narrow band cuts through the subcarrier's main lobes, which leaves long tails: 1% of the peak here.
constexpr double kPilotReachChips = 12;

// The share of a code's power in the kilohertz around `line` kilohertz.
double power_in_line(Modulation modulation, int line) {
  const double angle = kPi * line / gnss::kChipsPerMs;
  if (modulation == Modulation::kBpsk)
    return (line == 0 ? 1 : square(std::sin(angle) / angle)) / gnss::kChipsPerMs;
  return line == 0 ? 0 : square(square(std::sin(angle / 2)) / (angle / 2)) / gnss::kChipsPerMs;
}

}  // namespace

const PeakShape& PeakShape::of_gps() {
  static const PeakShape kShape(Modulation::kBpsk, hal::Band::kNarrow);
  return kShape;
}

const PeakShape& PeakShape::of_pilot(hal::Band band) {
  if (band == hal::Band::kNarrow) {
    static const PeakShape kNarrow(Modulation::kBoc11, band);
    return kNarrow;
  }
  static const PeakShape kWide(Modulation::kBoc11, band);
  return kWide;
}

PeakShape::PeakShape(Modulation modulation, hal::Band band)
    : modulation_(modulation),
      tap_chips_(modulation == Modulation::kBpsk ? hal::kTapChips : hal::kPilotTapChips),
      steps_per_chip_(kStepsPerTap / tap_chips_) {
  for (int line = 0; line * 1000 < hal::width_hz(band) / 2; ++line) {
    spectrum_.push_back((line == 0 ? 1 : 2) * power_in_line(modulation, line));
  }
  for (const Modulation other : {Modulation::kBpsk, Modulation::kBoc11}) {
    double overlap = 0;
    for (int line = 0; line < std::ssize(spectrum_); ++line)
      overlap += spectrum_[line] * power_in_line(other, line);
    separation_s_[static_cast<std::size_t>(other)] = overlap / autocorrelation(0) / 1000;
  }
  tabulate(modulation == Modulation::kBpsk ? kPeakReachChips : kPilotReachChips);
  factor_noise();
}

double PeakShape::autocorrelation(double lag_chips) const {
  const std::complex<double> turn = std::polar(1.0, 2 * kPi * lag_chips / gnss::kChipsPerMs);
  std::complex<double> sum;
  for (auto line = spectrum_.rbegin(); line != spectrum_.rend(); ++line) sum = sum * turn + *line;
  return sum.real();
}

bool PeakShape::fills(int tap) const {
  return modulation_ == Modulation::kBpsk || std::abs(tap - hal::kPromptTap) <= hal::kPilotTaps / 2;
}

void PeakShape::tabulate(double reach_chips) {
  const double step_chips = tap_chips_ / kStepsPerTap;
  std::vector<float> half(static_cast<int>(reach_chips / step_chips));
  const double replica_rms = std::sqrt(autocorrelation(0));
  for (int step = 0; step < std::ssize(half); ++step)
    half[step] = autocorrelation(step * step_chips) / replica_rms;
  const int middle = static_cast<int>(half.size()) + (hal::kPromptTap + 1) * kStepsPerTap;
  table_.resize(2 * middle + 1);
  for (int row = 0; row < std::ssize(table_); ++row) {
    for (int tap = 0; tap < hal::kTaps; ++tap) {
      const int step = std::abs(row - middle + (tap - hal::kPromptTap) * kStepsPerTap);
      table_[row][tap] = fills(tap) && step < std::ssize(half) ? half[step] : 0;
    }
  }
}

void PeakShape::factor_noise() {
  Eigen::MatrixXd covariance(hal::kTaps, hal::kTaps);
  for (int a = 0; a < hal::kTaps; ++a) {
    for (int b = 0; b < hal::kTaps; ++b)
      covariance(a, b) = fills(a) && fills(b) ? noise_correlation((a - b) * tap_chips_) / 2 : 0;
  }
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(covariance);
  const Eigen::MatrixXd factor =
      solver.eigenvectors() * solver.eigenvalues().cwiseAbs().cwiseSqrt().asDiagonal();
  noise_mixing_ = factor.rightCols(NoiseMixing::RowsAtCompileTime).transpose().cast<float>();
  for (int tap = 0; tap < hal::kTaps; ++tap) {
    if (!fills(tap)) noise_mixing_.col(tap).setZero();
  }
}

Taps PeakShape::taps(double lag_chips) const {
  return interpolate<Taps>(lag_chips, Taps::Zero(), std::identity());
}

double PeakShape::noise_correlation(double lag_chips) const {
  return autocorrelation(lag_chips) / autocorrelation(0);
}

}  // namespace canopy::generator
