#include "integrity/bound.h"

#include "base/safeguard.h"

namespace canopy::integrity {
namespace {

SeparationInput question_for(const Source& source, const Margin& margin, const Evidence& evidence) {
  return {evidence.fix_m,   evidence.time_limit_s, evidence.wrong_satellites,
          margin.allowance, source.earlier,        margin.wrong.share / margin.wrong.chance};
}

// The vehicle may be a lift, so its reach counts upwards too.
ProtectionLevels ride_levels(const Source& source, double Margin::*reach_m, const Evidence& evidence) {
  ProtectionLevels levels{{0, Threat::kRide}, {0, Threat::kRide}};
  for (const Margin& margin : source.margins) {
    if (const auto beside = levels_beside_ride(source.ranges, question_for(source, margin, evidence))) {
      levels.horizontal.cover({margin.*reach_m + beside->horizontal.metres, Threat::kRide});
      levels.vertical.cover({margin.*reach_m + beside->vertical.metres, Threat::kRide});
    }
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
ProtectionLevels bound_whole(const Source& source, const Views& views, const Evidence& evidence) {
  ProtectionLevels levels = separate(views, question_for(source, source.margins.front(), evidence)).levels;
  name_for_geometry(source, levels.horizontal);
  levels.cover(ride_levels(source, &Margin::ride_m, evidence));
  return levels;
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

// By the pool, whichever of the suspects are wrong. They are at least as many as each rung says. `all` is
// with none wrong.
Separation bound_pool(const Evidence& evidence, const ProtectionLevels& all, Suspects suspects) {
  if (!evidence.pool || !all.is_bounded()) return {all, evidence.fix_m, all};
  const Source& pool = *evidence.pool;
  Separation worst{all};
  worst.levels.cover(ride_levels(pool, &Margin::suspects_ride_m, evidence));
  for (const Margin& margin : pool.margins) {
    suspects.peers = std::max(suspects.peers, margin.wrong.count);
    if (!CANOPY_SAFEGUARD(allow_for_wrong_peers, suspects.peers != 0 || suspects.self)) continue;
    const bool is_first = &margin == &pool.margins.front();
    SeparationInput question = question_for(pool, margin, evidence);
    if (!is_first) question.centre_m = worst.centre_m;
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
  const ProtectionLevels alone =
      evidence.own ? bound_whole(*evidence.own, {evidence.own->ranges}, evidence) : none;
  const Views pooled = evidence.pool ? views_of(evidence.pool->ranges, evidence.influence.shares_in_sum(),
                                                evidence.wrong_satellites)
                                     : Views{};
  const ProtectionLevels all = evidence.pool ? bound_whole(*evidence.pool, pooled, evidence) : none;
  const OwnDoubt& doubt = evidence.doubt;

  const Separation by_peers = doubt.is_open ? bound_pool(evidence, all, {doubt.wrong_peers, true})
                                            : Separation{none, evidence.fix_m, none};

  // The own signal is sound. Levels that do without it, and without as many peers, hold then too. They
  // save a second separation, unless a remembered region is so much narrower that they would set the bound.
  const ProtectionLevels remembered = doubt.levels_about(evidence.fix_m);
  const bool is_implied =
      by_peers.levels.is_bounded() && by_peers.levels.horizontal.metres < 2 * remembered.horizontal.metres;
  Bound result{is_implied ? by_peers.levels : bound_pool(evidence, all, {}).levels};
  result.parts = {alone, result.levels, by_peers.levels, remembered};
  result.if_sound = all;
  result.if_sound.narrow(alone);
  if (evidence.pool && evidence.sound_margin)
    result.if_sound.narrow(bound_whole(
        {evidence.pool->ranges, {*evidence.sound_margin}, evidence.pool->earlier}, pooled, evidence));
  result.levels.narrow(alone);
  result.is_supported = result.levels.is_bounded() || !all.is_bounded();
  if (!doubt.is_open) return result;

  // Rooms can leave too few satellites for a level, though the own grid bears the signal out. The remembered
  // regions need no signal.
  const bool has_rooms =
      evidence.pool && (!pooled.further.empty() || pooled.ranges.size() < evidence.pool->ranges.size());
  const bool lacks_satellites = !result.is_supported && has_rooms && !doubt.is_displaced && evidence.own &&
                                std::ssize(evidence.own->ranges) > kTime;
  if (lacks_satellites) result.levels = remembered;

  // It is a repeater's.
  ProtectionLevels displaced = by_peers.levels;
  displaced.narrow(result.parts.remembered);
  result.levels.cover(displaced);
  result.by_peers_m = by_peers.centre_m;
  result.by_peers_level_m = by_peers.about_centre.horizontal.metres;
  result.by_peers_vertical_m = by_peers.about_centre.vertical.metres;
  return result;
}

}  // namespace canopy::integrity
