#include "relative_nav/bound/sky_lever.h"

#include "relative_nav/layout/paths.h"

namespace canopy::relative_nav {
namespace {

// A slice shows a peak up to about half a chip, this far, from where it is aimed. A position with a wider
// level may only repeat that aim, so it cannot carry a bound by itself.
constexpr double kMostLevelM = 146;
// Under late echoes, a device that is aimed 200 m off takes some epochs to pull in, and its slices seem to
// fit all the way. Its position moves meanwhile, so one that has kept its place for this long is past that.
constexpr int kLeastSteadyEpochs = 8;
constexpr int kDirections = 8;

// A crowd's misfit to the layout says nothing here, so each position has the error that its grid states.
double overbound_m2(const SkyPlace& place) { return kSkyOverbound * place.relief * place.variance_m2; }

// A device whose sky position holds a peer within some distance.
struct Witness {
  int slot;
  double reach_m;
};

// For a peer without a sharp position of its own. It is this device, unless a sound partner is nearer.
Witness nearest_witness(const Problem& problem, int slot, double own_reach_m) {
  Witness nearest{kSelf, own_reach_m};
  for (const int i : problem.graph().at(slot)) {
    const Range& range = problem.graph().ranges()[i];
    const int partner = range.other(slot);
    if (!problem.sound_sky[partner]) continue;
    // A forged range can be too short.
    const double reach_m =
        std::max(most_distance_m(range, problem.layout()), problem.layout().offset_m(range).norm());
    if (reach_m < nearest.reach_m) nearest = {partner, reach_m};
  }
  return nearest;
}

}  // namespace

bool is_sharp(const std::optional<SkyPlace>& place) {
  return place && place->steady_epochs >= kLeastSteadyEpochs &&
         Term{0, overbound_m2(*place)}.level_m() < kMostLevelM;
}

std::optional<Term> error_by_sky(const Problem& problem, const Weights& weights,
                                 const BySlot<double>& reaches_m) {
  const SkyPlaces& sky = problem.tracker.sky();
  const BySlot<Place>& places = problem.layout().places;
  if (problem.faults.own_signal || !is_sharp(sky[kSelf])) return std::nullopt;
  const SkyPlace own = sky[kSelf].value_or(SkyPlace{});

  BySlot<Vec2> apart_m;  // of each peer's offset from the one that the sky gives
  apart_m.fill(Vec2::Zero());
  BySlot<double> unseen_m{};
  BySlot<double> weighted_m2{};
  BySlot<double> lent{};  // the weight of the peers that each one's position stands in for
  double venue_m = own.venue_m;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (!places[slot].placed || weights.peers[slot] <= 0) continue;
    const Vec2 offset_m = problem.rotation.mean * (places[slot].position_m - places[kSelf].position_m);
    const Witness witness =
        is_sharp(sky[slot]) ? Witness{slot, 0} : nearest_witness(problem, slot, reaches_m[slot]);
    const SkyPlace seen = sky[witness.slot].value_or(own);
    apart_m[slot] = offset_m - (seen.position_m - own.position_m);
    unseen_m[slot] = witness.reach_m;
    if (witness.slot == kSelf) continue;
    venue_m = std::max(venue_m, seen.venue_m);
    if (witness.slot == slot) {
      weighted_m2[slot] = weights.peers[slot] * overbound_m2(seen);
    } else {
      lent[witness.slot] += weights.peers[slot];
    }
  }

  Term term{longest_mean_m(weights, problem.faults, apart_m, unseen_m, kDirections), 0};
  term.offset_m += weights.travel_s * problem.tracker.plain_drift_m_s(kSelf).norm();

  const Weights noisiest = with_largest_mean(weights, problem.faults, weighted_m2, 0);
  for (int slot = 1; slot < kSlots; ++slot) {
    if (weighted_m2[slot] > 0)
      term.variance_m2 += square(noisiest.peers[slot] + lent[slot]) * weighted_m2[slot] / weights.peers[slot];
  }
  term.variance_m2 += square(1 - weights.own()) * (overbound_m2(own) + square(venue_m));
  return term;
}

}  // namespace canopy::relative_nav
