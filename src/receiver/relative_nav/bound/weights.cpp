#include "relative_nav/bound/weights.h"

#include <numeric>

#include "base/statistics.h"

namespace canopy::relative_nav {
namespace {

// Leaves out the peers with the highest scores, as many as can be wrong and as have a score above zero.
// One peer stays, since the geometry adds nothing to a fix without any.
template <typename Score>
Weights without_highest(const Weights& weights, const Faults& faults, const Score& score) {
  struct Scored {
    double score;
    int slot;
  };
  BySlot<Scored> room;
  std::size_t peers = 0;
  std::size_t positive = 0;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (!(weights.peers[slot] > 0)) continue;
    ++peers;
    room[positive] = {score(slot), slot};
    positive += room[positive].score > 0 ? 1 : 0;
  }
  if (faults.pool_is_sound || (peers == 0 && weights.strangers == 0)) return weights;
  const std::size_t count = std::min({static_cast<std::size_t>(std::max(faults.peers, 0)), positive,
                                      peers - (weights.strangers > 0 ? 0 : 1)});
  const std::span scores = std::span(room).first(positive);
  select_rank(scores, positive - count, &Scored::score);
  Weights rest = weights;
  for (const Scored& peer : scores.last(count)) rest.peers[peer.slot] = 0;
  // This device's share would grow too. To keep it as it is covers the pools that have lost fewer peers.
  const double kept = (std::reduce(rest.peers.begin(), rest.peers.end()) + rest.strangers) /
                      (faults.own_signal ? 1 : std::max(1 - weights.own(), 1e-12));
  for (double& weight : rest.peers) weight /= kept;
  rest.strangers /= kept;
  return rest;
}

// Zero for a device without a place.
BySlot<Vec2> ways_to_self_m(const Layout& layout) {
  BySlot<Vec2> ways_m;
  std::ranges::transform(layout.places, ways_m.begin(), [&](const Place& place) {
    return place.placed ? Vec2(layout.places[kSelf].position_m - place.position_m) : Vec2::Zero();
  });
  return ways_m;
}

}  // namespace

double Weights::own() const { return std::max(0.0, 1 - strangers - std::reduce(peers.begin(), peers.end())); }

double Weights::mean(const BySlot<double>& values, double stranger_value) const {
  return std::inner_product(peers.begin(), peers.end(), values.begin(), strangers * stranger_value);
}

Lever lever_of(const Weights& weights, const Layout& layout) {
  Lever lever{{}, weights.travel_s};
  for (int slot = 1; slot < kSlots; ++slot) {
    if (!layout.places[slot].placed) continue;
    lever.coefficients[slot] = -weights.peers[slot];
    lever.coefficients[kSelf] += weights.peers[slot];
  }
  return lever;
}

// The lever is longest when the wrong peers are the heavy ones on one side of the pool, or, if they are most
// of its weight, those around this device. That side is usually this device's. Where the device stands near
// the pool's middle it may be any, so four are tried, and then the direction of the longest lever so far.
Weights with_longest_lever(const Weights& weights, const Faults& faults, const Layout& layout) {
  const auto lever_m = [&](const Weights& of) { return lever_of(of, layout).in(layout); };
  const BySlot<Vec2> ways_m = ways_to_self_m(layout);
  BySlot<double> away_m{};
  std::ranges::transform(ways_m, away_m.begin(), [](const Vec2& way_m) { return way_m.norm(); });
  Weights longest = with_largest_mean(weights, faults, away_m, 0);
  const auto try_side = [&](const Vec2& side) {
    const Weights rest = with_lever_along(weights, faults, layout, side);
    if (lever_m(rest).norm() > lever_m(longest).norm()) longest = rest;
  };
  const Vec2 whole_m = lever_m(weights);
  try_side(whole_m);
  if (faults.peers <= 0) return longest;
  for (const Vec2& side : {perpendicular(whole_m), Vec2(-perpendicular(whole_m)), Vec2(-whole_m)})
    try_side(side);
  try_side(lever_m(longest));
  return longest;
}

Weights with_lever_along(const Weights& weights, const Faults& faults, const Layout& layout,
                         const Vec2& side) {
  BySlot<double> behind_m{};
  std::ranges::transform(ways_to_self_m(layout), behind_m.begin(),
                         [&](const Vec2& way_m) { return side.dot(way_m); });
  return with_largest_mean(weights, faults, behind_m, 0);
}

// Dinkelbach's method: a peer is worth leaving out if its value is under the best mean so far.
Weights with_largest_mean(const Weights& weights, const Faults& faults, const BySlot<double>& values,
                          double stranger_value) {
  Weights worst = weights;
  while (true) {
    const double mean = worst.mean(values, stranger_value);
    const double of_peers = mean / std::max(1 - worst.own(), 1e-12);
    const Weights rest = without_highest(
        weights, faults, [&](int slot) { return weights.peers[slot] * (of_peers - values[slot]); });
    if (!(rest.mean(values, stranger_value) > mean)) return worst;
    worst = rest;
  }
}

double longest_mean_m(const Weights& weights, const Faults& faults, const BySlot<Vec2>& vectors_m,
                      const BySlot<double>& radii_m, int directions) {
  // Only the vectors lose by a direction that is not quite theirs.
  const double most_loss = std::cos(kPi / directions);
  double longest_m = 0;
  for (int step = 0; step < directions; ++step) {
    const Vec2 way(std::cos(2 * kPi * step / directions), std::sin(2 * kPi * step / directions));
    BySlot<double> along_m{};
    for (int slot = 1; slot < kSlots; ++slot)
      along_m[slot] = way.dot(vectors_m[slot]) / most_loss + radii_m[slot];
    longest_m = std::max(longest_m, with_largest_mean(weights, faults, along_m, 0).mean(along_m, 0));
  }
  return longest_m;
}

}  // namespace canopy::relative_nav
