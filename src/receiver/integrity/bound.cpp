#include "integrity/bound.h"

#include "gnss/signal.h"

namespace canopy::integrity {
namespace {

SeparationInput question_for(const Source& source, const Evidence& evidence) {
  return {evidence.fix_m, evidence.time_limit_s, evidence.wrong_satellites, source.allowance, source.earlier};
}

// By the pool, whichever of the suspects are wrong. `all` is with none wrong.
Separation bound_pool(const Evidence& evidence, const ProtectionLevels& all, Suspects suspects) {
  if (!evidence.pool || !all.is_bounded()) return {all};
  SeparationInput question = question_for(*evidence.pool, evidence);
  Separation separation{all};
  if (suspects.peers > 0 || suspects.self) {
    separation = separate_peers(evidence.pool->ranges, evidence.influence, suspects, question);
    separation.levels.cover(all);
  }
  if (evidence.wrong_peers.unlucky > suspects.peers && separation.levels.is_bounded()) {
    suspects.peers = evidence.wrong_peers.unlucky;
    question.allowance = evidence.unlucky_allowance;
    question.beside = Threat::kUnluckySample;
    separation.levels.cover(separate_peers(evidence.pool->ranges, evidence.influence, suspects, question)
                                .levels.named(Threat::kUnluckySample));
  }
  // Where the geometry's term is the larger part of a level, the hypothesis is that the ranges mislead.
  ProtectionLevel& horizontal = separation.levels.horizontal;
  if (2 * square(horizontal_level_m(evidence.pool->allowance)) > square(horizontal.metres))
    horizontal.set_by = Threat::kGeometry;
  return separation;
}

// The own grid's levels, moved by as much as its signal can be off: what is remembered, or a step too small
// to have been seen.
ProtectionLevels bound_displaced(const ProtectionLevels& alone, const OwnDoubt& doubt) {
  // A place that is known to be a chip or more off is of no use, whatever its bound.
  if (doubt.offset_m > gnss::kChipM) return ProtectionLevels::unbounded(Threat::kOwnSignal);
  const auto widened = [&](const ProtectionLevel& level) {
    const double unseen_m = level.metres + alone.horizontal.metres / 2;
    const double remembered_m = doubt.offset_m + std::hypot(level.metres, doubt.offset_level_m);
    return ProtectionLevel{std::max(unseen_m, std::min(remembered_m, level.metres + doubt.ranged_m)),
                           Threat::kOwnSignal};
  };
  return {widened(alone.horizontal), widened(alone.vertical)};
}

}  // namespace

ProtectionLevels bound_alone(const Source& source, const Evidence& evidence) {
  Separation separation = separate(source.ranges, question_for(source, evidence));
  separation.levels.horizontal.cover({source.ride_m + separation.beside_ride_m, Threat::kRide});
  return separation.levels;
}

Bound bound(const Evidence& evidence) {
  const ProtectionLevels none = ProtectionLevels::unbounded(Threat::kPeers);
  const ProtectionLevels alone = evidence.own ? bound_alone(*evidence.own, evidence) : none;
  const ProtectionLevels all = evidence.pool ? bound_alone(*evidence.pool, evidence) : none;
  const OwnDoubt& doubt = evidence.doubt;

  const Separation by_peers = doubt.is_open
                                  ? bound_pool(evidence, all,
                                               {std::max(evidence.wrong_peers.likely, doubt.wrong_peers),
                                                true, doubt.spare_witnesses})
                                  : Separation{none};

  // The own signal is sound. Levels that do without it, and without as many peers, hold then too.
  const bool is_implied = by_peers.levels.is_bounded() &&
                          doubt.spare_witnesses >= static_cast<double>(evidence.wrong_peers.unlucky);
  Bound result{is_implied ? by_peers.levels
                          : bound_pool(evidence, all, {evidence.wrong_peers.likely}).levels};
  result.levels.narrow(alone);
  result.is_supported = result.levels.is_bounded() || !all.is_bounded();
  if (!doubt.is_open) return result;

  // It is a repeater's.
  ProtectionLevels displaced = by_peers.levels;
  displaced.narrow(bound_displaced(alone, doubt));
  result.levels.cover(displaced);
  const double level_m = by_peers.levels.horizontal.metres;
  result.by_peers_m = by_peers.centre_m;
  result.by_peers_level_m =
      std::max(level_m - (by_peers.centre_m - evidence.fix_m).head<2>().norm(), level_m / 2);
  return result;
}

}  // namespace canopy::integrity
