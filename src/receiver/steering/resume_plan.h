// The search after a loss of signal. The last fix has given the time, the edges of the bits and the tuner's
// offset, and limits the place, the clock and its rate. Little enough is left for one round to cover it all,
// at every velocity of a train that is pulling in.
#pragma once

#include "acquisition/cold_search.h"
#include "steering/tracker.h"

namespace canopy::device {

inline double assisted_limit_hz(const hal::Assistance& assistance) {
  return assistance.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz;
}

// Those who ride or wait together are mostly this near to the middle one.
inline constexpr double kCompanionsM = 200;

struct RoundPlan {
  Reference centre;
  SearchPlan guesses;
  SearchLimits limits;
  bool knows_tuner = false;   // the centre has its offset
  std::size_t most_hits = 1;  // that are pulled in
  bool has_assisted_height = false;
  bool is_at_peers = false;         // who have the signal at the centre's place
  bool trusts_time = false;         // so that one satellite cannot put a hit seconds from the centre's time
  double least_margin = -INFINITY;  // of a hit that is pulled in
  double from_s = 0;                // of the tracker's window, where its signal begins
};

struct LastFix {
  Reference reference;
  // The assistance's at that time. Nothing after a restart, which has lost the fix's clock too.
  std::optional<Reference> assisted;
  double mean_ramp = 0;  // of the clock, over the last fixes

  // `now` is on the assistance's time.
  double age_s(const Reference& now) const;
  bool is_recent(const Reference& now) const;
};

// Nothing once the oscillator may have drifted too far.
std::optional<RoundPlan> plan_resume(const LastFix& last, const Tracker& tracker, Epoch epoch,
                                     const std::optional<Reference>& peers_place, std::mt19937_64& random);

}  // namespace canopy::device
