#include "positioning/sightings.h"

#include <deque>

#include "base/statistics.h"
#include "fusion/position.h"
#include "fusion/sky_position.h"
#include "integrity/older_ride.h"
#include "positioning/monitor.h"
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
  if (found->error && found->is_confirmed && !found->error->has_lost_signal) {
    place.level_m = relative_nav::kSigmas * found->error->overbound_m;
    place.freedom = found->freedom;
  }
  return place;
}

// Where one peer's place and the ranges to it put this device. It is unbounded if they do not reach the peer.
struct Disc {
  DeviceId peer = 0;
  integrity::Region region;
  bool is_joined = false;  // by this second's ranges

  double outside_m() const { return region.centre_m.head<2>().norm() - region.level_m; }
};

std::vector<Disc> discs_by_peers(DeviceId self, std::span<const NamedGrid* const> grids,
                                 const Reference& origin, const relative_nav::Neighbourhood& neighbourhood,
                                 bool (*has_place)(const Grid&)) {
  // A locked peer usually looks this near to its signal.
  constexpr double kSteeredM = 50;
  // Short ranging joins few peers in each second. One that moves as this device does has seldom made a longer
  // ride since its last ranges.
  constexpr double kUnseenRideM = 200;
  constexpr double kAlikeMS = 4;
  std::vector<const NamedGrid*> peers;
  std::vector<DeviceId> ids{self};
  for (const NamedGrid* named : grids) {
    if (named->id.device == self || !has_place(named->grid)) continue;
    peers.push_back(named);
    ids.push_back(named->id.device);
  }
  // A layout holds a train that has left for some seconds, at its old distance.
  const std::vector<int> parties = neighbourhood.parties(ids);
  std::vector<Disc> discs;
  for (std::size_t i = 0; i < peers.size(); ++i) {
    const Reference& place = peers[i]->grid.reference;
    Disc& disc = discs.emplace_back(Disc{ids[i + 1], {origin.offset_to(place), integrity::kUnbounded}});
    const std::optional<relative_nav::Relative> peer = neighbourhood.relative(disc.peer);
    if (!peer || !peer->layout_m) continue;
    disc.is_joined = parties[i + 1] == parties.front();
    if (disc.is_joined || (place.velocity_m_s - origin.velocity_m_s).norm() < kAlikeMS)
      disc.region.level_m = peer->layout_m->norm() + kSteeredM + (disc.is_joined ? 0 : kUnseenRideM);
  }
  return discs;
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
  std::vector<RegionByPeer> held;
  for (const Disc& disc : discs_by_peers(self, grids, origin, neighbourhood, is_locked)) {
    if (std::isfinite(disc.region.level_m)) held.push_back({disc.peer, disc.region});
  }
  return held;
}

std::optional<integrity::Region> place_among(DeviceId self, std::span<const NamedGrid* const> grids,
                                             const Reference& origin,
                                             const relative_nav::Neighbourhood& neighbourhood,
                                             std::size_t wrong) {
  constexpr std::size_t kLeastPeers = 3;
  // A faint peer shows no lock of its own, but its pool's fix has told it where to look.
  std::vector<Disc> discs = discs_by_peers(self, grids, origin, neighbourhood, [](const Grid& grid) {
    return grid.lock_state == LockState::kConfirmed || is_locked(grid);
  });
  // Faint peers may have no place, and spoofed ones always do.
  const std::size_t needed = std::max({kLeastPeers, grids.size() / 2 + 1, wrong + 1});
  if (discs.size() < needed) return std::nullopt;
  const bool is_any_joined = std::ranges::any_of(discs, &Disc::is_joined);
  std::vector<Disc> ranged;
  std::ranges::copy_if(discs, std::back_inserter(ranged), [&](const Disc& disc) {
    return is_any_joined ? disc.is_joined : std::isfinite(disc.region.level_m);
  });
  if (ranged.empty()) return std::nullopt;
  // Where ranges reach only a few peers, the signals give the rest of the way from one of those to the
  // others. If that one is spoofed, its way is long and their discs are wide.
  const std::size_t middle = (ranged.size() - 1) / 2;
  select_rank(std::span(ranged), middle, &Disc::outside_m);
  const integrity::Region& near = ranged[middle].region;
  for (Disc& disc : discs) {
    disc.region.level_m =
        std::min(disc.region.level_m, near.level_m + (disc.region.centre_m - near.centre_m).norm());
  }
  const std::size_t rank = discs.size() - needed;
  select_rank(std::span(discs), rank, &Disc::outside_m);
  return discs[rank].region;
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
    device->is_short = named->grid.to_s - named->grid.from_s() < kMiddleS;
    device->is_fresh_find = named->grid.lock_state != LockState::kConfirmed;
    device->signal = place_in(of_further, id);
    if (!device->signal && !device->is_late) device->signal = place_in(timely, id);
    if (!device->signal) continue;
    device->by_gps = has_both_kinds ? place_in(by_gps, id) : device->signal;
    if (gps.empty() && !holds_main_peaks(named->grid)) device->by_gps.reset();
    // A faint grid can never tell its main peaks.
    device->may_echo_aim =
        gps.empty() && (!std::isfinite(device->signal->level_m) || (device->is_strong && !device->by_gps));
    // Noise alone can give a place that seems sharp. Vaguer ones are cleared only if they pass a test
    // together.
    device->may_echo_aim |= device->signal->sigma_m < integrity::kEnvelope.repeater_baseline_m / 2 &&
                            !std::isfinite(device->signal->level_m) && !Monitor::is_witness(named->grid);
    if (!has_both_kinds || !device->by_gps ||
        !integrity::may_be_on_side_peaks(*device->signal, *device->by_gps))
      continue;
    if (with_levels.empty()) with_levels = sky_positions(read, origin, gps);
    device->signal = place_in(with_levels, id);
  }
}

}  // namespace canopy::device
