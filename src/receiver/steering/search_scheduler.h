// Decides which searches a device runs in each epoch, and turns what they and peers' shortlists find into
// trials.
#pragma once

#include "acquisition/cooperative_search.h"
#include "acquisition/doppler_search.h"
#include "acquisition/long_search.h"
#include "acquisition/pilot_start.h"
#include "steering/carrier_search.h"
#include "steering/code_search.h"
#include "steering/round_planner.h"

namespace canopy::device {

// One epoch, as the searches need to know it.
struct SearchContext {
  Epoch epoch = 0;
  double to_s = 0;  // the end of the signal that is taken; zero takes none
  std::size_t neighbours = 0;
  gnss::SystemSet systems;
  bool may_search = true;
};

// Whether peers that have fixes show this device where to look.
enum class Aid : std::uint8_t {
  kNone,
  kExpected,  // they are heard, and ranging has yet to give their clocks
  kGiven,
};

class SearchScheduler {
 public:
  explicit SearchScheduler(std::uint64_t entropy, unsigned effort = 1)
      : planner_(entropy, effort), random_(~entropy), phase_(static_cast<unsigned>(random_())) {}

  // Starts this epoch's cold search if the device needs one.
  void begin(const SearchContext& context, const Tracker& tracker, const gnss::NavigationData& navigation,
             Aid aid);
  // Starts the searches around the reference, whose sky this is: of the time, the velocity and the carrier.
  void begin_at_reference(const Tracker& tracker, const Sky& sky, double to_s);
  bool is_searching() const {
    return pilot_search_ || doppler_search_ || carrier_search_.is_running() || code_search_.is_running() ||
           without_gps_ || searches_long_;
  }
  // Whether the last solution had the usual satellites, so that there is nothing to search for.
  bool is_resting() const { return resting_; }
  void advance(hal::Correlator& correlator);
  // Ends the searches, and returns the shortlist for peers, or nothing.
  Bytes finish();
  PilotEvidence time_evidence() const { return pilot_search_ ? pilot_search_->finish() : PilotEvidence{}; }

  LikelyCarrier& likely_carrier() { return likely_carrier_; }
  const LikelyCarrier& likely_carrier() const { return likely_carrier_; }

  // At the end of every epoch.
  void note_peers(const Tracker& tracker, const Inbox& inbox);
  // After an epoch without signal: where this device's searches, or else everyone's shortlists, say to look.
  std::optional<Reference> conclude(const Tracker& tracker, Epoch epoch, const FusionInput& input,
                                    const Inbox& inbox);
  // Before that, if the grids gave a solution that too few peers confirm. `own` is centred on it.
  void note_unconfirmed(const Grid& own, std::span<const NamedGrid* const> grids);
  // After an epoch whose solution has steered the reference. `own` is null unless it is centred there.
  void follow_up(Tracker& tracker, const Solution& solution, const Grid* own,
                 std::span<const NamedGrid* const> grids);

 private:
  void choose_warm_search(const Tracker& tracker);
  void begin_rounds(const SearchContext& context, const Tracker& tracker,
                    const gnss::NavigationData& navigation, bool is_busy);
  void begin_long_search(const SearchContext& context, const Tracker& tracker,
                         const gnss::NavigationData& navigation);
  void begin_without_gps(const SearchContext& context, const Tracker& tracker,
                         const gnss::NavigationData& navigation);
  // True if a pull-in has shown a tuner's offset, which the reference now has.
  static bool follow_run(Tracker& tracker, const Reference& steered, const Find& find);

  RoundPlanner planner_;
  std::mt19937_64 random_;
  unsigned phase_;  // so that a cluster's devices take turns at each kind of search
  CodeSearch code_search_;
  CooperativeSearch cooperative_;
  std::optional<PilotStart> without_gps_;
  LongSearch long_search_;
  LikelyCarrier likely_carrier_;
  CarrierMonitor carrier_;
  CarrierSearch carrier_search_;
  int unseen_epochs_ = 0;  // solved without the own signal or the time
  int lost_epochs_ = 0;
  int unchecked_epochs_ = 0;  // solved at a clock from peers that the own signal has not shown
  int unproven_epochs_ = 0;   // solved with satellites missing, and without a fix so far
  bool may_be_sidelobe_ = false;
  int epochs_to_prove_ = 0;  // until a deep find that has given no fix is searched for its carrier
  bool resting_ = false;
  bool is_unconfirmed_ = false;  // the last epoch's solution rested on too few peers
  bool lacks_clocks_ = false;    // ranging gives none, for whatever reason
  SearchHints hints_;
  std::size_t usual_satellites_ = 0;
  std::size_t gps_satellites_ = 0;  // in the sky
  bool lost_satellites_ = false;

  // Of the open epoch.
  bool may_search_ = true;
  bool has_neighbours_ = false;
  bool searches_velocity_ = false;
  Aid aid_ = Aid::kNone;
  bool checks_clock_ = false;     // it runs to look for the own signal at another clock than the peers'
  bool doubts_lock_ = false;      // the search runs although the last solution had the usual satellites
  bool searches_pilots_ = false;  // without_gps_ has opened it
  bool searches_long_ = false;    // long_search_ has opened it
  std::optional<Reference> pilot_find_;
  std::optional<Reference> long_find_;
  std::optional<DopplerSearch> doppler_search_;
  std::optional<PilotSearch> pilot_search_;
};

}  // namespace canopy::device
