// The shape of a correlation peak, and the likeness of the noise in nearby taps.
#pragma once

#include <Eigen/Core>

#include "hal/correlator.h"

namespace canopy::generator {

using Taps = Eigen::Array<float, hal::kTaps, 1>;

// Beyond this GPS's peak is below 1e-3, and counts as zero.
inline constexpr double kPeakReachChips = 4;
// Beyond this its tails are under 1% of a leak.
inline constexpr int kLeakReachChips = 2;

// For one modulation, through a filter that passes a band and nothing else. The replica is band-limited too,
// and has unit power.
class PeakShape {
 public:
  static const PeakShape& of_gps();
  static const PeakShape& of_pilot(hal::Band band);

  // The correlator's output for a unit signal, with the replica `lag_chips` ahead of it.
  float at(double lag_chips) const {
    return interpolate<float>(lag_chips, 0, [](const Taps& row) { return row[hal::kPromptTap]; });
  }
  // The same for each tap, with the prompt tap at `lag_chips`. Taps that a pilot does not fill are zero.
  Taps taps(double lag_chips) const;
  // The correlation of the noise at two lags this far apart.
  double noise_correlation(double lag_chips) const;
  // Turns independent values into the real or the imaginary parts of the taps' noise. The taps oversample the
  // band, so the last principal component has no power to speak of.
  using NoiseMixing = Eigen::Matrix<float, hal::kTaps - 1, hal::kTaps>;
  const NoiseMixing& noise_mixing() const { return noise_mixing_; }
  // The noise density that another code of unit power adds: the spectral separation coefficient, in seconds.
  double separation_s(gnss::Modulation other) const { return separation_s_[static_cast<std::size_t>(other)]; }

 private:
  PeakShape(gnss::Modulation modulation, hal::Band band);
  template <typename Value, typename Part>
  Value interpolate(double lag_chips, const Value& beyond, const Part& part) const {
    const auto last = static_cast<double>(table_.size() - 1);
    const double position = lag_chips * steps_per_chip_ + last / 2;
    if (!(position > 0 && position < last)) return beyond;
    const auto row = static_cast<int>(position);
    return part(table_[row]) +
           static_cast<float>(position - row) * (part(table_[row + 1]) - part(table_[row]));
  }
  double autocorrelation(double lag_chips) const;
  bool fills(int tap) const;
  void tabulate(double reach_chips);
  void factor_noise();

  gnss::Modulation modulation_;
  double tap_chips_;
  double steps_per_chip_;         // of the table
  std::vector<double> spectrum_;  // at each kilohertz from the carrier
  std::vector<Taps> table_;
  NoiseMixing noise_mixing_;
  std::array<double, 2> separation_s_{};
};

}  // namespace canopy::generator
