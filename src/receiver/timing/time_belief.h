// How far GPS time may lie from the device's clock, and whether a fix may rest on that.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "base/types.h"
#include "correlation/time_range.h"

namespace canopy::device {

// Evidence is in natural logarithms of likelihood ratios. This is odds of 2e-9, and a wrong time must also
// escape the protection level's own test of the time before it can do harm.
inline constexpr double kCertainEvidence = 20;

// What an epoch is called once the clock has been advanced. Where two names could be meant, it is the later.
inline Epoch renamed(Epoch epoch, double seconds) {
  return std::abs(seconds) < 1 ? epoch : epoch + static_cast<Epoch>(std::ceil(seconds));
}

class TimeBelief {
 public:
  // With more doubt in the time than this, a device cannot place its epoch's edges.
  static constexpr double kMostFixDoubtS = 0.05;

  // Where GPS time lies if the oscillator has stepped only as the assistance showed. Nothing until the time
  // has first been established. Epochs are named, and deadlines set, by this.
  const std::optional<TimeRange>& range() const { return range_; }
  bool is_known() const { return range_ && !doubted_at_ && range_->limit_s() <= kMostFixDoubtS; }
  bool is_doubted() const { return doubted_at_.has_value(); }
  // The latest epoch with a doubt or a step that is still open, or zero.
  Epoch unsure_at() const;
  bool has_open_step() const { return !steps_.empty(); }

  // Evidence from this epoch on puts the time within so much. It says nothing of steps since then.
  void establish(double within_s, Epoch evidence_from);
  // The assistance's time has stepped against the oscillator's, and either may be the wrong one. A step of up
  // to `jitter_s` that soon comes back leaves only what remains of it. With no jitter, it cannot come back.
  void add_step(double step_s, Epoch epoch, double jitter_s);
  void doubt(Epoch epoch);
  // Makes the range cover this much around the clock too.
  void include(double within_s);
  void widen(double seconds);
  // The clock has been advanced, and so has other names for the epochs of its steps.
  void shift(double seconds);

 private:
  struct Step {
    Epoch epoch;
    double seconds;
    double jitter_s;
  };

  void cover(double step_s);
  void uncover(double step_s);

  std::optional<TimeRange> range_;
  std::optional<Epoch> doubted_at_;
  std::vector<Step> steps_;
};

}  // namespace canopy::device
