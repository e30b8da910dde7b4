// Where the peers say that this device should look.
#pragma once

#include <set>

#include "correlation/time_vote.h"
#include "positioning/fuse.h"

namespace canopy::device {

struct PeerAid {
  Reference reference;
  LockState lock_state = LockState::kFollowing;  // of the peers that it comes from
  Vec2 carried_m_s = Vec2::Zero();
  std::vector<DeviceId> sources;
};

// Whether the grid's sender has found a signal that noise does not explain.
bool has_clear_find(const Grid& grid);

// The most central of the references that confirmed peers imply, or failing any, that the finders imply who
// are clear or not `distrusted`. This is only a place to look: a fix there must stand on its own.
std::optional<PeerAid> find_aid(const FusionInput& input, std::span<const NamedGrid* const> grids,
                                Epoch epoch, const std::set<DeviceId>& distrusted);

// The median of the rates that this epoch's grids with signal imply for this device's oscillator, the own
// grid among them. A pair has one only if its rates are a little too far apart to pool.
std::optional<double> find_common_rate(const FusionInput& input, std::span<const NamedGrid* const> grids);

// Where confirmed peers, or failing any, clear finders put this device if ranging gives no clocks. Its time
// is then good only to the link's delay, and its clock rate means nothing. A peer that no range has reached
// may be in another town, and counts only `with_unranged`.
std::optional<Reference> find_place(const FusionInput& input, std::span<const NamedGrid* const> grids,
                                    Epoch epoch, bool with_unranged);
// Of one or more, the place that is nearest to most others.
Reference most_central(std::span<const Reference> places);

// The velocity at which the whole pool is carried, if the trusted own grid, or else most grids, have found
// their signal at one that differs from `input.carried_m_s`. `places` are those of the grids that have found
// it.
std::optional<Vec2> find_carried_m_s(const FusionInput& input,
                                     std::span<const relative_nav::SkyPosition> places);
// The ride at which the own window holds its signal, if that rules out this one and the device steers as
// alone.
std::optional<Vec2> own_ride_against(const FusionInput& input, const Vec2& carried_m_s);

// How far apart two references look along the code axis, with Doppler counted at 4 m for each hertz. Whole
// milliseconds count only by how far the satellites move in them.
double distance_m(const Reference& a, const Reference& b);

// The time votes of the peers that look near `reference`. Those ranged with since `fresh_from` are fresh.
std::vector<PeerTime> time_votes(const FusionInput& input, std::span<const NamedGrid* const> grids,
                                 const Reference& reference, LocalNs fresh_from);

}  // namespace canopy::device
