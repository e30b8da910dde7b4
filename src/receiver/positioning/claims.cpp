#include "positioning/claims.h"

namespace canopy::device {
namespace {

using hal::Premise;
using hal::Quantity;

// Each hypothesis that is open has a region about the fix.
void state_hypotheses(const Setting& setting, const Verdict& verdict, hal::Claims& claims) {
  const Vec3 fix = gnss::to_ecef(verdict.fix.position);
  const auto state = [&](const char* kind, const integrity::ProtectionLevels& levels,
                         const Premise& premise) {
    claims.region(kind, fix, levels.horizontal.metres, levels.vertical.metres, premise);
  };
  const integrity::Bound::Parts& parts = verdict.bound.parts;
  state("own_grid", parts.own_grid, {.own_signal = Premise::OwnSignal::kSound});
  claims.region("sound_bound", fix, verdict.fix.sound_bound_h_m, verdict.fix.sound_bound_v_m,
                {.own_signal = Premise::OwnSignal::kSound, .wrong_peers = 0});
  state("pool", parts.pool,
        {.own_signal = Premise::OwnSignal::kSound, .wrong_peers = setting.wrong_peers.most()});
  state("by_peers", parts.by_peers, {.own_signal = Premise::OwnSignal::kMoved});
  state("remembered_place", parts.remembered, {.own_signal = Premise::OwnSignal::kMoved});
  if (!setting.doubt.is_open) claims.limit("own_signal_sound", Quantity::kOwnSignalOffsetM, 0);
}

void state_wrong_peers(const Setting& setting, hal::Claims& claims) {
  const std::vector<integrity::WrongPeers::Rung>& rungs = setting.wrong_peers.rungs;
  claims.limit("wrong_peers", Quantity::kWrongPeers, static_cast<double>(rungs.back().count));
  for (std::size_t i = 0; i + 1 < rungs.size(); ++i) {
    claims.limit("wrong_peers_rung", Quantity::kWrongPeers, static_cast<double>(rungs[i].count)).risk =
        rungs[i + 1].chance;
  }
}

// The lever is the step from the pool's weighted middle to this device, both at the middle of the signal.
void state_lever(const FusionInput& input, const Setting& setting, const Sum& pool, hal::Claims& claims) {
  std::vector<hal::Place> places{{.at_s = kMiddleS}};
  Vec3 step_m = Vec3::Zero();
  for (std::size_t i = 0; i < pool.grids.size(); ++i) {
    const DeviceId peer = pool.grids[i]->id.device;
    places.push_back({peer, -pool.joint.shares[i], kMiddleS});
    step_m -= pool.joint.shares[i] * relative_to(input, peer)->offset_m;
  }
  const auto state = [&](const char* kind, Premise::Ride ride, double reach_m) {
    const integrity::Allowance& allowance = setting.geometry().allowance;
    const Premise premise{
        .own_signal = setting.doubt.is_open ? Premise::OwnSignal::kAny : Premise::OwnSignal::kSound,
        .ride = ride,
        .wrong_peers = setting.wrong_peers.rungs.front().count};
    claims
        .region(kind, setting.reference.moved(step_m).ecef - setting.reference.ecef,
                integrity::horizontal_level_m(allowance) + reach_m, integrity::vertical_level_m(allowance),
                premise)
        .places = places;
  };
  state("lever", Premise::Ride::kNone, 0);
  state("ride", Premise::Ride::kSome, setting.geometry().peers_ride_m);
}

// The own grid places its signal, sound or not, if the venue is no harsher than the residuals have shown.
void state_venue(const Setting& setting, hal::Claims& claims) {
  const Region& own = setting.own_place;
  claims
      .region("harshness", setting.reference.moved(own.centre_m).ecef, own.level_m, own.vertical_m,
              {.ride = Premise::Ride::kNone, .ride_s = 1})
      .places = {{.at_s = kMiddleS, .of_signal = true}};
  claims.limit("wrong_satellites", Quantity::kReflectedSatellites,
               static_cast<double>(venue_limits(setting.sky).wrong_satellites),
               {.wrong_peers = setting.wrong_peers.most()});
}

}  // namespace

hal::Claims claims_of(const FusionInput& input, const Setting& setting, const Sums& sums,
                      const Verdict& verdict) {
  hal::Claims claims;
  for (const hal::GridId& grid : verdict.fix.grids) {
    if (grid.device != setting.self) claims.peers.push_back(grid.device);
  }
  claims.fix_instant = setting.reference.local_at(1);
  // The solution takes the time's error for a Gaussian.
  const double time_level_s = 1e-3 * std::sqrt(-2 * std::log(integrity::kLastingRisk) *
                                               integrity::time_variance_ms2(setting.priors.time_limit_s));
  claims.limit("time", Quantity::kTimeErrorS, time_level_s, {.no_clock_step = true});
  state_hypotheses(setting, verdict, claims);
  state_venue(setting, claims);
  if (sums.pool) {
    state_wrong_peers(setting, claims);
    state_lever(input, setting, *sums.pool, claims);
  }
  input.monitor.claim(claims);
  return claims;
}

}  // namespace canopy::device
