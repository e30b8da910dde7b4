// Decides which searches a device runs in each epoch, and turns what they and peers' shortlists find into
// trials.
#pragma once

#include "acquisition/doppler_search.h"
#include "steering/carrier_search.h"
#include "steering/signal_finder.h"

namespace canopy::device {

// Whether peers that have fixes show this device where to look.
enum class Aid : std::uint8_t {
  kNone,
  kExpected,  // they are heard, and ranging has yet to give their clocks
  kGiven,
};

class SearchScheduler {
 public:
  explicit SearchScheduler(std::uint64_t entropy, unsigned effort = 1)
      : finder_(entropy, effort), random_(~entropy), phase_(static_cast<unsigned>(random_())) {}

  // Starts this epoch's cold search if the device needs one.
  void begin(const SearchContext& context, const Tracker& tracker, const gnss::NavigationData& navigation,
             Aid aid);
  // Starts the searches around the reference, whose sky this is: of the time, the velocity and the carrier.
  void begin_at_reference(const Tracker& tracker, const Sky& sky, double to_s);
  bool is_searching() const { return searches_at_reference() || finder_.is_running(); }
  // As in CodeSearch.
  double idle_until_s() const { return searches_at_reference() ? 0 : finder_.idle_until_s(); }
  // Whether the last solution had the usual satellites, so that there is nothing to search for.
  bool is_resting() const { return hold_ == Hold::kWhole; }
  // As in SearchTurns.
  bool is_waiting() const { return turns_.is_waiting(); }
  bool is_faint() const { return turns_.is_faint(); }
  void note_signal(const Grid* own, const Inbox& inbox) { turns_.note_signal(own, inbox); }
  bool has_new_find() const { return !is_resting() && finder_.has_new_find(); }
  void advance(const Tracker& tracker, hal::Correlator& correlator);
  std::optional<Reference> take_early_find() { return finder_.take_early_find(); }
  // Ends the searches, and returns the shortlist for peers, or nothing.
  Bytes finish();
  PilotEvidence time_evidence() const { return pilot_search_ ? pilot_search_->finish() : PilotEvidence{}; }

  // As in CodeSearch.
  bool rules_out(const Vec2& velocity_m_s) const { return finder_.rules_out(velocity_m_s); }

  LikelyCarrier& likely_carrier() { return finder_.likely_carrier(); }
  const LikelyCarrier& likely_carrier() const { return finder_.likely_carrier(); }

  // At the end of every epoch.
  void note_peers(const Tracker& tracker, Epoch epoch, const FusionInput& input, const Inbox& inbox);
  // After an epoch without signal: where this device's searches, or else everyone's shortlists, say to look.
  std::optional<Reference> conclude(const Tracker& tracker, Epoch epoch, const FusionInput& input,
                                    const Inbox& inbox);
  // Failing that, as in SignalFinder.
  std::optional<Reference> take_hunch(const Tracker& tracker) { return finder_.take_hunch(tracker); }
  // Before that, if the grids gave a solution that too few peers confirm. `own` is centred on it.
  void note_unconfirmed(const Grid& own, std::span<const NamedGrid* const> grids);
  // After an epoch whose solution has steered the reference. `own` is null unless it is centred there.
  void follow_up(Tracker& tracker, const Solution& solution, const Grid* own,
                 std::span<const NamedGrid* const> grids);

 private:
  // How well the last epoch held the signal, from worst to best.
  enum class Hold : std::uint8_t {
    kLost,
    kUnconfirmed,  // its solution rested on too few peers to steer by
    kMisled,       // that was too thin for a fix, or has long lacked both the time and the own signal
    kPartial,      // that has lost many of its satellites
    kWhole,
  };

  bool searches_at_reference() const {
    return pilot_search_ || doppler_search_ || carrier_search_.is_running();
  }
  void choose_warm_search(const Tracker& tracker);
  Need choose_need(const Tracker& tracker) const;
  // True if a pull-in has shown a tuner's offset, which the reference now has.
  static bool follow_run(Tracker& tracker, const Reference& steered, const Find& find);

  SignalFinder finder_;
  SearchTurns turns_;
  std::mt19937_64 random_;
  unsigned phase_;  // so that a cluster's devices take turns at each kind of search
  CarrierMonitor carrier_;
  CarrierSearch carrier_search_;
  Hold hold_ = Hold::kLost;
  int unseen_epochs_ = 0;  // solved without the own signal or the time
  int lost_epochs_ = 0;
  int followed_epochs_ = 0;   // of those, at peers' references
  int unchecked_epochs_ = 0;  // solved at a clock from peers that the own signal has not shown
  int unproven_epochs_ = 0;   // solved with satellites missing, and without a fix so far
  bool may_be_sidelobe_ = false;
  int epochs_to_prove_ = 0;  // until a deep find that has given no fix is searched for its carrier
  std::size_t usual_satellites_ = 0;
  std::size_t gps_satellites_ = 0;  // in the sky

  // Of the open epoch.
  bool may_search_ = true;
  bool searches_velocity_ = false;
  bool is_unconfirmed_ = false;
  bool shows_own_signal_ = false;  // at that solution
  Need need_ = Need::kNone;
  Aid aid_ = Aid::kNone;
  std::optional<DopplerSearch> doppler_search_;
  std::optional<PilotSearch> pilot_search_;
};

}  // namespace canopy::device
