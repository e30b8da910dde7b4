#include "relative_nav/bound/sky_lever.h"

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

bool is_sharp(const std::optional<SkyPlace>& place) {
  return place && place->steady_epochs >= kLeastSteadyEpochs &&
         Term{0, overbound_m2(*place)}.level_m() < kMostLevelM;
}

}  // namespace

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
  double venue_m = own.venue_m;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (!places[slot].placed || weights.peers[slot] <= 0) continue;
    const Vec2 offset_m = problem.rotation.mean * (places[slot].position_m - places[kSelf].position_m);
    if (const std::optional<SkyPlace>& seen = sky[slot]; seen && is_sharp(seen)) {
      apart_m[slot] = offset_m - (seen->position_m - own.position_m);
      weighted_m2[slot] = weights.peers[slot] * overbound_m2(*seen);
      venue_m = std::max(venue_m, seen->venue_m);
    } else {
      apart_m[slot] = offset_m;
      unseen_m[slot] = reaches_m[slot];
    }
  }

  Term term{longest_mean_m(weights, problem.faults, apart_m, unseen_m, kDirections), 0};
  term.offset_m += weights.travel_s * problem.tracker.plain_drift_m_s(kSelf).norm();

  const Weights noisiest = with_largest_mean(weights, problem.faults, weighted_m2, 0);
  for (int slot = 1; slot < kSlots; ++slot) {
    if (weighted_m2[slot] > 0)
      term.variance_m2 += square(noisiest.peers[slot]) * weighted_m2[slot] / weights.peers[slot];
  }
  term.variance_m2 += square(1 - weights.own()) * (overbound_m2(own) + square(venue_m));
  return term;
}

}  // namespace canopy::relative_nav
