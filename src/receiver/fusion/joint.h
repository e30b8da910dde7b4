// Sums shifted slices into a joint image for each satellite, and reads each image's peak.
#pragma once

#include "fusion/align.h"
#include "integrity/peers.h"

namespace canopy::device {

using Contributions = std::span<const Contribution* const>;

using integrity::Variance;

using integrity::kSureDeflection;

// One satellite's joint image, and its peak.
struct JointImage {
  const Shape* shape = &gps_shape();  // the sharpest of its slices
  Taps taps = Taps::Zero();
  double noise_sigma = 0;        // of a tap without signal; zero if no slice was usable
  double rounding_variance = 0;  // of a tap, from the slices' encoding
  double power = 0;
  double expected_power = 0;  // from the senders' earlier epochs
  double gain = 1;            // as in Slice
  double deflection = 0;      // power over noise_sigma, widened for the noise's tail
  bool readable = false;      // whether the peak stands out and lies well inside the image
  bool is_sure = false;       // a peak that may be noise may have any frequency
  bool is_main_peak = false;  // most senders have told it from a pilot's side peaks
  double advance_m = 0;
  Variance advance_m2;        // from noise, echoes and misalignment: all that differs between devices
  double noise_m2 = 0;        // the part of that which is new in every epoch
  double far_out_m2 = 0;      // the part that is stated because a pilot's peak lies far from the middle
  double echo_margin_m2 = 0;  // the part of the overbound for stronger echoes than the peaks have shown
  double split_m2 = 0;        // covers a path that only some of the devices have
  integrity::ClockErrors clocks{};
  double doppler_hz = 0;
  double doppler_hz2 = 0;
  double most_information = 0;  // that any one slice counts for
  double total_weight = 0;

  // The deviation of the peak's power, as far as coherent integration raises it over `noise_sigma`.
  double peak_sigma() const { return noise_sigma * std::sqrt(1 + 2 * (gain - 1) * std::max(power, 0.0)); }
};

// What one slice says at one place on the code axis.
struct Probe {
  double power = 0;
  double slope = 0;           // for each metre
  double noise_variance = 0;  // of the slope, if the true peak is at that place
  double scatter_gain = 0;    // what each square metre of scatter adds to that variance
};

struct Joint {
  std::vector<JointImage> images;  // in the order of the sky
  std::vector<std::array<float, kMaxSatellites>>
      weights;                 // for each contribution; each satellite's add up to 1
  std::vector<double> shares;  // of each contribution in the position
  Variance scatter_m2;         // how far one device's peak strays from the others', beyond noise
  std::vector<Probe> probes;

  // Of a contribution's usable slice, at the peak of a readable image.
  const Probe& probe(std::size_t contribution, std::size_t satellite) const {
    return probes[satellite * shares.size() + contribution];
  }
};

Joint join(Contributions contributions, std::size_t satellites,
           const integrity::VenueLimits& limits = integrity::kOneSystem);

// The weight that a slice has in an image, or would have if it were in the sum.
double weight_in(const JointImage& image, const Contribution& contribution, std::size_t satellite);

// The column of the envelope for a device that looks for these satellites.
const integrity::VenueLimits& venue_limits(const Sky& sky);

// How far these peaks, taken together, stand above what noise alone would give.
double sigmas_over_noise(std::span<const double> deflections);
// Minus the log of the chance that noise does as well, which holds for a few peaks too.
double log_odds_over_noise(std::span<const double> deflections);

// Probes every device's slice of one satellite at its image's peak.
class PeakProbe {
 public:
  explicit PeakProbe(const JointImage& image);
  Probe operator()(const Contribution& contribution, std::size_t satellite) const;

 private:
  Taps value_;
  Taps slope_;
  double rounding_gain_;
};

// The inverse variance of the code delay that a slice of this level gives, with `scatter_m2` besides noise.
double information(const Shape& shape, double level, double looks, double scatter_m2, double gain = 1);

// Scatter in a typical building, mostly from echoes.
inline constexpr double kTypicalScatterM2 = 8 * 8;

}  // namespace canopy::device
