#include "positioning/geometries.h"

#include <Eigen/LU>

#include "positioning/rides.h"

namespace canopy::device {
namespace {

Surroundings surroundings_of(const FusionInput& input, const Sum& pool) {
  Surroundings peers{.range_m = 0};
  for (std::size_t i = 0; i < pool.grids.size(); ++i) {
    const DeviceId id = pool.grids[i]->id.device;
    const auto peer = input.neighbourhood.relative(id);
    if (id == input.self || !peer) continue;
    peers.lever_m += pool.joint.shares[i] * peer->offset_m.head<2>();
    peers.range_m +=
        pool.joint.shares[i] *
        (peer->layout_m ? peer->layout_m->norm() : peer->offset_m.norm() + 2 * peer->offset_sigma_m);
  }
  return peers;
}

// The layout remembers east and north as they were at earlier references. Near a pole they turn as the
// reference moves, which swings this device about the middle of its peers.
double polar_swing_m(const Reference& reference, const Vec2& lever_m) {
  // Every reference lies within the assistance's limit of the truth, and a turn moves a unit vector by 2 at
  // most.
  return lever_m.norm() * std::min(2.0, integrity::kEnvelope.assistance_m / reference.ecef.head<2>().norm());
}

bool is_covariance(const Mat2& m2) {
  return m2.trace() >= 0 && m2.determinant() >= -1e-6 * square(m2.trace());
}

// A fix that rests on the assistance counts no wrong peers, but still states its sound bounds. Those are owed
// only while every peer that it names is sound. Any other neighbour may have misled the layout, and so may a
// fifth that were wrong until just now.
std::size_t most_wrong_if_sound(const FusionInput& input, const Sum& pool) {
  const std::size_t neighbours = input.monitor.witnesses().neighbours;
  const std::size_t named = std::ranges::count_if(
      pool.grids, [&](const Contribution* grid) { return grid->id.device != input.self; });
  return std::max(neighbours - std::min(named, neighbours), integrity::fifth_of(neighbours));
}

// Peers state their reach only while they have guests, and no receiver's bound may depend on that.
std::optional<double> lent_reach_m(const FusionInput& input, const Contribution& peer) {
  if (input.lag_s == 0) return std::nullopt;
  const auto named = std::ranges::find(input.grids, peer.id, &NamedGrid::id);
  return hosts_reach_m((*named)->grid, peer.alignment);
}

std::vector<relative_nav::Share> shares_of(const FusionInput& input, const Sum& sum,
                                           Contributions dissenting) {
  // They are no part of the fix, but its bound rests on them if all who are could be wrong.
  constexpr double kDissentingShare = 1e-6;
  std::vector<relative_nav::Share> shares;
  shares.reserve(sum.grids.size());
  for (std::size_t i = 0; i < sum.grids.size(); ++i)
    shares.push_back({sum.grids[i]->id.device, sum.joint.shares[i], lent_reach_m(input, *sum.grids[i])});
  for (const Contribution* grid : dissenting) shares.push_back({grid->id.device, kDissentingShare});
  return shares;
}

// What may be wrong with the geometry, for each rung of the ladder of wrong peers.
std::vector<relative_nav::Faults> ladder_of(const FusionInput& input, const Setting& setting,
                                            const Sum& sum) {
  const OwnReach& own = setting.own_ride;
  double ride_m_s = integrity::most_change_m_s(setting.velocity_m_s);
  // The fix goes on at the pool's word on this device's velocity, which a repeater cannot keep at rest.
  double own_ride_m_s =
      std::max(ride_m_s, integrity::most_change_m_s(setting.velocity_m_s + sum.solution.velocity_m_s));
  for (const NamedGrid* named : input.grids) {
    const double change_m_s = integrity::most_change_m_s(named->grid.reference.velocity_m_s);
    // A sender may state any velocity.
    ride_m_s = std::clamp(change_m_s, ride_m_s, std::max(ride_m_s, 2 * integrity::kEnvelope.ride_m_s));
    if (named->id.device == input.self) own_ride_m_s = std::max(own_ride_m_s, change_m_s);
  }
  double unwatched_s = std::max(own.from_s - kMiddleS, 0.0);
  for (const Contribution* grid : sum.grids) unwatched_s = std::max(unwatched_s, grid->from_s - kMiddleS);
  std::vector<relative_nav::Faults> ladder;
  ladder.reserve(setting.wrong_peers.rungs.size());
  for (const integrity::WrongPeers::Rung& rung : setting.wrong_peers.rungs) {
    // Peers that are left out of the pool have still helped to turn the layout.
    const std::size_t wrong = input.trusts_no_signal ? std::min(input.monitor.witnesses().wrong_peers.most(),
                                                                most_wrong_if_sound(input, sum))
                                                     : rung.count;
    ladder.push_back({static_cast<int>(wrong + input.monitor.repeater().strays),
                      input.monitor.witnesses().is_crowd, !input.monitor.trusts_own_signal(), ride_m_s,
                      own.is_dated ? own.reach_m : own.within_m,
                      own.is_dated ? std::nullopt : std::optional(own.from_s - kMiddleS), input.last_parted_m,
                      own.felt_m, unwatched_s, integrity::must_bound_a_ride(rung.share / rung.chance), false,
                      own.from_s, own_ride_m_s});
  }
  return ladder;
}

Geometry geometry_of(const relative_nav::GeometryError& error, const FusionInput& input,
                     const Setting& setting) {
  const double swing_m = polar_swing_m(setting.reference, setting.peers.lever_m);
  // A guest's own ranges and steps are older by its clock than they are, and it has moved on since.
  const double lag_m =
      input.lag_s * (input.neighbourhood.own_motion().velocity_m_s.norm() + 2 * integrity::kWalkingMS);
  const bool is_known = is_covariance(error.overbound_m2) && is_covariance(error.expected_m2);
  const double bias_m = is_known ? error.ambiguity_m + swing_m + lag_m : integrity::kUnbounded;
  return {error.expected_m2,
          {error.overbound_m2, bias_m, square(error.vertical_sigma_m), error.vertical_bias_m},
          error.ride_m,
          error.peers_ride_m,
          error.expected_up_m2,
          error.repeated_ride_m,
          error.calm_ride_m,
          error.calm_peers_ride_m};
}

// The strict geometry doubts the own signal, and as many peers as the census allows. Where that makes it
// wide, the sound bounds get a geometry of their own. A signal that is displaced has misled the layout, and
// the sound bounds must not trust that.
bool gains_by_sound_geometry(const FusionInput& input, const Setting& setting) {
  constexpr double kSmallM = 25;
  const Geometry& strict = setting.geometry();
  return !setting.doubt.is_displaced && !input.effort.is_out_of_time() &&
         std::max(integrity::horizontal_level_m(strict.allowance), strict.peers_ride_m) > kSmallM;
}

}  // namespace

relative_nav::GeometryLesson add_geometries(const FusionInput& input, const Sums& sums, Setting& setting) {
  setting.peers = surroundings_of(input, *sums.pool);
  const std::vector<relative_nav::Share> shares = shares_of(input, *sums.pool, sums.dissenting);
  const std::vector<relative_nav::Faults> ladder = ladder_of(input, setting, *sums.pool);
  const relative_nav::GeometryErrors errors =
      input.neighbourhood.geometry_errors(shares, ladder, input.effort);
  setting.geometries.clear();
  for (const relative_nav::GeometryError& error : errors.rungs)
    setting.geometries.push_back(geometry_of(error, input, setting));
  if (gains_by_sound_geometry(input, setting)) {
    setting.sound_geometry =
        geometry_of(input.neighbourhood.sound_geometry_error(shares, ladder, input.effort), input, setting);
  }
  return errors.lesson;
}

}  // namespace canopy::device
