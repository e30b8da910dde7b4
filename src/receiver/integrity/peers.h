// The hypotheses that some of the pooled devices are wrong. Each device's part in the joint peaks is
// linearised. A small pool tries every set, and in a larger one the sets that pull hardest in each direction
// are left out in turn.
#pragma once

#include "integrity/separation.h"

namespace canopy::integrity {

// Each device's part in each joint peak, with a row for each range and a column for each device. The devices
// that are in the sum have shares that add up to 1.
struct Influence {
  struct Device {
    bool is_self = false;
    double witness = 0;   // how much of a witness it is, from 0 to 1
    bool is_tied = true;  // ranging gives its clock
    bool is_summed = true;
  };
  std::vector<Device> devices;
  Eigen::ArrayXd deflection;  // of each joint peak: its power over the noise's deviation
  Eigen::ArrayXXd power;      // its share of the peak's power
  Eigen::ArrayXXd pull_m;     // how far it draws the peak
  Eigen::ArrayXXd noise;      // its share of the image's noise variance
  Eigen::ArrayXXd variance;   // its share of the peak's variance

  // Among the devices with a weight of 1, in the peaks of these rows, which rise.
  PeakShares shares(const Eigen::VectorXd& kept, const std::vector<Eigen::Index>& rows) const;
  PeakShares shares_in_sum() const;
};

// The ranges that the devices with a weight of 1 would give without the others. None if they show no signal.
Views views_by(std::span<const Pseudorange> ranges, const Influence& influence, const Eigen::VectorXd& kept,
               int wrong_in_a_room);

// Which devices may be wrong together.
struct Suspects {
  std::size_t peers = 0;
  bool self = false;

  Threat threat() const { return self ? Threat::kOwnSignal : Threat::kPeers; }
};

// The levels whichever of them are wrong, which are unbounded if the rest do not show the signal. Unless the
// question has a centre, that is the solution without the heaviest.
Separation separate_peers(std::span<const Pseudorange> ranges, const Influence& influence,
                          const Suspects& suspects, const SeparationInput& question);

// Whether those levels, about the fix and about the centre of `held`, lie well within its own. The first set
// that passes them ends the work.
bool are_peers_within(std::span<const Pseudorange> ranges, const Influence& influence,
                      const Suspects& suspects, SeparationInput question, const Separation& held);

// The horizontal covariance that the devices' pulls show beyond what their ranges' variances explain. A peer
// that is misplaced, or has another place's signal, errs alike on all satellites, which no residual shows.
Mat2 disagreement_m2(std::span<const Pseudorange> ranges, const Influence& influence, double time_limit_s,
                     const VarianceFactors& factors);

// The most that the position moves for each metre by which all peers are misplaced, if the own grid has these
// shares of the peaks. Where the devices see different parts of the sky, that is more than the peers' mean
// share.
double peers_response(std::span<const Pseudorange> ranges, const Eigen::ArrayXd& own_shares,
                      double time_limit_s, bool clocks_are_tied);

// Noise that lifts a peak also makes it look more precise than it is. This scales the deviation of a peak
// with this deflection to cover that.
inline double weak_peak_factor(double deflection) { return 1 + 1.2 / deflection + 4 / square(deflection); }

// A lower peak is not read.
inline constexpr double kLeastDeflection = 2.5;

}  // namespace canopy::integrity
