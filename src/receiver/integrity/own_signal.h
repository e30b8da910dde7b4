// The one memory of the integrity monitor: how far this device's own signal is from its true place, as far as
// jumps of that signal and the word of peers have shown. Only such evidence changes it, and time does not.
#pragma once

#include <optional>

#include "integrity/census.h"
#include "integrity/protection_level.h"

namespace canopy::integrity {

// Where a signal puts the device.
struct SignalPosition {
  Vec3 ecef = Vec3::Zero();
  double level_m = 0;      // horizontal
  double speed_m_s = 0;    // that its Doppler shows and no sensor does
  double lasting_m = 0;    // the part of the level that is the same in every epoch
  bool is_strong = false;  // so that a search finds it at once
  double vertical_m = kUnbounded;
  bool is_timed = true;  // found at a known time, or borne out by a place that was
};

// What the hypothesis that the own signal is a repeater's amounts to in one epoch.
struct OwnDoubt {
  bool is_open = false;
  bool is_displaced = false;            // it has jumped, or peers have contradicted it
  double spare_witnesses = kUnbounded;  // as many as this may be wrong beside it
  // How far off the signal is by memory, and the level of that.
  double offset_m = 0;
  double offset_level_m = kUnbounded;
  // How far off it can be by the distances to witnesses, which need no clock and no direction.
  double ranged_m = kUnbounded;
  std::size_t wrong_peers = 0;  // beside it, if that is more than the census says
};

class OwnSignal {
 public:
  // Starts an epoch, `elapsed_s` after the last, with what the device has sensed of its way since.
  void advance(double elapsed_s, const Vec2& travel_m, const Witnesses& witnesses);
  // Places that were found at an unknown time may be this much further off than their levels have said.
  void blur(double metres);
  // By the own grid alone.
  void observe(const SignalPosition& own, const Witnesses& witnesses);
  // By peers, whichever of them are wrong. `assisted` is the place that the assistance claims, with its
  // limit.
  void compare(const SignalPosition& by_peers, const SignalPosition& assisted);

  // The place that the signal has left, while that is in doubt.
  const std::optional<SignalPosition>& anchor() const { return anchor_; }
  // The place that the signal had, if this epoch's sighting is too vague to show that it is still there.
  std::optional<SignalPosition> sharper_track() const;
  OwnDoubt doubt(const Witnesses& witnesses, const SignalPosition& assisted) const;

 private:
  // The mean gap between the own signal and the peers' since its last jump.
  struct Comparisons {
    Vec2 gap_m = Vec2::Zero();
    double weight = 0;            // the sum of the inverse squared levels
    std::size_t wrong_peers = 0;  // the fewest that any allowed for
    double lasting_m = 0;
  };

  double tested_level_m() const;

  std::optional<SignalPosition> sighted_;  // in this epoch
  std::optional<SignalPosition> track_;    // of the own signal
  std::optional<SignalPosition> anchor_;   // the true place, if the signal has left it
  double anchor_tested_m_ = kUnbounded;    // how far peers have borne that place out
  bool is_unexplained_ = false;            // by any vehicle
  int acquittals_ = 0;
  int late_sightings_ = 0;
  bool is_familiar_ = false;  // it has been strong, or compared with the peers'
  int age_epochs_ = 0;
  bool is_unplaced_ = false;  // no place that the signal has shown need be the true one
  std::size_t most_wrong_peers_ = 0;
  double unseen_s_ = 0;  // since anything placed the signal
  Comparisons comparisons_;
};

}  // namespace canopy::integrity
