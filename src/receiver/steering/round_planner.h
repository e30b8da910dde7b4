// Chooses what each round of a cold search covers: its centre, its guesses and its limits.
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
  bool has_find = false;    // that is new, and likely to end the search
  std::size_t helpers = 0;  // neighbours whose find would give this device its clock
};

// Moves the assistance's reference to where peers without clocks put this device.
void move_to(const Reference& place, Reference& centre);

class RoundPlanner {
 public:
  // Each unit of `effort` past the first adds three whole guesses to a deep round.
  RoundPlanner(std::uint64_t entropy, unsigned effort)
      : planner_(entropy), random_(entropy + 1), effort_(effort) {}

  // `has_long_search` if that already covers the likeliest frequencies.
  // A deep round, a quick one, or both.
  std::vector<RoundPlan> next(Epoch epoch, const Tracker& tracker, const SearchHints& hints,
                              bool has_long_search);
  // The round around the last fix, if that is recent enough.
  std::optional<RoundPlan> resume(Epoch epoch, const Tracker& tracker, const SearchHints& hints);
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
  // Only this reference's place and clock rate are known to be right.
  void note_rate(const Reference& reference, const Tracker& tracker);
  // Whether peers' place has had few rounds or none.
  bool is_place_new() const;

 private:
  // Where a round looks, and how far from there.
  struct Area {
    Reference centre;
    double radius_m = 0;
    double limit_hz = 0;
    bool has_tuner = false;  // the centre's offset is likely to be right
  };

  Area choose_area(Epoch epoch, const Tracker& tracker, const SearchHints& hints, bool quick,
                   bool has_long_search);
  void narrow_to_last_rate(Reference& centre, double& limit_hz);
  bool is_quick(const Tracker& tracker, const SearchHints& hints, double limit_hz);
  RoundPlan deep_round(const Area& area, const SearchHints& hints, double tuner_hz);
  double budget_blocks(const SearchHints& hints, double searchers) const;
  FarLimits draw_limits(const hal::Assistance& assistance);

  SearchPlanner planner_;
  std::mt19937_64 random_;
  unsigned effort_;
  std::optional<LastFix> last_;
  bool has_fixed_ = false;  // that is a fix of this device
  double passes_ = 0;       // over every guess, by the deep rounds of all who divide them
  bool had_place_ = false;
  int rounds_ = 0;
  int rounds_in_ride_ = 0;
};

}  // namespace canopy::device
