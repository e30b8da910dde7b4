// Moves complex taps from the lattice that they were correlated on to the exact code phase.
#pragma once

#include <Eigen/Cholesky>
#include <algorithm>
#include <complex>
#include <functional>

#include "base/types.h"

namespace canopy::dsp {

struct TapGeometry {
  std::function<double(double)> spectrum;  // a chip's amplitude, by cycles a chip
  double band_edge = 0;                    // in cycles a chip
  double lattice_chips = 0;
  double tap_chips = 0;
  double rounding =
      0;  // the power of the noise that each lattice tap has to itself, against that of the rest
  // The response of the filter that made the lattice, if that was not the chip's own.
  std::function<double(double)> lattice_spectrum = {};
};

// The weights are the least-squares ones for anything with the chip's spectrum, as both signal and noise
// have. They keep the noise's power. Both kinds of tap run the same way along the code.
template <int Lattice, int Taps>
class TapInterpolator {
 public:
  explicit TapInterpolator(const TapGeometry& geometry) : weights_(kSteps + 1, Weights::Zero()) {
    constexpr int kLines = 64;
    Eigen::ArrayXd frequencies = (Eigen::ArrayXd::LinSpaced(kLines, 0, kLines - 1) + 0.5) / kLines;
    frequencies *= geometry.band_edge;
    const Eigen::ArrayXd wanted = frequencies.unaryExpr(geometry.spectrum);
    const Eigen::ArrayXd given =
        geometry.lattice_spectrum ? frequencies.unaryExpr(geometry.lattice_spectrum).eval() : wanted;
    // A tap's spectrum, as a vector whose dot product with another's is their correlation.
    const auto spectrum_at = [&](const Eigen::ArrayXd& size, double chips) {
      const Eigen::ArrayXd angles = 2 * kPi * chips * frequencies;
      return Eigen::VectorXd(
          (Eigen::VectorXd(2 * kLines) << size * angles.cos(), size * angles.sin()).finished());
    };
    Eigen::MatrixXd lattice(2 * kLines, Lattice);
    for (int i = 0; i < Lattice; ++i)
      lattice.col(i) = spectrum_at(given, (i - (Lattice - 1) / 2.0) * geometry.lattice_chips);
    Eigen::MatrixXd among = lattice.transpose() * lattice;
    among.diagonal() *= 1 + geometry.rounding;
    const Eigen::LLT<Eigen::MatrixXd> solver(among);
    for (int step = 0; step <= kSteps; ++step) {
      const double prompt_chips = (2.0 * step / kSteps - 1) * kReach * geometry.lattice_chips;
      for (int tap = 0; tap < Taps; ++tap) {
        const Eigen::VectorXd with =
            lattice.transpose() *
            spectrum_at(wanted, prompt_chips + (tap - (Taps - 1) / 2.0) * geometry.tap_chips);
        const Eigen::VectorXd row = solver.solve(with);
        weights_[step].row(tap) = (row * std::sqrt(among(0, 0) / row.dot(with))).cast<float>();
      }
    }
  }

  // The prompt lies `offset` lattice taps past the lattice's middle: little more than a half either way.
  std::array<std::complex<float>, Taps> operator()(const std::array<std::complex<float>, Lattice>& lattice,
                                                   double offset) const {
    const double place = (offset / kReach + 1) * kSteps / 2;
    const int step = std::clamp(static_cast<int>(place), 0, kSteps - 1);
    const auto rest = static_cast<float>(place - step);
    using Column = Eigen::Matrix<float, kRows, 1>;
    Column re = Column::Zero();
    Column im = Column::Zero();
    for (int i = 0; i < Lattice; ++i) {
      const Column blend = (1 - rest) * weights_[step].col(i) + rest * weights_[step + 1].col(i);
      re += lattice[i].real() * blend;
      im += lattice[i].imag() * blend;
    }
    std::array<std::complex<float>, Taps> taps;
    for (int tap = 0; tap < Taps; ++tap) taps[tap] = {re(tap), im(tap)};
    return taps;
  }

  // The noise of a tap, on average, is the sum of this times the lattice's covariance at each lag either way.
  float lag_weight(int lag) const {
    float sum = 0;
    for (const Weights& weights : weights_)
      sum += weights.leftCols(Lattice - lag).cwiseProduct(weights.rightCols(Lattice - lag)).sum();
    return sum / (Taps * (kSteps + 1));
  }

 private:
  static constexpr int kSteps = 32;
  static constexpr double kReach = 0.6;
  // Padded, so that the products above are whole vectors.
  static constexpr int kRows = (Taps + 3) / 4 * 4;
  using Weights = Eigen::Matrix<float, kRows, Lattice>;

  std::vector<Weights> weights_;
};

}  // namespace canopy::dsp
