#include "positioning/sightings.h"

#include <deque>

#include "base/statistics.h"
#include "fusion/position.h"
#include "fusion/sky_position.h"
#include "integrity/older_ride.h"
#include "relative_nav/layout/ambiguity.h"

namespace canopy::device {
namespace {

double cn0_hz(const NamedGrid& named) { return named.peak_power / gnss::kBitS; }

// Whether most satellites have power, above the noise, in the part of their slices that `power` reads.
template <typename Power>
bool have_most(const Grid& grid, const Power& power) {
  constexpr double kLeastSigmas = 2;
  const auto shown = std::ranges::count_if(
      grid.slices, [&](const Slice& slice) { return power(slice) > kLeastSigmas * slice.noise_sigma(); });
  return shown > static_cast<std::ptrdiff_t>(kLeastSatellites) && 2 * shown > std::ssize(grid.slices);
}

// A place far from the signal lines up only a few.
bool is_locked(const Grid& grid) {
  return grid.lock_state != LockState::kFollowing &&
         have_most(grid, [](const Slice& slice) { return slice.taps[hal::kPromptTap]; });
}

bool holds_main_peaks(const Grid& grid) {
  double lead = 0;
  for (const Slice& slice : grid.slices) lead += slice.holds_main_peak ? slice.level : -slice.level;
  return lead > 0;
}

// The power that a grid has, over what its levels expect.
double share_of_levels(const Grid& grid) {
  double power = 0;
  double expected = 0;
  for (const Slice& slice : grid.slices) {
    power += slice.level * slice.taps[hal::kPromptTap];
    expected += square(slice.level);
  }
  return expected > 0 ? power / expected : 1;
}

// A grid gives no place while it has under half of the power that its levels expect, and they take seconds to
// follow a fade. This gives the levels the power that the grid has.
NamedGrid with_present_levels(NamedGrid named) {
  if (const double share = share_of_levels(named.grid); share > 0 && share < 1) {
    for (Slice& slice : named.grid.slices) slice.level *= static_cast<float>(share);
  }
  return named;
}

// Whether the levels of most grids still lag a fade. Near half of its expected power a grid does give a
// place, but by GPS alone or by a part of its satellites, and so a needlessly vague one.
bool have_most_faded(std::span<const NamedGrid* const> grids, Epoch epoch) {
  constexpr double kFollowedShare = 2.0 / 3;
  std::size_t timely = 0;
  std::size_t faded = 0;
  for (const NamedGrid* named : grids) {
    if (named->provisional || named->id.epoch < epoch) continue;
    ++timely;
    faded += share_of_levels(named->grid) < kFollowedShare && is_locked(named->grid) ? 1 : 0;
  }
  return 2 * faded > timely;
}

std::optional<integrity::SignalPlace> place_in(std::span<const relative_nav::SkyPosition> positions,
                                               DeviceId device) {
  const auto found = std::ranges::find(positions, device, &relative_nav::SkyPosition::device);
  if (found == positions.end()) return std::nullopt;
  integrity::SignalPlace place{found->position_m, found->sigma_m};
  // A grid that has lost its signal in some direction confirms wherever it is aimed.
  if (found->error && found->is_confirmed && !found->error->has_lost_signal)
    place.level_m = relative_nav::kSigmas * found->error->overbound_m;
  return place;
}

}  // namespace

// Echoes can move a peak off the middle tap.
bool shows_most(const Grid& grid) {
  return have_most(grid, [](const Slice& slice) {
    const double peak = slice.taps.maxCoeff();
    return peak > 2 * integrity::kSidelobeShare * slice.level ? peak : 0;
  });
}

bool holds_its_levels(const Grid& grid) { return shows_most(grid) && share_of_levels(grid) > 0.5; }

std::optional<integrity::Place> place_in_reach(std::span<const NamedGrid* const> peers,
                                               const Reference& origin, double link_range_m,
                                               std::size_t wrong) {
  std::vector<double> distances_m;
  for (const NamedGrid* peer : peers) {
    const auto age_s = static_cast<double>(origin.epoch - peer->id.epoch);
    if (peer->provisional || age_s < 0 || !is_locked(peer->grid)) continue;
    distances_m.push_back((peer->grid.reference.ecef - origin.ecef).norm() +
                          integrity::kEnvelope.ride_m_s * (age_s + 1));
  }
  if (!(link_range_m > 0) || distances_m.size() <= wrong) return std::nullopt;
  // One of the nearest `wrong` + 1 is sound.
  const double level_m = ranked(distances_m, wrong) + kLockedM + link_range_m;
  return integrity::Place{origin.ecef, level_m, level_m, level_m};
}

std::vector<RegionByPeer> regions_by_peers(DeviceId self, std::span<const NamedGrid* const> grids,
                                           const Reference& origin,
                                           const relative_nav::Neighbourhood& neighbourhood) {
  // A locked peer usually looks this near to its signal.
  constexpr double kSteeredM = 50;
  // Short ranging joins few peers in each second. One that moves as this device does has seldom made a longer
  // ride since its last ranges.
  constexpr double kUnseenRideM = 200;
  constexpr double kAlikeMS = 4;
  std::vector<DeviceId> ids{self};
  std::vector<integrity::Region> regions;
  std::vector<bool> move_alike;
  for (const NamedGrid* named : grids) {
    const std::optional<relative_nav::Relative> peer = neighbourhood.relative(named->id.device);
    if (named->id.device == self || !peer || !peer->layout_m || !is_locked(named->grid)) continue;
    ids.push_back(named->id.device);
    move_alike.push_back((named->grid.reference.velocity_m_s - origin.velocity_m_s).norm() < kAlikeMS);
    regions.push_back({origin.offset_to(named->grid.reference), peer->layout_m->norm() + kSteeredM});
  }
  // A layout holds a train that has left for some seconds, at its old distance.
  const std::vector<int> parties = neighbourhood.parties(ids);
  std::vector<RegionByPeer> held;
  for (std::size_t i = 0; i < regions.size(); ++i) {
    const bool is_joined = parties[i + 1] == parties.front();
    if (is_joined || move_alike[i])
      held.push_back(
          {ids[i + 1], {regions[i].centre_m, regions[i].level_m + (is_joined ? 0 : kUnseenRideM)}});
  }
  return held;
}

std::optional<integrity::Region> place_among(DeviceId self, std::span<const NamedGrid* const> grids,
                                             const Reference& origin,
                                             const relative_nav::Neighbourhood& neighbourhood,
                                             std::size_t wrong) {
  constexpr std::size_t kLeastPeers = 3;
  std::vector<RegionByPeer> held = regions_by_peers(self, grids, origin, neighbourhood);
  // Faint peers show no lock, and spoofed ones always do.
  const std::size_t needed = std::max({kLeastPeers, grids.size() / 2 + 1, wrong + 1});
  if (held.size() < needed) return std::nullopt;
  const std::size_t rank = held.size() - needed;
  select_rank(std::span(held), rank, [](const RegionByPeer& each) {
    return each.region.centre_m.head<2>().norm() - each.region.level_m;
  });
  return held[rank].region;
}

bool is_strong(const NamedGrid& named) { return integrity::is_strong(cn0_hz(named)); }

std::vector<integrity::Observed> ranged_devices(DeviceId self, std::span<const DeviceId> neighbours,
                                                std::span<const DeviceId> exposing,
                                                const relative_nav::Neighbourhood& neighbourhood) {
  std::vector<integrity::Observed> devices{{{self, Vec2::Zero(), 0, 0}}};
  std::vector<DeviceId> ranged{self};
  std::vector<std::size_t> indices{0};  // of those in `devices`
  for (const DeviceId id : neighbours) {
    devices.push_back({{id, std::nullopt}, std::ranges::binary_search(exposing, id)});
    if (const std::optional<relative_nav::Relative> relative = neighbourhood.relative(id)) {
      devices.back().ranged = {id, relative->layout_m, relative->offset_m.z(), relative->offset_sigma_m,
                               relative->layout_sigma_m};
      ranged.push_back(id);
      indices.push_back(devices.size() - 1);
    }
  }
  const Eigen::MatrixXf chains_m = neighbourhood.chains_m(ranged);
  const std::vector<int> parties = neighbourhood.parties(ranged);
  for (Eigen::Index i = 0; i < chains_m.rows(); ++i) {
    devices[indices[i]].ranged.party = parties[i];
    for (Eigen::Index j = 0; j < i; ++j)
      integrity::tie(devices[indices[i]].ranged, devices[indices[j]].ranged, chains_m(i, j));
  }
  return devices;
}

void add_signals(std::span<integrity::Observed> devices, std::span<const NamedGrid* const> grids,
                 const Reference& origin, const Sky& sky, std::span<const relative_nav::SkyPosition> timely) {
  // `timely` lacks the late grids and those that have just faded. A late one can only show a repeater, for
  // which it must be strong.
  std::vector<const NamedGrid*> read;
  std::vector<const NamedGrid*> further;
  std::deque<NamedGrid> faded;
  const bool in_fade = have_most_faded(grids, origin.epoch);
  for (const NamedGrid* named : grids) {
    const bool is_late = named->id.epoch < origin.epoch;
    if (named->provisional || (is_late && !is_strong(*named))) continue;
    const bool has_faded =
        !is_late && (in_fade || !place_in(timely, named->id.device)) && is_locked(named->grid);
    read.push_back(has_faded ? &faded.emplace_back(with_present_levels(*named)) : named);
    if (is_late || has_faded) further.push_back(read.back());
  }
  const std::vector<relative_nav::SkyPosition> of_further = sky_positions(further, origin, sky);
  Sky gps = sky;
  std::erase_if(gps, [](const Satellite& satellite) { return gnss::signal_of(satellite.id).has_pilot(); });
  const bool has_both_kinds = !gps.empty() && gps.size() < sky.size();
  const std::vector<relative_nav::SkyPosition> by_gps =
      has_both_kinds ? sky_positions(read, origin, gps, SkyErrors::kLeftOut)
                     : std::vector<relative_nav::SkyPosition>();
  // A place by GPS needs its level only in the rare case that it replaces the one by all satellites.
  std::vector<relative_nav::SkyPosition> with_levels;

  for (const NamedGrid* named : read) {
    const DeviceId id = named->id.device;
    const auto device =
        std::ranges::find(devices, id, [](const integrity::Observed& each) { return each.ranged.device; });
    if (device == devices.end()) continue;
    device->is_late = named->id.epoch < origin.epoch;
    device->is_strong = is_strong(*named);
    device->signal = place_in(of_further, id);
    if (!device->signal && !device->is_late) device->signal = place_in(timely, id);
    if (!device->signal) continue;
    device->by_gps = has_both_kinds ? place_in(by_gps, id) : device->signal;
    if (gps.empty() && !holds_main_peaks(named->grid)) device->by_gps.reset();
    // A faint grid can never tell its main peaks.
    device->may_echo_aim =
        gps.empty() && (!std::isfinite(device->signal->level_m) || (device->is_strong && !device->by_gps));
    if (!has_both_kinds || !device->by_gps ||
        !integrity::may_be_on_side_peaks(*device->signal, *device->by_gps))
      continue;
    if (with_levels.empty()) with_levels = sky_positions(read, origin, gps);
    device->signal = place_in(with_levels, id);
  }
}

}  // namespace canopy::device
