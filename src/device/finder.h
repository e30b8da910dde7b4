// Runs the cold start: decides when to search and how, and pools the cluster's ballots.
#pragma once

#include "device/aim.h"
#include "device/poll.h"

namespace canopy::device {

class Finder {
 public:
  explicit Finder(std::uint64_t entropy) : planner_(entropy), random_(~entropy) {}

  // Starts a round for this epoch if the device needs one. `led` says that confirmed peers show where to
  // look.
  void begin(Epoch epoch, const Aim& aim, const gnss::NavigationData& navigation, std::size_t neighbours,
             bool led, double to_s);
  // Starts a search of the secondary codes at the reference, whose sky this is, if the time needs one.
  void begin_time_search(const Aim& aim, const Sky& sky, double to_s);
  PilotEvidence time_evidence() const { return pilot_search_ ? pilot_search_->finish() : PilotEvidence{}; }
  void advance(hal::Correlator& correlator);
  // Ends the round, and returns the ballot for peers, or nothing.
  Bytes finish();
  // After an epoch without signal: where this device's round, or else everyone's ballots, say to look.
  std::optional<Reference> conclude(const Aim& aim, Epoch epoch, const Pool& pool,
                                    const std::map<DeviceId, Ballot>& ballots);
  // After an epoch with signal.
  void rest();

 private:
  SearchPlanner planner_;
  std::mt19937_64 random_;
  std::optional<SearchRound> round_;
  std::optional<SearchResult> result_;
  std::optional<PilotSearch> pilot_search_;
  Poll poll_;
  int lost_epochs_ = 0;
  int rounds_ = 0;
  bool resting_ = false;
};

}  // namespace canopy::device
