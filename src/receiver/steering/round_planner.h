// Chooses what the rounds of a cold search cover in each epoch: their centres, their guesses and their
// limits.
#pragma once

#include "steering/likely_carrier.h"
#include "steering/resume_plan.h"

namespace canopy::device {

// What the last epoch has taught the search.
struct SearchHints {
  bool is_unaided = false;         // ranging gives no clocks, so no peer's find can give this device its own
  std::optional<Reference> place;  // what such peers can give
  bool had_deep_find = false;      // which may be a Doppler sidelobe of a stronger signal
  std::optional<CarrierBand> carrier{};
  bool has_find = false;        // that is new, and likely to end the search
  std::size_t helpers = 0;      // neighbours whose find would give this device its clock
  bool awaits_beacons = false;  // which may list any number of them
  bool joins_crowd = false;     // which has the signal, and has given this device no clock
  bool doubts_time = false;     // a few satellites give solutions, and the time has never shown
  // Where peers have the signal, if no range has reached any of them. Only some rounds go there as `place`.
  std::optional<Reference> heard_place{};

  bool has_place() const { return place || heard_place; }
};

// Moves the assistance's reference to where peers without clocks put this device.
void move_to(const Reference& place, Reference& centre);

class RoundPlanner {
 public:
  // A deep round gets `effort` times the usual work.
  RoundPlanner(std::uint64_t entropy, unsigned effort)
      : planner_(entropy), random_(entropy + 1), effort_(effort) {}

  // A quick round, a deep one, or both. `has_long_search` if that already covers the likeliest frequencies.
  std::vector<RoundPlan> next(Epoch epoch, const Tracker& tracker, const SearchHints& hints,
                              bool has_long_search);
  // The round around the last fix, if that is recent enough.
  std::optional<RoundPlan> resume(Epoch epoch, const Tracker& tracker, const SearchHints& hints);
  // The same round, at the place and the velocity of a peer's find.
  std::optional<RoundPlan> at_call(const Reference& call, Epoch epoch, const Tracker& tracker);
  // A few true peaks can line up at a false place or time, but only at the true carrier and edge. So one
  // guess at a find's shows whether another has more.
  RoundPlan other_places(const Reference& found, Epoch epoch, const Tracker& tracker,
                         const SearchHints& hints);
  // A deep round at the tracker's place and frequency, for a clock that may be wrong by any fraction of a
  // bit.
  RoundPlan other_clocks(Epoch epoch, const Tracker& tracker);
  // For a round of the search without GPS, which plans the rest itself.
  FarLimits next_limits(const hal::Assistance& assistance);

  // Since the signal was last solved.
  int rounds() const { return rounds_; }
  void restart();
  // This reference has given fixes, and holds most of its satellites.
  void note_proven(const Reference& reference, const Tracker& tracker);
  // This fix is from before a restart. It counts only until the next.
  void recall(const Reference& reference);
  // Whether the last fix was in a vehicle.
  bool was_riding() const { return last_ && last_->reference.velocity_m_s.norm() > kLeastCarriedMS; }
  // Whether peers' place has had few rounds or none.
  bool is_place_new() const;

 private:
  // A range of the carrier, with how often the deep rounds of all who divide it have been through it.
  struct Sweep {
    double passes = 0;
    int rounds = 0;
    std::optional<Reference> centre;  // that its guesses are relative to
  };

  RoundPlan choose_area(Epoch epoch, const Tracker& tracker, const SearchHints& hints);
  RoundPlan near_peers(Epoch epoch, const Tracker& tracker);
  bool is_quick(const Tracker& tracker, const SearchHints& hints);
  std::optional<RoundPlan> deep_round(Epoch epoch, const Tracker& tracker, const SearchHints& hints,
                                      bool has_long_search);
  void deal(const SearchHints& hints, double limit_hz, Sweep& sweep, RoundPlan& plan);
  double budget_blocks(const SearchHints& hints, const Reference& now) const;
  FarLimits draw_limits(const hal::Assistance& assistance);
  bool is_in_doubt();

  SearchPlanner planner_;
  std::mt19937_64 random_;
  unsigned effort_;
  std::optional<LastFix> last_;
  Sweep likely_;
  Sweep whole_;
  int rounds_ = 0;
  std::optional<int> first_round_at_place_;
  int rounds_in_ride_ = 0;
  std::size_t offsets_tried_ = 0;
};

}  // namespace canopy::device
