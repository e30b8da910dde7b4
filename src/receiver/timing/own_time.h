// What the device's own signal alone shows of the time. Peers' evidence comes through the ranging's
// timestamps, and only this shows whether those count with the samples.
#pragma once

#include "timing/pilot_lock.h"
#include "timing/word_sync.h"

namespace canopy::device {

inline constexpr double kPilotDoubtS = 1e-5;  // far more than the code leaves
// Peers' pilots come through the ranging's timestamps, which may lie a little off the samples.
inline constexpr double kPeersPilotDoubtS = 1e-3;
// A subframe places the time within a bit, and the pooled bit edge then does better.
inline constexpr double kSubframeDoubtS = 0.012;
// Of a time that a vote calls confirmed.
inline constexpr double kConfirmedDoubtS = kSubframeDoubtS + kPeersPilotDoubtS;

// The time error at which the tally of subframes is certain, if it is.
std::optional<int> certain_error_ms(const TimeScores& subframe_tally);
// Adds the proposals of the subframe that is voted on.
void add_subframes(const TimeVote& own, PeerVotes peers, TimeScores& tally);

class OwnTime {
 public:
  struct Finding {
    int error_ms = 0;
    double within_s = 0;
    Epoch from = 0;        // the first epoch of its evidence
    bool is_whole = true;  // and not just within a word
  };
  // Takes in one epoch. A proposal of the pilots counts only if it `is_certain`.
  std::optional<Finding> observe(const TimeVote& vote, bool is_certain, const WordSync& words, Epoch epoch);
  // Whether the own pilots go on showing the clock's time.
  bool is_pinned() const { return pilots_.is_pinned(); }

  // As in TimeBelief, by this evidence alone.
  const std::optional<TimeRange>& range() const { return belief_.range(); }
  Epoch shown_in() const { return shown_in_; }
  void establish(double within_s, Epoch evidence_from);
  void add_step(double step_s, Epoch epoch, double jitter_s);
  void widen(double seconds) { belief_.widen(seconds); }
  void shift(double seconds);

 private:
  PilotLock pilots_;
  TimeScores subframe_tally_;
  TimeBelief belief_;
  Epoch shown_in_ = 0;
};

// Whether the confirmed peers' timestamps put the time elsewhere than the own signal does.
bool contradicts(PeerVotes peers, const OwnTime::Finding& own);

}  // namespace canopy::device
