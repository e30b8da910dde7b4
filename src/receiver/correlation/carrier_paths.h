// The paths that a device's carriers may take in one window, and how likely each is.
//
// All satellites share the oscillator, so its wander is one path of the phase: a frequency and a ramp. A
// satellite's blocks give each path a log-likelihood, and those of several satellites add up.
#pragma once

#include <complex>

#include "correlation/fading.h"

namespace canopy::device {

// A steady carrier is tried at five ramps. The other fadings are wider than any ramp makes them.
inline constexpr int kRamps = 5;
inline constexpr int kCourses = kRamps + kFadings - 1;
// A value for each path. A column is a course: a fading and a ramp. Its first half has the frequencies above
// the reference's, and its second half those below.
using PathTable = Eigen::Array<float, 2 * kLags, kCourses>;
using FadingOdds = Eigen::Array<float, kFadings, 1>;

using ByBlock = Eigen::Array<float, kMostBlocks, 1>;
// A complex number for each block of a window.
struct Phasors {
  ByBlock re = ByBlock::Zero();
  ByBlock im = ByBlock::Zero();
};
// Their products, block by block.
Series product_of(const Phasors& a, const Phasors& b);

// Takes a ramp out of a window's blocks, and leaves the frequency that it has at block `middle`.
Phasors without_ramp(float ramp_hz_s, float middle);

// What is expected of the satellites of one kind in one window.
struct Expectation {
  Expectation() = default;
  Expectation(float its_level, int blocks);

  float level = 0;
  std::array<Filter, kFadings> filters;
};

// The log of each path's prior.
PathTable path_prior(const FadingOdds& fadings);

class PathSearch {
 public:
  // Without `tries_ramps`, every ramp gets the likelihood of none.
  PathSearch(float middle, bool tries_ramps);
  // Of each path against noise. `prompts` has `count` blocks, of which `fill` hold samples.
  PathTable log_likelihoods(const Phasors& prompts, int count, float fill, const Expectation& expected) const;

 private:
  bool tries_ramps_;
  std::array<Phasors, kRamps> unramps_;
};

// What a table of logs says of the carrier.
class PathBelief {
 public:
  explicit PathBelief(PathTable logs);

  // The log of the sum over all paths.
  float log_evidence() const { return log_evidence_; }
  // The index of the likeliest path in a table.
  Eigen::Index likeliest() const { return likeliest_; }
  float ramp_hz_s() const { return ramp_hz_s_; }
  float offset_hz() const { return offset_hz_; }
  const FadingOdds& fadings() const { return fadings_; }
  // The means over the paths of a carrier's correlation and of its filter, once that ramp is taken out.
  ComplexRow correlation() const;
  ComplexRow filter(const Expectation& expected) const;

 private:
  template <typename Lags>
  ComplexRow mean_of(const Lags& lags_of) const;

  float log_evidence_ = 0;
  Eigen::Index likeliest_ = 0;
  float ramp_hz_s_ = 0;
  float offset_hz_ = 0;
  FadingOdds fadings_ = FadingOdds::Zero();
  std::array<ComplexRow, kFadings>
      turns_;  // the mean turn of the phase over each lag, times the fading's odds
};

}  // namespace canopy::device
