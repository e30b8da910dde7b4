// Looks for a signal whose code phase is unknown. It decides which rounds this device runs as its share of
// the crowd's work, and which of the searches' finds is worth a trial.
#pragma once

#include "acquisition/cooperative_search.h"
#include "acquisition/long_search.h"
#include "acquisition/pilot_start.h"
#include "sharing/inbox.h"
#include "steering/code_search.h"
#include "steering/round_planner.h"
#include "steering/search_turns.h"

namespace canopy::device {

// One epoch, as the searches need to know it.
struct SearchContext {
  Epoch epoch = 0;
  double to_s = 0;  // the end of the signal that is taken; zero takes none
  std::size_t neighbours = 0;
  gnss::SystemSet systems;
  bool may_search = true;
  bool awaits_beacons = false;   // `neighbours` may lack a whole crowd
  bool hears_signal = false;     // most of them have the signal
  double from_s = 0;             // the start of the signal that a round may take
  bool may_begin_rounds = true;  // and not only follow up what earlier ones have hit
};

// Why a device looks for its signal in an epoch.
enum class Need : std::uint8_t {
  kNone,
  kOtherClock,   // peers give solutions, and the own signal may lie at another clock than theirs
  kOtherPlace,   // the solutions may rest on a false lock
  kAwaitsPeers,  // there is no solution, but peers should soon give one
  kBusy,         // there is no solution, and a search around the reference has this epoch's CPU
  kSignal,
};

class SignalFinder {
 public:
  SignalFinder(std::uint64_t entropy, unsigned effort) : planner_(entropy, effort), random_(entropy + 2) {}

  struct Situation {
    const SearchContext& context;
    const Tracker& tracker;
    const gnss::NavigationData& navigation;
    Need need;
    int lost_epochs;
    bool has_solution;  // a reference that has given fixes still gives one, if only of a few satellites
    const SearchTurns& turns;
  };
  void begin(const Situation& now);
  bool is_running() const { return code_.is_running() || runs_long_ || runs_pilots_; }
  void advance(const Tracker& tracker, hal::Correlator& correlator);
  // As in CodeSearch.
  double idle_until_s() const { return runs_long_ || runs_pilots_ ? 0 : code_.idle_until_s(); }
  std::optional<Reference> take_early_find() { return code_.take_early_find(); }
  // Ends the searches, and returns the shortlist for peers, or nothing.
  Bytes finish();

  LikelyCarrier& likely_carrier() { return likely_carrier_; }
  const LikelyCarrier& likely_carrier() const { return likely_carrier_; }

  // After an epoch without a solution, takes in what peers say of where to search.
  void hear_peers(const Tracker& tracker, Epoch epoch, int lost_epochs, const FusionInput& input,
                  const Inbox& inbox);
  void hear_calls(const Inbox& inbox, const SearchTurns& turns);
  bool has_peers_place() const { return hints_.place.has_value(); }
  // What the rounds have found. A Doppler sidelobe may pass for that.
  std::optional<Find> find(const Tracker& tracker) const { return code_.find(tracker, has_neighbours_); }
  bool rules_out(const Vec2& velocity_m_s) const { return code_.rules_out(velocity_m_s); }
  bool has_new_find() const { return code_.has_new_find() || long_find_ || pilot_find_; }
  bool may_be_sidelobe() const { return code_.may_be_sidelobe(); }
  const std::optional<Reference>& pilot_find() const { return pilot_find_; }
  // Failing those, what the long search or everyone's shortlists suggest.
  std::optional<Reference> suggestion(const Tracker& tracker);
  // Failing that too, a likely hit at which a window can read the time while it is pulled in. After any
  // likely hit, the next epoch runs no deep round.
  std::optional<Reference> take_hunch(const Tracker& tracker);

  // A solution has the usual satellites, and has steered the tracker to this reference.
  void rest(const Tracker& tracker, const Reference& steered);
  void restart() { planner_.restart(); }

 private:
  void begin_rounds(const Situation& now);
  bool answer_call(const Reference& call, const Situation& now);
  void begin_long_search(const Situation& now);
  void begin_without_gps(const Situation& now);
  unsigned rest_period(int lost_epochs) const;

  RoundPlanner planner_;
  std::mt19937_64 random_;
  CodeSearch code_;
  CooperativeSearch cooperative_;
  LongSearch long_search_;
  std::optional<PilotStart> without_gps_;
  LikelyCarrier likely_carrier_;
  SearchHints hints_;
  std::optional<Reference> call_;  // of the last epoch, if the device was waiting for one
  bool lacks_clocks_ = false;      // it has peers, and ranging has given none of their clocks so far
  bool has_timestamps_ = false;
  bool is_newcomer_ = false;  // those peers have fixes, so none of them shares its search
  bool has_hunch_ = false;

  // Of the open epoch.
  bool has_neighbours_ = false;
  bool is_waiting_ = false;
  bool runs_long_ = false;
  bool runs_pilots_ = false;
  std::optional<Reference> long_find_;
  std::optional<Reference> pilot_find_;
};

}  // namespace canopy::device
