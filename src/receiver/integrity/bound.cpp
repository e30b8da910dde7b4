#include "integrity/bound.h"

#include "base/safeguard.h"
#include "integrity/beside_storm.h"

namespace canopy::integrity {
namespace {

SeparationInput question_for(const Source& source, const Margin& margin, const Evidence& evidence) {
  return {evidence.fix_m,   evidence.time_limit_s, evidence.wrong_satellites,
          margin.allowance, source.earlier,        margin.wrong.share / margin.wrong.chance};
}

// The vehicle may be a lift, so its reach counts upwards too. No accelerometer is taken to feel one. Gentle
// rides are more common than the worst abrupt one, so a calm reach needs more deviations beside it.
ProtectionLevels ride_levels(const Source& source, double Margin::*reach_m, double Margin::*calm_m,
                             const Evidence& evidence) {
  ProtectionLevels levels{{0, Threat::kRide}, {0, Threat::kRide}};
  for (const Margin& margin : source.margins) {
    SeparationInput question = question_for(source, margin, evidence);
    const std::optional<ProtectionLevels> beside =
        levels_beside_ride(source.ranges, question, margin.*reach_m);
    if (!beside) continue;
    double horizontal_m = margin.*reach_m + beside->horizontal.metres;
    if (margin.*calm_m < margin.*reach_m) {
      question.risk_factor *= kGentleRide.risk_factor();
      if (const auto gentle = levels_beside_ride(source.ranges, question, margin.*calm_m))
        horizontal_m = std::min(horizontal_m, margin.*calm_m + gentle->horizontal.metres);
    }
    levels.horizontal.cover({horizontal_m, Threat::kRide});
    levels.vertical.cover({margin.*reach_m + beside->vertical.metres, Threat::kRide});
  }
  return levels;
}

// Where the geometry's term is the larger part of a level, the hypothesis is that the ranges mislead.
void name_for_geometry(const Source& source, ProtectionLevel& horizontal) {
  if (2 * square(horizontal_level_m(source.margins.front().allowance)) > square(horizontal.metres))
    horizontal.set_by = Threat::kGeometry;
}

// The levels of a source if every grid in it is sound, though wrong peers may have misled the geometry. The
// sets of wrong peers cover the higher rungs, all but their rides.
Separation bound_whole(const Source& source, const Views& views, const Evidence& evidence) {
  Separation whole = separate(views, question_for(source, source.margins.front(), evidence));
  name_for_geometry(source, whole.levels.horizontal);
  const ProtectionLevels ride = ride_levels(source, &Margin::ride_m, &Margin::calm_ride_m, evidence);
  whole.levels.cover(ride);
  whole.if_calm.cover(ride.horizontal);
  return whole;
}

// The own grid's horizontal level beside the storm that its peers leave open, whichever `wrong` of them are
// wrong, which is 0 or 1. It needs no geometry. `if_calm` is its level under all other threats. Unbounded
// unless it is narrower than `to_beat_m`.
ProtectionLevel level_beside_peers(const Evidence& evidence, const ProtectionLevel& if_calm,
                                   std::size_t wrong, double to_beat_m) {
  // A narrower level leaves room under a good fix's 75 m, and is not worth the search.
  constexpr double kNarrowM = 60;
  constexpr ProtectionLevel kNone{kUnbounded, Threat::kIonosphere};
  to_beat_m = std::min(to_beat_m, kLinearM);
  if (!evidence.own || !evidence.pool || to_beat_m <= kNarrowM || !(if_calm.metres < to_beat_m)) return kNone;
  // Without the own grid, the peers' fit shares no noise and no echo with the own solution.
  const std::vector<Influence::Device>& devices = evidence.influence.devices;
  Eigen::VectorXd peers(devices.size());
  std::ranges::transform(devices, peers.begin(),
                         [](const Influence::Device& device) { return device.is_summed && !device.is_self; });
  if (peers.sum() <= static_cast<double>(wrong)) return kNone;

  const Source& own = *evidence.own;
  ProtectionLevel level = if_calm;
  const auto cover = [&](const Eigen::VectorXd& sound) {
    const std::optional<PooledStorm> storm = pooled_storm(evidence.pool->ranges, evidence.influence, sound,
                                                          question_for(*evidence.pool, {}, evidence));
    const SeparationInput question = question_for(own, own.margins.front(), evidence);
    level.cover({storm ? level_beside_storm(*storm, own.ranges, question, to_beat_m) : kUnbounded,
                 Threat::kIonosphere});
  };
  if (wrong == 0) cover(peers);
  for (Eigen::Index i = 0; wrong > 0 && i < peers.size() && level.metres < to_beat_m; ++i) {
    if (peers[i] != 0) cover(peers - Eigen::VectorXd::Unit(peers.size(), i));
  }
  return level.metres < to_beat_m ? level : kNone;
}

// Lets the peers limit the storm that sets the own grid's level, for the sound bound and then for the strict
// one. Each search is made only if it can narrow its bound.
void add_pooled_storms(const Evidence& evidence, const ProtectionLevel& if_calm, RegionTable& regions) {
  const auto add = [&](Basis basis, const ProtectionLevel& level) {
    regions.add(basis, {level, {kUnbounded}});
  };
  const auto level_m = [&](Case each) { return regions.levels_in(each).horizontal.metres; };
  const ProtectionLevel by_all = level_beside_peers(evidence, if_calm, 0, level_m(Case::kAllSound));
  add(Basis::kBesideAllPeers, by_all);
  if (!evidence.pool) return;
  // More may be wrong only in a crowd, where the level of a moved signal needs the geometry anyway.
  const std::size_t wrong = evidence.pool->margins.back().wrong.count;
  const double strict_m = level_m(Case::kWrongPeers);
  if (wrong > 1 || (evidence.doubt.is_open && level_m(Case::kOwnMoved) >= strict_m)) return;
  const bool is_known = wrong == 0 && (by_all.metres < kUnbounded || strict_m <= level_m(Case::kAllSound));
  add(Basis::kBesideSoundPeers, is_known ? by_all : level_beside_peers(evidence, if_calm, wrong, strict_m));
}

// A level beside wrong peers is named for them. One that a storm's hypothesis sets keeps that name, unless
// leaving them out has made it half as wide again as `all`.
ProtectionLevels named_for(Threat peers, const ProtectionLevels& levels, const ProtectionLevels& all) {
  const auto named = [&](const ProtectionLevel& level, const ProtectionLevel& with_all) {
    const bool is_storm = level.set_by == Threat::kIonosphere && level.metres < 1.5 * with_all.metres;
    return is_storm ? level : ProtectionLevel{level.metres, peers};
  };
  return {named(levels.horizontal, all.horizontal), named(levels.vertical, all.vertical)};
}

// The lower rungs mostly set the levels. One separation can then show that they hold several higher ones: it
// leaves out as many peers as the last of those, and keeps the least risk that any has.
bool holds_rungs(const Source& pool, std::span<const Margin> rungs, const Evidence& evidence,
                 Suspects suspects, const Separation& held) {
  if (rungs.size() < 2) return false;
  SeparationInput question = question_for(pool, rungs.back(), evidence);
  for (const Margin& rung : rungs)
    question.risk_factor = std::min(question.risk_factor, rung.wrong.share / rung.wrong.chance);
  suspects.peers = std::max(suspects.peers, rungs.back().wrong.count);
  return are_peers_within(pool.ranges, evidence.influence, suspects, question, held);
}

// By the pool, whichever of the suspects are wrong. They are at least as many as each rung says. `all` is
// with none wrong.
Separation bound_pool(const Evidence& evidence, const ProtectionLevels& all, Suspects suspects) {
  if (!evidence.pool || !all.is_bounded()) return {all, evidence.fix_m, all};
  const Source& pool = *evidence.pool;
  Separation worst{all};
  worst.levels.cover(ride_levels(pool, &Margin::suspects_ride_m, &Margin::calm_suspects_ride_m, evidence));
  for (const Margin& margin : pool.margins) {
    suspects.peers = std::max(suspects.peers, margin.wrong.count);
    if (!CANOPY_SAFEGUARD(allow_for_wrong_peers, suspects.peers != 0 || suspects.self)) continue;
    const bool is_first = &margin == &pool.margins.front();
    SeparationInput question = question_for(pool, margin, evidence);
    if (!is_first) question.centre_m = worst.centre_m;
    if (!is_first && holds_rungs(pool, {&margin, &pool.margins.back() + 1}, evidence, suspects, worst)) break;
    const Separation rest = separate_peers(pool.ranges, evidence.influence, suspects, question);
    worst.centre_m = rest.centre_m;
    worst.about_centre.cover(rest.about_centre);
    worst.levels.cover(named_for(is_first ? suspects.threat() : Threat::kUnluckySample, rest.levels, all));
    if (!worst.levels.is_bounded()) break;
  }
  name_for_geometry(pool, worst.levels.horizontal);
  return worst;
}

}  // namespace

Bound bound(const Evidence& evidence) {
  const ProtectionLevels none = ProtectionLevels::unbounded(Threat::kPeers);
  const Separation own =
      evidence.own ? bound_whole(*evidence.own, {evidence.own->ranges}, evidence) : Separation{none};
  const Views pooled = evidence.pool ? views_of(evidence.pool->ranges, evidence.influence.shares_in_sum(),
                                                evidence.wrong_satellites)
                                     : Views{};
  const ProtectionLevels all = evidence.pool ? bound_whole(*evidence.pool, pooled, evidence).levels : none;
  const OwnDoubt& doubt = evidence.doubt;

  const Separation by_peers = doubt.is_open ? bound_pool(evidence, all, {doubt.wrong_peers, true})
                                            : Separation{none, evidence.fix_m, none};

  // The own signal is sound. Levels that do without it, and without as many peers, hold then too. They
  // save a second separation, unless a remembered region is so much narrower that they would set the bound.
  const ProtectionLevels remembered = doubt.levels_about(evidence.fix_m);
  const bool is_implied =
      by_peers.levels.is_bounded() && by_peers.levels.horizontal.metres < 2 * remembered.horizontal.metres;
  Bound result;
  RegionTable& regions = result.regions;
  regions.add(Basis::kWholePool, all);
  regions.add(Basis::kPool, is_implied ? by_peers.levels : bound_pool(evidence, all, {}).levels);
  regions.add(Basis::kOwnGrid, own.levels);
  if (evidence.pool && evidence.sound_margin) {
    const Source trusted{evidence.pool->ranges, {*evidence.sound_margin}, evidence.pool->earlier};
    regions.add(Basis::kSoundGeometry, bound_whole(trusted, pooled, evidence).levels);
  }
  regions.add(Basis::kByPeers, by_peers.levels);
  result.is_supported = regions.levels_in(Case::kWrongPeers).is_bounded() || !all.is_bounded();

  // The own grid can bear the signal out, and yet have too few satellites for a level. Rooms, or a window
  // that ends early for the peers' sake, then lose a level that the device would have alone. The remembered
  // regions need no signal.
  const bool has_rooms =
      evidence.pool && (!pooled.further.empty() || pooled.ranges.size() < evidence.pool->ranges.size());
  const bool lacks_satellites = doubt.is_open && !result.is_supported &&
                                (has_rooms || evidence.own_ends_early) && !doubt.is_displaced &&
                                evidence.own && std::ssize(evidence.own->ranges) > kTime;
  regions.add(Basis::kRemembered, remembered,
              lacks_satellites ? Cases{Case::kWrongPeers, Case::kOwnMoved} : Cases{Case::kOwnMoved});
  add_pooled_storms(evidence, own.if_calm, regions);
  if (!doubt.is_open) return result;

  regions.open(Case::kOwnMoved);
  result.by_peers_m = by_peers.centre_m;
  result.by_peers_level_m = by_peers.about_centre.horizontal.metres;
  result.by_peers_vertical_m = by_peers.about_centre.vertical.metres;
  return result;
}

}  // namespace canopy::integrity
