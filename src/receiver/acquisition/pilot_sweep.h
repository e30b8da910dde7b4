// A quick search for strong pilots that ignores their secondary codes. A block that is correlated at a wrong
// phase of that code keeps its power, spread over the inverse of the primary code's period. So a few wide
// steps of frequency, at the milliseconds of one primary period, give the place and the rough frequency.
#pragma once

#include "acquisition/pilot_scan.h"

namespace canopy::device {

class PilotSweep {
 public:
  // Covers frequencies within `limit_hz` of `clock_rate`.
  PilotSweep(gnss::System system, double clock_rate, double limit_hz, const FarLimits& limits);

  // Opens an epoch, as PilotColdSearch::begin does. `sky` holds only satellites of the system.
  void begin(const Reference& centre, Sky sky, double from_s, double to_s);
  void advance(hal::Correlator& correlator);
  bool has_ended() const;

  gnss::System system() const { return system_; }
  // The strongest find. Its time is from the satellites' motion, and its frequency is within a step.
  std::optional<Reference> best() const { return best_ ? std::optional(best_->reference) : std::nullopt; }

 private:
  struct Trial {
    int oscillator_hz = 0;
    PilotScan scan;
  };
  struct Find {
    int oscillator_hz = 0;
    Reference reference;
    double power = 0;
  };

  void judge(const Trial& trial);

  gnss::System system_;
  double clock_rate_;  // it does not follow the wander of the assistance, or the steps would leave gaps
  int step_hz_;
  int blocks_;  // in each guess
  FarLimits limits_;
  std::vector<int> deck_hz_;  // the last is the nearest to the centre
  std::optional<Find> best_;

  // Of the open epoch.
  Reference centre_;
  Sky sky_;
  std::vector<Trial> trials_;
};

}  // namespace canopy::device
