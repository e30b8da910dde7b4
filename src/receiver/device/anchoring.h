// A device's use of anchors from epoch to epoch: how many of the radio's turns they get, and when its bound
// must rest on them alone.
//
// Anchors give their narrowest region if they are asked in a round of their own, just before the fix. That
// round is too late for the message, and takes turns and sessions from the peers. So a device in a crowd asks
// them among its peers instead, and they become points of everyone's layout.
#pragma once

#include "bulletin/venues.h"
#include "device/anchor_choice.h"
#include "device/anchor_exposure.h"
#include "integrity/anchor_speed.h"
#include "integrity/census.h"
#include "relative_nav/measurements/anchor.h"
#include "relative_nav/measurements/failure_value.h"

namespace canopy::device {

class Anchoring {
 public:
  explicit Anchoring(bool solo) : solo_(solo) {}

  // Null if no list is in force. Returns whether that is a change.
  bool set_venues(std::shared_ptr<const bulletin::Venues> venues);
  std::vector<relative_nav::Anchor> layout_points() const;
  // Takes the anchors' results out of the readings, but for those that the layout can use. Takes their
  // sessions out of those that peers may have.
  void take_from(hal::Readings& readings, LocalNs now);

  struct Radio {
    int turns = 0;  // in a second, for anchors and peers together
    std::size_t peers = 0;
    bool is_guests = false;
  };
  // Opens an epoch whose fix is for `fix_at`, and plans its round.
  void begin(Epoch epoch, LocalNs fix_at, const Radio& radio);
  // How many of this second's turns the anchors take.
  int turns() const { return turns_; }
  // How many of the round's were saved up in earlier seconds, and so come on top of the radio's.
  int saved_turns() const { return saved_turns_; }
  // The requests that the round has still to make.
  int waiting() const { return static_cast<int>(round_.size()); }
  // The anchors to ask now, of which the radio has time for `most`.
  std::vector<DeviceId> take_round(int most);

  // The next anchor to ask in a turn of the peers, or 0.
  DeviceId take_among_peers();

  // Before the epoch's fix. `span_m` is the width of the layout of the device and its peers.
  void prepare(const integrity::Witnesses& witnesses, bool has_own_place, const integrity::FeltRide& felt,
               double span_m);
  // The device takes `fix_at` for the fix's instant, and may be `doubt_s` off.
  AnchorEvidence evidence(LocalNs fix_at, double doubt_s) const;
  // If the epoch has a fix.
  void note(const hal::Fix& fix, const AnchorFinding& finding);

  AnchorState state() const { return listed_.empty() ? AnchorState::kNone : state_; }
  int answering() const { return static_cast<int>(choice_.answering(listed_).size()); }
  // So far, and those of them that could not be used.
  std::uint64_t results() const { return results_; }
  std::uint64_t dropped_results() const { return dropped_results_; }

 private:
  bool is_disputed() const { return disputed_epochs_ > 0 || exposure_.round(); }
  bool needs_every_round() const { return may_miss_crowd_ || is_disputed(); }
  bool keeps_sessions_free() const;
  std::optional<hal::RangingResult> for_layout(const hal::RangingResult& result,
                                               const AnchorRanges::Measured& range) const;
  bool plan_among_peers(const Radio& radio);
  void weigh_own_round(const AnchorFinding& finding);
  AnchorSearch::Clues clues() const;
  bool save_turns(int round, double share);
  Vec3 likely_ecef() const;

  bool solo_;
  std::shared_ptr<const bulletin::Venues> venues_;
  ListedAnchors listed_;
  hal::Assistance assistance_;
  relative_nav::FailureValue failure_value_;
  AnchorRanges ranges_;
  AnchorChoice choice_;
  AnchorExposure exposure_;
  integrity::AnchorSpeed speed_;
  Epoch epoch_ = 0;
  std::vector<DeviceId> round_;
  std::vector<DeviceId> among_peers_;
  bool has_layout_use_ = false;
  int turns_ = 0;
  int saved_turns_ = 0;
  double savings_ = 0;
  bool is_crowd_ = false;
  double span_m_ = 0;
  int epochs_since_round_ = 0;
  std::uint64_t results_ = 0;
  std::uint64_t dropped_results_ = 0;
  bool may_miss_crowd_ = solo_;
  AnchorState state_ = AnchorState::kTooFew;  // at the last fix
  std::optional<Vec3> fix_ecef_;
  int epochs_since_fix_ = 0;
  int emerging_epochs_ = 0;  // counts down from the end of a spell without fixes
  int poor_fixes_ = 0;       // in a row, that would not be good without anchors
  // Each counts down from the last fix that was so.
  int wide_epochs_ = 0;
  int disputed_epochs_ = 0;
  int resting_epochs_ = 0;
  int own_place_fixes_ = 0;
};

}  // namespace canopy::device
