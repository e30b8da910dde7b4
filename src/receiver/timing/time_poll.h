// Pools one epoch's votes on the time. A fifth of the peers may say anything, so no peer's evidence counts
// for more than that of the strongest one outside that fifth.
#pragma once

#include <optional>

#include "timing/time_scores.h"

namespace canopy::device {

// One epoch's votes, from some of a device's neighbours.
struct PeerVotes {
  std::span<const PeerTime> votes;
  std::size_t neighbours = 0;
};

// The error within a data bit, as in TimeVote::bit_edge.
std::complex<double> pool_bit_edge(const TimeVote& own, PeerVotes peers);

// The pilots' confirmation by the devices that hold this device's time, or by itself if that is more.
double pool_pilot_sigmas(const TimeVote& own, PeerVotes peers, gnss::System system);

// Adds each proposal of one kind to the errors within `spread_ms` of it.
void add_proposals(const TimeVote& own, PeerVotes peers, bool from_subframe, int spread_ms,
                   TimeScores& tally);

// The evidence of a subframe's count from the peers that are on the clock's time plus `error_ms`.
CountEvidence pool_count(PeerVotes peers, int error_ms);

// How far ahead the peers are whose time the signal has confirmed, if they are most of those with an opinion,
// most of the fresh ones, and more than can be wrong.
std::optional<std::int64_t> confirmed_peers_ahead_ms(PeerVotes peers);

// The median of all devices' times, this one's included.
std::int64_t median_ahead_ms(PeerVotes peers);

}  // namespace canopy::device
