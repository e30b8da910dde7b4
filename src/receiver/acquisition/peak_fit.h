// Fits a reference to the power around all satellites' peaks at once, by maximum likelihood. No satellite
// need show a peak of its own, and the patches may come from several seconds.
#pragma once

#include "correlation/sky.h"

namespace canopy::device {

// What is wrong with a reference. The run is the rate at which the code leaves the carrier, as it does behind
// a tuner that is off its sample clock.
namespace term {
enum : std::uint8_t { kEastM, kNorthM, kUpM, kClockM, kTimeS, kCarrierHz, kRunMS, kEastMS, kNorthMS, kCount };
}  // namespace term
using Correction = Eigen::Matrix<double, term::kCount, 1>;
using Curvature = Eigen::Matrix<double, term::kCount, term::kCount>;

// `base` with a correction, carried on by so many epochs. Its time moves by whole data bits only.
Reference with_correction(const Reference& base, const Correction& correction, Epoch passed);

// One satellite's power, less the noise's mean, at a few code phases and frequencies around a base reference.
class Patch {
 public:
  static constexpr int kBins = 8;
  using Power = Eigen::Matrix<float, hal::kTaps, kBins>;

  // Rows and columns lie evenly about the patch's middle.
  enum class Kind : std::uint8_t {
    kOneScan,  // rows are lags, and only the first column is filled
    kScans,    // columns are kGuessStepHz apart
    kTaps,     // rows are taps, and columns divide the 200 Hz that a block's quarters span
  };
  static double tap_bin_hz(int bin);

  // The signal was taken `after_s` after the base's middle.
  Patch(Kind kind, const Satellite& satellite, double after_s);
  // Puts the middle at this advance and Doppler shift from the base's, or where a correction puts the peak.
  void centre_on(double advance_m, double hz);
  void centre_on(const Correction& correction) { centre_on(code_.dot(correction), carrier_.dot(correction)); }

  gnss::SatelliteId id() const { return id_; }
  // The power where a correction puts the peak. Its noise has a variance of `blocks`.
  double at(const Correction& correction) const { return read(correction, 0, 0); }
  double log_likelihood(const Correction& correction) const { return weight() * at(correction); }
  // Adds that logarithm's gradient and its expected curvature.
  void add_slopes(const Correction& correction, Correction& gradient, Curvature& curvature) const;

  Power power = Power::Zero();
  double blocks = 0;

 private:
  double read(const Correction& correction, double more_m, double more_hz) const;
  double weight() const;

  Kind kind_;
  gnss::SatelliteId id_;
  Correction code_;  // the gradients of the peak's advance and of its Doppler shift
  Correction carrier_;
  double middle_m_ = 0;
  double middle_hz_ = 0;
};

// A Gaussian belief. An unknown with no deviation is fixed.
struct Belief {
  Correction mean = Correction::Zero();
  Correction sigma = Correction::Zero();
};

struct PeakFit : Belief {
  double log_likelihood = 0;  // with the prior's
};

// Climbs from `start` to the nearest maximum.
PeakFit fit_peaks(std::span<const Patch* const> patches, const Belief& prior, const Correction& start);

}  // namespace canopy::device
