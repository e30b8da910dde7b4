#include "positioning/claims.h"

#include <set>

#include "hal/grid_log.h"
#include "positioning/rides.h"

namespace canopy::device {
namespace {

using hal::Premise;
using hal::Quantity;

// The premise of the widest case in which a row holds.
Premise premise_of(const integrity::RegionTable::Row& row, const Setting& setting) {
  using integrity::Case;
  if (row.holds_in.contains(Case::kOwnMoved)) return {.own_signal = Premise::OwnSignal::kMoved};
  Premise premise{.own_signal = Premise::OwnSignal::kSound};
  if (row_of(row.basis).counts_peers)
    premise.wrong_peers = row.holds_in.contains(Case::kWrongPeers) ? setting.wrong_peers.most() : 0;
  return premise;
}

// Each row of the table has a region about the fix. Without a count of the wrong peers the pool's may not
// hold, so the remembered one stands in for it under a sound signal too.
void state_hypotheses(const Setting& setting, const Verdict& verdict, bool counts_peers,
                      hal::Claims& claims) {
  const Vec3 fix = gnss::to_ecef(verdict.fix.position);
  const auto state = [&](std::string_view kind, const integrity::ProtectionLevels& levels,
                         const Premise& premise) {
    claims.region(kind, fix, levels.horizontal.metres, levels.vertical.metres, premise);
  };
  const integrity::RegionTable& regions = verdict.bound.regions;
  const bool pool_holds = verdict.bound.is_supported && (counts_peers || setting.doubts_all_peers);
  for (const integrity::RegionTable::Row& row : regions.rows()) {
    const bool stands_in = row.basis == integrity::Basis::kRemembered && !pool_holds;
    if (const std::string_view kind = row_of(row.basis).claim; !kind.empty())
      state(kind, row.levels, stands_in ? Premise{} : premise_of(row, setting));
  }
  state("sound_bound", regions.sound(), {.own_signal = Premise::OwnSignal::kSound, .wrong_peers = 0});
  if (setting.doubts_all_peers) {
    const Region& region = setting.without_peers.front();
    claims
        .region("without_peers", setting.reference.moved(region.centre_m).ecef, region.level_m,
                region.vertical_m, {.own_signal = Premise::OwnSignal::kSound})
        .places = {{.at_s = kMiddleS}};
  }
  if (!setting.without_peers.empty())
    state("checked_pool", regions.strict(), {.own_signal = Premise::OwnSignal::kSound});
  // The check sees no error that the own signal shares with the pool, such as a storm's. The sound bounds do.
  if (setting.without_peers.size() > 1) {
    const Region& region = setting.without_peers.back();
    const auto state_confirmed = [&](const char* kind, double sound_m, double sound_vertical_m,
                                     bool no_storm) {
      claims
          .region(kind, setting.reference.moved(region.centre_m).ecef, std::max(region.level_m, sound_m),
                  std::max(region.vertical_m, sound_vertical_m),
                  {.own_signal = Premise::OwnSignal::kSound, .no_storm = no_storm})
          .places = {{.at_s = kMiddleS}};
    };
    state_confirmed("confirmed_pool", verdict.fix.sound_bound_h_m, verdict.fix.sound_bound_v_m, true);
    // The sound bounds lie about the fix, which a storm can put far from the pool's place.
    const Region sound{
        integrity::to_enu(setting.reference.ecef, fix - setting.reference.ecef) - setting.travel_m,
        verdict.fix.sound_bound_h_m, verdict.fix.sound_bound_v_m};
    const integrity::ProtectionLevels reach = sound.levels_about(region.centre_m, integrity::Threat::kPeers);
    state_confirmed("confirmed_reach", reach.horizontal.metres, reach.vertical.metres, false);
  }
  // It takes the place of the count of wrong peers, so it must hold whoever is wrong.
  if (setting.vouched) state("vouched_pool", regions.strict(), {});
  if (!setting.doubt.is_open) claims.limit("own_signal_sound", Quantity::kOwnSignalOffsetM, 0);
}

// The geometry uses the sky positions of grids that the fix does not name, so the wrong peers count among
// all.
std::vector<DeviceId> heard_peers(const FusionInput& input) {
  std::set<DeviceId> peers;
  for (const NamedGrid* grid : input.grids) peers.insert(grid->id.device);
  peers.erase(input.self);
  return {peers.begin(), peers.end()};
}

void state_wrong_peers(const FusionInput& input, const Setting& setting, hal::Claims& claims) {
  const Premise premise = input.monitor.premise_of_count();
  const std::vector<integrity::WrongPeers::Rung>& rungs = setting.wrong_peers.rungs;
  for (std::size_t i = 0; i < rungs.size(); ++i) {
    const bool is_top = i + 1 == rungs.size();
    hal::Limit& limit = claims.limit(is_top ? "wrong_peers" : "wrong_peers_rung", Quantity::kWrongPeers,
                                     static_cast<double>(rungs[i].count), premise);
    limit.peers = heard_peers(input);
    limit.risk = is_top ? 0 : rungs[i + 1].chance;
  }
}

// The lever is the step from this device to the weighted middle of the pool's sound devices, at the middle of
// the signal. The dissenting count only if all who are in the pool are wrong.
std::vector<hal::Place> lever_places(const FusionInput& input, const Setting& setting, const Sums& sums) {
  constexpr double kDissentingShare = 1e-6;
  std::vector<hal::Place> places;
  const auto add = [&](DeviceId device, double share) {
    const Vec3 offset_m =
        setting.reference.moved(relative_to(input, device)->offset_m).ecef - setting.reference.ecef;
    places.push_back({.device = device, .weight = share, .at_s = kMiddleS, .offset_m = offset_m});
  };
  for (std::size_t i = 0; i < sums.pool->grids.size(); ++i)
    add(sums.pool->grids[i]->id.device, sums.pool->joint.shares[i]);
  for (const Contribution* grid : sums.dissenting) add(grid->id.device, kDissentingShare);
  return places;
}

hal::Region& add_lever(const char* kind, const std::vector<hal::Place>& places,
                       const integrity::Allowance& allowance, double reach_m, const Premise& premise,
                       hal::Claims& claims) {
  hal::Region& lever = claims.region(kind, Vec3::Zero(), integrity::horizontal_level_m(allowance) + reach_m,
                                     integrity::vertical_level_m(allowance) + reach_m, premise);
  lever.places = places;
  lever.of_offsets = true;
  return lever;
}

void state_sound_lever(const std::vector<hal::Place>& places, const Geometry& geometry, hal::Claims& claims) {
  const auto state = [&](const char* kind, Premise::Ride ride, double reach_m) {
    add_lever(kind, places, geometry.allowance, reach_m,
              {.own_signal = Premise::OwnSignal::kSound, .ride = ride, .wrong_peers = 0}, claims);
  };
  state("sound_lever", Premise::Ride::kNone, 0);
  state("sound_ride", Premise::Ride::kSome, geometry.peers_ride_m);
}

void state_lever(const FusionInput& input, const Setting& setting, const Sums& sums, hal::Claims& claims) {
  const std::vector<hal::Place> places = lever_places(input, setting, sums);
  const auto state = [&](const char* kind, std::size_t rung, Premise::Ride ride, double reach_m) -> auto& {
    const Premise premise{
        .own_signal = setting.doubt.is_open ? Premise::OwnSignal::kAny : Premise::OwnSignal::kSound,
        .ride = ride,
        .wrong_peers = setting.wrong_peers.rungs[rung].count};
    hal::Region& lever =
        add_lever(kind, places, setting.geometries[rung].allowance, reach_m, premise, claims);
    lever.peers = heard_peers(input);
    return lever;
  };
  for (std::size_t rung = 0; rung < setting.geometries.size(); ++rung)
    state("lever", rung, Premise::Ride::kNone, 0);
  state("ride", 0, Premise::Ride::kSome, setting.geometry().peers_ride_m);
  if (const Geometry& geometry = setting.geometry(); geometry.calm_peers_ride_m < geometry.peers_ride_m)
    state("calm_lever", 0, Premise::Ride::kSome, geometry.calm_peers_ride_m).vertical_m = hal::kNoLimit;
  if (setting.sound_geometry) state_sound_lever(places, *setting.sound_geometry, claims);
}

// From the middle of the signal to the fix, this device goes as its sensors and its reference say, give or
// take the reach of a ride. The own window gives that reach for the way from its own place, and the pool's
// power and the ranges join it for the way from the pool's. Under a moved signal the bound rests on the pool
// only if the peers alone place the device.
void state_rides(const FusionInput& input, const Setting& setting, const Sums& sums, const Verdict& verdict,
                 hal::Claims& claims) {
  const auto state = [&](const char* kind, const Vec3& way_m, double reach_m,
                         const Premise& premise) -> auto& {
    const Vec3 ecef_m = setting.reference.moved(way_m).ecef - setting.reference.ecef;
    return claims.region(kind, ecef_m, reach_m, hal::kNoLimit, premise).places;
  };
  state("own_ride", setting.travel_m, setting.own_ride.reach_m + kWalkingMS * kMiddleToFixS,
        {.own_signal = Premise::OwnSignal::kSound}) = {{}, {0, -1, kMiddleS}};
  if (!sums.pool) return;
  std::vector<hal::Place> places{{}};
  Vec3 way_m = setting.travel_m;
  for (std::size_t i = 0; i < sums.pool->grids.size(); ++i) {
    const DeviceId peer = sums.pool->grids[i]->id.device;
    places.push_back({peer, -sums.pool->joint.shares[i], kMiddleS});
    way_m -= sums.pool->joint.shares[i] * relative_to(input, peer)->offset_m;
  }
  const Geometry& geometry = setting.geometry();
  const auto state_pools = [&](double reach_m, Premise::OwnSignal own_signal) {
    state("pool_ride", way_m, reach_m + integrity::horizontal_level_m(geometry.allowance),
          {.own_signal = own_signal, .ride = Premise::Ride::kSome, .wrong_peers = 0}) = places;
  };
  state_pools(ride_reach_m(setting.own_ride, pool_ride_m(*sums.pool, setting), geometry),
              Premise::OwnSignal::kSound);
  if (verdict.bound.regions.levels_by(integrity::Basis::kByPeers).is_bounded())
    state_pools(suspects_ride_m(*sums.pool, setting, 0, geometry), Premise::OwnSignal::kMoved);
  // Unlike those, this reach is checked beside wrong peers too, since they may forge their calm.
  if (const std::optional<Geometry> calm = if_calm(geometry)) {
    state("calm_ride", way_m,
          suspects_ride_m(*sums.pool, setting, 0, *calm) + integrity::horizontal_level_m(geometry.allowance),
          {.own_signal = setting.doubt.is_open ? Premise::OwnSignal::kAny : Premise::OwnSignal::kSound,
           .ride = Premise::Ride::kSome,
           .wrong_peers = setting.wrong_peers.rungs[0].count}) = places;
  }
}

// The mean velocities of the two halves of the felt time differ by no more than any two velocities in it.
void state_felt_ride(const integrity::FeltRide& felt, hal::Claims& claims) {
  if (felt.until_s == 0) return;
  const double half_s = felt.until_s / 2;
  claims.region("felt_ride", Vec3::Zero(), felt.change_m_s * half_s).places = {
      {0, 1, felt.until_s}, {0, -2, half_s}, {0, 1, 0}};
}

// The own grid places its signal, sound or not, if the venue is no harsher than the residuals have shown.
void state_venue(const Setting& setting, hal::Claims& claims) {
  const Region& own = setting.own_place;
  claims
      .region("harshness", setting.reference.moved(own.centre_m).ecef, own.level_m, own.vertical_m,
              {.ride = Premise::Ride::kNone, .ride_s = 1})
      .places = {{.at_s = kMiddleS, .of_signal = true}};
  // Each venue may have its own reflections, and those that only some peers have widen their ranges instead.
  claims.limit("wrong_satellites", Quantity::kReflectedSatellites,
               static_cast<double>(venue_limits(setting.sky).wrong_satellites),
               {.wrong_peers = claims.peers.size()});
}

std::vector<DeviceId> named_peers(const hal::Fix& fix, DeviceId self) {
  std::vector<DeviceId> peers;
  for (const hal::GridId& grid : fix.grids) {
    if (grid.device != self && grid.part == hal::kFirstPart) peers.push_back(grid.device);
  }
  return peers;
}

}  // namespace

hal::Claims claims_of(const FusionInput& input, const Setting& setting, const Sums& sums,
                      const Verdict& verdict) {
  hal::Claims claims;
  claims.peers = named_peers(verdict.fix, setting.self);
  claims.fix_instant = setting.reference.local_at(1);
  // The solution takes the time's error for a Gaussian.
  const double time_level_s = 1e-3 * std::sqrt(-2 * std::log(integrity::kLastingRisk) *
                                               integrity::time_variance_ms2(setting.priors.time_limit_s));
  if (input.lag_s > 0) {
    claims.limit("guest_time", Quantity::kTimeErrorS, input.lag_s, {.no_clock_step = true});
  } else {
    claims.limit("time", Quantity::kTimeErrorS, time_level_s, {.no_clock_step = true});
  }
  // A bound that allows for all peers being wrong rests on no count of them.
  const bool counts_peers = !setting.doubt.is_open ||
                            setting.doubt.wrong_peers < std::max<std::size_t>(heard_peers(input).size(), 1);
  state_hypotheses(setting, verdict, counts_peers, claims);
  state_venue(setting, claims);
  state_rides(input, setting, sums, verdict, claims);
  state_felt_ride(input.own_ride.felt, claims);
  // Beacons bound no fifth, and a fix without a pool needs none.
  const bool has_count = sums.pool || !input.monitor.witnesses().is_discovered;
  const bool trusts_count = counts_peers && has_count && !setting.doubts_all_peers && !setting.vouched;
  if (sums.pool && trusts_count) state_wrong_peers(input, setting, claims);
  if (sums.pool) state_lever(input, setting, sums, claims);
  input.monitor.claim(claims, trusts_count);
  return claims;
}

}  // namespace canopy::device
