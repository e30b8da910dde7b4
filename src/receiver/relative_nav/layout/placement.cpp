#include "relative_nav/layout/placement.h"

#include <Eigen/Eigenvalues>
#include <algorithm>

#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {
namespace {

// A device with ranges to fewer others than this may well have another place that fits.
constexpr int kLeastTies = 5;
// Two circles meet twice, and this many starts around one of them reach both points.
constexpr int kStarts = 5;
// The least slack of a descent from a guess.
constexpr double kSlackM = 10;
// With this many neighbours, spread kSigmas deviations off their line, a mirror image cannot fit.
constexpr int kSafeDegree = 8;
// Noise alone spreads a line of neighbours by up to this many deviations of their places.
constexpr double kLineSigmas = 2.5;

// The peers at the other ends of a device's ranges.
struct Surroundings {
  Vec2 middle_m = Vec2::Zero();  // from the device
  Mat2 scatter_m2 = Mat2::Zero();
  double variance_m2 = 0;  // of a range
};

Surroundings surroundings_of(int slot, const RangeGraph& graph, const Layout& layout) {
  Surroundings around;
  const auto count =
      std::ranges::count_if(graph.at(slot), [&](int i) { return layout.holds(graph.ranges()[i]); });
  const double share = 1.0 / static_cast<double>(std::max<std::ptrdiff_t>(count, 1));
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.holds(range)) continue;
    const Vec2 offset_m = layout.places[range.other(slot)].position_m - layout.places[slot].position_m;
    around.middle_m += share * offset_m;
    around.scatter_m2 += share * offset_m * offset_m.transpose();
    around.variance_m2 += share * (range.noise_m2 + layout.spread_m2);
  }
  around.scatter_m2 -= around.middle_m * around.middle_m.transpose();
  return around;
}

Vec2 median_of_peers_m(int slot, const RangeGraph& graph, const Layout& layout) {
  MatchGroup peers;
  for (const int i : graph.at(slot)) {
    const Place& peer = layout.places[graph.ranges()[i].other(slot)];
    if (peer.placed) peers.push_back({Vec2::Zero(), peer.position_m, 0});
  }
  return median_shift_m(peers, Mat2::Zero());
}

// The mean variance of the places of a device's neighbours along one direction, with all their ranges.
double neighbours_variance_m2(int slot, const RangeGraph& graph, const BySlot<FaultTest>& tests,
                              const Vec2& direction) {
  double sum_m2 = 0;
  for (const int i : graph.at(slot))
    sum_m2 += direction.dot(tests[graph.ranges()[i].other(slot)].covariance_m2 * direction);
  return sum_m2 / static_cast<double>(graph.at(slot).size());
}

Minima move_to_best(const PlaceSearch& search, Move move, Place& place) {
  const PlaceSearch::Choice choice = search.choose(move);
  place = choice.place;
  return choice.others;
}

}  // namespace

Minima locate(int slot, const RangeGraph& graph, Layout& layout, const std::optional<SkyPlace>& sky,
              Move move) {
  const Range* nearest = nullptr;
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.places[range.other(slot)].placed) continue;
    if (nearest == nullptr || range.range_m < nearest->range_m) nearest = &range;
  }
  if (nearest == nullptr) return {};

  PlaceSearch search(slot, graph, layout, sky);
  Place& place = layout.places[slot];
  if (place.placed) search.add(place);
  const Vec2 centre_m = layout.places[nearest->other(slot)].position_m;
  const double radius_m = nearest->flat_m();
  for (int start = 0; start < kStarts; ++start) {
    const double angle = 2 * kPi * start / kStarts + slot;
    search.descend(
        {.placed = true, .position_m = centre_m + radius_m * Vec2(std::cos(angle), std::sin(angle))},
        kSlackM + radius_m / 2);
  }
  // A start with the bias that most ranges have there.
  const auto biased_at = [&](const Vec2& position_m) {
    place = {.placed = true, .biased = true, .position_m = position_m};
    place.bias_m = std::max(0.0, median_residual_m(slot, graph, layout));
    return place;
  };
  // It may be among its peers, with ranges that are all too long, or above or below them.
  const Vec2 among_m = median_of_peers_m(slot, graph, layout);
  if (graph.degree(slot) > kPeersPerWrong) search.descend(biased_at(among_m), kSlackM);
  if (slot == kSelf) search.descend_raised(among_m);
  if (sky) {
    const double sigma_m = std::sqrt(sky->variance_m2);
    search.descend({.placed = true, .position_m = sky->position_m}, sigma_m);
    // Its ranges may be too long for where the sky puts it.
    if (const Place start = biased_at(sky->position_m); start.bias_m > 2 * sigma_m)
      search.descend(start, sigma_m);
  }
  return move_to_best(search, move, place);
}

Minima try_flip(int slot, const RangeGraph& graph, const BySlot<FaultTest>& tests, Layout& layout,
                const std::optional<SkyPlace>& sky, Move move) {
  const Vec2 here_m = layout.places[slot].position_m;
  const auto [mean_m, scatter_m2, variance_m2] = surroundings_of(slot, graph, layout);
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(scatter_m2);
  if (graph.degree(slot) >= kSafeDegree && axes.eigenvalues()[0] > square(kSigmas) * variance_m2) return {};

  const Vec2 across = axes.eigenvectors().col(0);
  Place image = layout.places[slot];
  image.position_m += 2 * across.dot(mean_m) * across;
  image.drift_m_s -= 2 * across.dot(image.drift_m_s) * across;
  PlaceSearch search(slot, graph, layout, sky);
  search.add(layout.places[slot]);
  search.descend(image, 0);
  Minima minima = move_to_best(search, move, layout.places[slot]);
  // Neighbours that lie in a line, within their noise, bend it to suit whichever side a device is put on.
  if (axes.eigenvalues()[0] < square(kLineSigmas) * neighbours_variance_m2(slot, graph, tests, across)) {
    const double apart_m = (image.position_m - here_m).norm();
    minima.by_ranges.include(apart_m, 0);
    minima.with_sky.include(apart_m, sky ? (sky->chi2(image.position_m) - sky->chi2(here_m)) / 4 : 0);
  }
  return minima;
}

void place_newcomers(const RangeGraph& graph, Layout& layout, bool choosy) {
  const auto ties = [&](int slot) {
    SlotSet others;
    for (const int i : graph.at(slot)) {
      const int other = graph.ranges()[i].other(slot);
      others[other] = layout.places[other].placed;
    }
    return static_cast<int>(others.count());
  };
  SlotSet refused;
  for (int round = 0; round < kSlots; ++round) {
    int best = kSelf;
    int most_ties = 0;
    for (int slot = 0; slot < kSlots; ++slot) {
      if (!graph.connected()[slot] || layout.places[slot].placed || refused[slot]) continue;
      if (const int count = ties(slot); count > most_ties) std::tie(best, most_ties) = std::pair(slot, count);
    }
    if (most_ties < (choosy ? kLeastTies : 1)) return;
    const Ambiguity others =
        locate(best, graph, layout, layout.guides != nullptr ? (*layout.guides)[best] : std::nullopt)
            .with_sky;
    // One that has two places to choose from would lead others astray, and waits for more ranges.
    refused[best] = choosy && others.distance_m + others.variance_m2 > 0 && most_ties < 2 * kLeastTies;
    if (refused[best]) layout.places[best] = {};
  }
}

}  // namespace canopy::relative_nav
