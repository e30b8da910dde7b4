// One satellite's range, and the linear model that ties ranges to a place and a time.
#pragma once

#include <Eigen/Cholesky>

#include "base/types.h"
#include "gnss/signal.h"
#include "integrity/threats.h"

namespace canopy::integrity {

// Noise does not make a peak this far over its deviation.
inline constexpr double kSureDeflection = 5.5;

// A variance as it is expected to be, and one that covers the tails anywhere in the envelope.
struct Variance {
  double expected = 0;
  double overbound = 0;
};

// What the clocks of a pool's devices add to a range, where ranging does not tie them. The strongest patterns
// over the satellites each have a state, which is enough for four rooms with no satellite in common.
inline constexpr int kClockPatterns = 3;
struct ClockErrors {
  using Patterns = Eigen::Matrix<double, kClockPatterns, 1>;
  Patterns patterns_m = Patterns::Zero();  // of one deviation of each
  double rest_m2 = 0;
};

struct Pseudorange {
  gnss::System system = gnss::System::kGps;
  Vec3 direction = Vec3::Zero();  // to the satellite: east, north, up
  double rate_m_s = 0;
  Vec3 ionosphere_errors_m = Vec3::Zero();  // of one deviation of its level, and of its two slopes
  double advance_m = 0;                     // how much shorter it is than at the reference
  Variance own_m2;                          // of what differs between devices: noise, echoes and misalignment
  Variance shared_m2;                       // of what pooling cannot average away
  double noise_m2 = 0;                      // the part of the own variance that is new in every epoch
  // Of being on a side peak, or on a path that only some devices have. Small residuals do not rule these out.
  double ambiguity_m2 = 0;
  // The part of the own variance that is stated only because the peak lies far from the middle of its taps.
  double far_out_m2 = 0;
  // The part of the own overbound that allows for stronger echoes than the devices' peaks have shown.
  double echo_margin_m2 = 0;
  double deflection = 0;  // of its peak, in deviations of the noise
  ClockErrors clocks{};

  double expected_m2() const { return own_m2.expected + shared_m2.expected + clocks.rest_m2; }
  // Strong echoes carry many pilots far out, and their residuals would look small beside the variance that is
  // then stated. A venue's echoes are therefore measured against this one.
  double centred_m2() const { return expected_m2() - far_out_m2; }
  double overbound_m2() const {
    return own_m2.overbound + shared_m2.overbound + ambiguity_m2 + clocks.rest_m2;
  }
  // By which the bounds' fits weigh the range. For a few devices the echo margin dwarfs the noise, and would
  // give noisy ranges too much weight. The residuals show the echoes instead, and scale this variance.
  double fit_m2() const { return overbound_m2() - echo_margin_m2; }
};

// The excess path, the orbit, whose record may add `record_m` to the usual error, and the troposphere.
Variance shared_variance(double excess_limit_m, double record_m, double sin_elevation);

// The variance of a pilot that is as likely on either side peak as on its main one. They lie 0.65 chip apart
// in the narrow band, and less in the wide.
inline constexpr double kSidePeakM2 = 2.0 / 3 * square(0.65 * gnss::kChipM);

// A pilot's peak that lies this far from the middle of its taps may be a side peak, and counts for little.
inline constexpr double kFarOutM = 0.14 * gnss::kChipM;

// East, north, up and clock in metres, whole milliseconds of time, each further system's offset from GPS, and
// the clocks' patterns.
inline constexpr int kUp = 2;
inline constexpr int kClock = 3;
inline constexpr int kTime = 4;
inline constexpr int kStates = kTime + static_cast<int>(gnss::kSystems.size()) + kClockPatterns;
using State = Eigen::Matrix<double, kStates, 1>;
using StateMatrix = Eigen::Matrix<double, kStates, kStates>;

State gradient(const Pseudorange& range);
// How many of these ranges the envelope lets be wrong.
int wrong_among(std::span<const Pseudorange> ranges);
// The deviation of a system's offset. The systems' times differ by 3 m and a receiver delays each by 1 m
// more. Echoes also delay a wide peak more than a narrow one.
inline constexpr Variance kSystemOffsetM2{4 * 4, 12 * 12};
// What is known of the states before any range, the time aside.
StateMatrix prior_information(double system_offset_m2 = kSystemOffsetM2.overbound);
// Of a time that is within `limit_s`.
double time_variance_ms2(double limit_s);

}  // namespace canopy::integrity
