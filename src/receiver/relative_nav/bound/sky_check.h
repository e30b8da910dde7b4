// This epoch's sky positions, held against the layout.
#pragma once

#include "relative_nav/bound/weights.h"
#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {

// The layout of the other handedness.
struct Mirror {
  double loss = 0;     // over the believed one's
  double apart_m = 0;  // of its lever
};

// The fits of both hands to the same evidence.
class Handedness {
 public:
  // `problem` has the lever of the whole pool. This device's own matches are left out if they are in
  // question.
  Handedness(const Problem& problem, std::vector<MatchGroup> groups);

  std::span<const MatchGroup> groups() const { return groups_; }
  // Of the handedness that is believed.
  const RotationFit& best() const { return best_; }
  // The `sound` peers' matches count whoever is wrong.
  Mirror mirror(const Problem& problem, const SlotSet& sound = {}) const;
  // What all devices together hold against the mirror image.
  double lead() const;

 private:
  double apart_m(const Problem& problem, const RotationFit& other) const;

  Weights weights_;
  std::vector<MatchGroup> groups_;
  RotationFit best_;
  RotationFit other_;
};

class SkyCheck {
 public:
  explicit SkyCheck(const Problem& problem);

  // From the frame to the ground, by this epoch's sky, in the handedness that is believed.
  const Mat2& matrix() const { return matrix_; }
  // In the frame, with variances that cover their tails. Those that contradict the layout are left out, and
  // so is this device's own if its signal is in question.
  const SkyPlaces& places() const { return places_; }
  Mirror mirror(const Problem& problem) const;
  double lead() const { return hands_.lead(); }
  // If more contradict it than can be wrong, the layout is. This is how far they would then move the lever.
  double contradiction_m(const Problem& problem) const;
  // Several devices can lie mirrored together, in a minimum that no search finds. So where the sound premise
  // vouches for the own sky position, and that is far from its place, the place may be the wrong one.
  const Ambiguity& own_doubt() const { return own_doubt_; }

 private:
  Handedness hands_;
  Mat2 matrix_;
  SkyPlaces places_;
  BySlot<double> apart_m_{};  // of each sky position that contradicts its place
  int contradicting_ = 0;
  Ambiguity own_doubt_;
};

// Its signal may be a repeater's, or its place may have moved with its ranges.
void drop_own_if_in_question(const Faults& faults, MatchGroup& group);

// Each device's part of the loss of `other` over that of `best`.
BySlot<double> leads_of(std::span<const MatchGroup> groups, const RotationFit& best,
                        const RotationFit& other);
// Their sum, without the peers that could have faked most of it. The `sound` have faked nothing.
double safe_lead(BySlot<double> leads, int wrong_peers, const SlotSet& sound = {});

}  // namespace canopy::relative_nav
