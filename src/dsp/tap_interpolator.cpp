#include "dsp/tap_interpolator.h"

#include <Eigen/Cholesky>

#include "dsp/code_replica.h"

namespace canopy::dsp {
namespace {

constexpr int kSteps = 32;
// Rounding noise on the lattice, against the signal. It keeps the weights small.
constexpr double kRidge = 1e-7;

// Twelve rows, so that the products below are whole vectors.
using Weights = Eigen::Matrix<float, kLatticeTaps, kLatticeTaps>;

// The correlation between taps this many steps apart, for every distance on the lattice.
std::vector<double> tap_correlation() {
  constexpr int kStride = 8;  // The spectrum is smooth, so a few harmonics stand for all.
  std::vector<double> values(kLatticeTaps * kSteps);
  for (int harmonic = kStride / 2; harmonic < kFrame / 2; harmonic += kStride) {
    const double power = square(chip_spectrum(harmonic));
    const std::complex<double> turn = std::polar(1.0, kPi * harmonic / (kFrame * kSteps));
    std::complex<double> term = power;
    for (double& value : values) {
      value += term.real();
      term *= turn;
    }
  }
  return values;
}

// The least-squares weights for anything with the code's spectrum, as both signal and noise have.
std::vector<Weights> make_weights() {
  const std::vector<double> correlation = tap_correlation();
  Eigen::MatrixXd among(kLatticeTaps, kLatticeTaps);
  for (int i = 0; i < kLatticeTaps; ++i) {
    for (int j = 0; j < kLatticeTaps; ++j) among(i, j) = correlation[std::abs(i - j) * kSteps];
  }
  among.diagonal() *= 1 + kRidge;
  const Eigen::LLT<Eigen::MatrixXd> solver(among);
  std::vector<Weights> weights(kSteps + 1, Weights::Zero());
  for (int step = 0; step <= kSteps; ++step) {
    for (int tap = 0; tap < hal::kTaps; ++tap) {
      const int at = (kLatticePrompt + tap - hal::kPromptTap) * kSteps + step;
      Eigen::VectorXd with(kLatticeTaps);
      for (int i = 0; i < kLatticeTaps; ++i) with(i) = correlation[std::abs(at - i * kSteps)];
      weights[step].row(tap) = solver.solve(with).cast<float>();
    }
  }
  return weights;
}

}  // namespace

Taps interpolate_taps(const LatticeTaps& lattice, double fraction) {
  static const std::vector<Weights> weights = make_weights();
  const int step = std::min(static_cast<int>(fraction * kSteps), kSteps - 1);
  const auto rest = static_cast<float>(fraction * kSteps - step);
  using Column = Eigen::Matrix<float, kLatticeTaps, 1>;
  Column re = Column::Zero();
  Column im = Column::Zero();
  for (int i = 0; i < kLatticeTaps; ++i) {
    const Column blend = (1 - rest) * weights[step].col(i) + rest * weights[step + 1].col(i);
    re += lattice[i].real() * blend;
    im += lattice[i].imag() * blend;
  }
  Taps taps;
  for (int tap = 0; tap < hal::kTaps; ++tap) taps[tap] = {re(tap), im(tap)};
  return taps;
}

}  // namespace canopy::dsp
