// Follows one hit through the seconds after its round, for the price of one GPS window each. Fresh signal
// either confirms it or soon drops it, so a round can afford hits that are mostly noise. The same signal
// refines the place, the carrier and the bit edge, and shows the run of the code, which gives the tuner's
// offset.
#pragma once

#include <deque>

#include "acquisition/hit.h"
#include "acquisition/replica_queue.h"

namespace canopy::device {

class PullIn {
 public:
  explicit PullIn(Hit hit);

  // Starts an epoch, whose signal is taken up to `to_s` of the window with this middle.
  void begin(const gnss::NavigationData& navigation, LocalNs middle, double to_s);
  // Correlates the blocks whose samples have arrived, of all in one pass.
  static void advance(std::span<PullIn> pull_ins, hal::Correlator& correlator);
  void finish();

  const Hit& hit() const { return hit_; }
  bool has_failed() const { return has_failed_; }
  bool is_confirmed() const { return is_confirmed_; }
  // Whether three quarters of the satellites show it.
  bool shows_most() const { return shows_most_; }
  // Whether the last epoch had half its usual power.
  bool still_shows() const;
  // Of the signal since the round.
  double sigmas() const { return sigmas_; }
  double power() const { return power_; }
  int epochs() const { return epochs_; }
  // For the last epoch.
  Reference reference() const;
  // The same, fitted at the whole milliseconds of another clock.
  Reference reference_on(const Reference& clock) const;
  // The share of the signal's power that another reference would hold.
  double share_at(const Reference& other) const;
  // The doubt in its carrier offset.
  double tuner_sigma_hz() const { return fit_.sigma[term::kRunMS] / gnss::kWavelengthM; }

 private:
  // One satellite in one epoch, with its sums begun at each quarter of a block.
  using Edges = std::vector<Patch>;
  using Look = std::vector<Edges>;
  struct Lane {
    ReplicaQueue replicas;
    std::vector<hal::BlockGrid> grids;
  };

  std::vector<const Patch*> fresh_patches(int edge) const;
  std::vector<const Patch*> all_patches() const;
  Reference reference_of(const PeakFit& fit) const;
  void refit();
  void read_edge();
  void judge();

  Hit hit_;
  PeakFit fit_;
  std::deque<Look> looks_;   // the newest last
  std::vector<Lane> lanes_;  // of the newest
  Epoch passed_ = 0;         // from the hit's epoch to that
  int epochs_ = 0;
  int edge_ = 0;  // the best quarter to begin at
  int edge_late_ms_ = 0;
  double sigmas_ = 0;
  double power_ = 0;
  bool has_failed_ = false;
  bool is_confirmed_ = false;
  bool shows_most_ = false;
};

}  // namespace canopy::device
