// The search for weak pilots at an unknown time. A pilot shows only at the right whole millisecond, so each
// is scanned at all of them. That costs a hundred times what a GPS block does, and one guess of the frequency
// may take many epochs.
#pragma once

#include "acquisition/pilot_scan.h"

namespace canopy::device {

class PilotColdSearch {
 public:
  struct Find {
    Reference reference;
    double power = 0;
  };

  // A device of a cluster may start at any depth, so that weak signals do not wait for the shallow passes.
  PilotColdSearch(std::uint64_t entropy, bool in_cluster);

  // Opens an epoch. `centre` is the assistance's, on a clock that has run on since the last call, and `sky`
  // is its own. The signal is taken from `from_s` to `to_s` of its window.
  void begin(const Reference& centre, Sky sky, double limit_hz, double limit_s, double from_s, double to_s);
  void advance(hal::Correlator& correlator);
  // Ends the epoch, and gives its strongest find.
  std::optional<Find> finish();

 private:
  struct Trial {
    Guess guess;  // its milliseconds are the first that is scanned
    Epoch since = 0;
    int blocks = 0;  // of each satellite so far
    int depth = 0;
    Reference reference;
    Sky sky;
    PilotScan scan;
  };

  void start_trial(Epoch epoch, const Sky& sky, double limit_hz, double limit_s);
  static std::optional<Find> judge(const Trial& trial);

  std::mt19937_64 random_;
  SearchPlanner planner_;
  int depth_;
  bool extend_ = false;  // at the next pass
  std::vector<Guess> deck_;
  std::vector<Trial> trials_;
};

}  // namespace canopy::device
