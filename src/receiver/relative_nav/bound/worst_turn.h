// What an error in the rotation does to the lever, if one set of peers is wrong for both.
//
// To lose a far room blurs the rotation, but it also shortens the lever. The two are therefore judged
// together, for each set.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// The rotation's error moves a lever across itself.
struct Swing {
  Vec2 across = Vec2::Zero();  // a unit vector in the frame
  Term term;
};

// Of at least one.
double widest_level_m(std::span<const Swing> swings);

class WorstTurn {
 public:
  // The matches' variances cover their tails. `unseen` limits the error of the angle that they cannot
  // show.
  WorstTurn(const Problem& problem, const std::array<MatchGroup, 2>& groups, const AngleError& unseen);

  // For the sets of at most `wrong_peers` that a search finds worst, after the empty set. The angle is about
  // `Rotation::best`.
  std::vector<Swing> swings(int wrong_peers) const;
  // The angle's own error, for any such set.
  AngleError angle_error(int wrong_peers) const;

 private:
  // Weighted sums over matches. Arms and residuals are on the ground, about the middle of all.
  struct Moments {
    double weight = 0;
    Vec2 arm_m = Vec2::Zero();
    Vec2 residual_m = Vec2::Zero();
    double agreement_m2 = 0;  // of arm . (arm + residual)
    double pull_m2 = 0;       // of arm x residual

    void add(const Moments& other, double sign);
    double leverage() const;  // the inverse variance of the angle
    double pull() const;
  };

  // All that a set's level depends on. A device is left out by subtracting its own.
  struct Sums {
    std::array<Moments, 2> groups;
    double share = 0;
    Vec2 lever_m = Vec2::Zero();  // the sum of share times the way from the peer to this device

    void add(const Sums& other, double sign);
  };

  struct Candidate {
    SlotSet wrong;
    Sums rest;
    double level_m = 0;
  };

  Vec2 lever_of(const Sums& rest) const;
  Term angle_of(const Sums& rest, double sky_variance, double sky_share) const;
  Term angle_of(const Sums& rest, double sky_variance) const;
  double rough_level_m(const Sums& rest) const;
  Swing swing_of(const Candidate& candidate) const;
  Candidate for_longest_lever(int wrong_peers) const;
  std::vector<Candidate> starts(int wrong_peers) const;
  void climb(Candidate& candidate, int wrong_peers) const;

  const Problem& problem_;
  AngleError unseen_;
  bool has_unit_lever_ = false;  // whichever peers are wrong
  BySlot<Sums> parts_;
  Sums all_;
  double mean_venue_m_ = 0;  // over the sky positions
  std::vector<int> peers_;   // that have a share or a match
};

}  // namespace canopy::relative_nav
