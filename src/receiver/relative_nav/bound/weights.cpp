#include "relative_nav/bound/weights.h"

#include <numeric>

namespace canopy::relative_nav {
namespace {

// Leaves out the peers with the highest scores, as many as can be wrong and as have a score above zero.
// One peer stays, since the geometry adds nothing to a fix without any.
template <typename Score>
Weights without_highest(const Weights& weights, const Faults& faults, const Score& score) {
  std::vector<std::pair<double, int>> scores;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (weights.peers[slot] > 0) scores.emplace_back(score(slot), slot);
  }
  if (scores.empty() && weights.strangers == 0) return weights;
  const std::ptrdiff_t most = std::ssize(scores) - (weights.strangers > 0 ? 0 : 1);
  const auto end = scores.begin() + std::clamp<std::ptrdiff_t>(faults.peers, 0, most);
  std::ranges::nth_element(scores, end, std::greater());
  Weights rest = weights;
  for (const auto& [value, slot] : std::span(scores.begin(), end)) {
    if (value > 0) rest.peers[slot] = 0;
  }
  // This device's share would grow too. To keep it as it is covers the pools that have lost fewer peers.
  const double kept = (std::reduce(rest.peers.begin(), rest.peers.end()) + rest.strangers) /
                      (faults.own_signal ? 1 : std::max(1 - weights.own(), 1e-12));
  for (double& weight : rest.peers) weight /= kept;
  rest.strangers /= kept;
  return rest;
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

// The lever is longest when the wrong peers are the heavy ones on this device's side of the pool, or, if they
// are most of its weight, those around this device.
Weights with_longest_lever(const Weights& weights, const Faults& faults, const Layout& layout) {
  const auto lever_m = [&](const Weights& of) { return lever_of(of, layout).in(layout); };
  const Vec2 side = lever_m(weights).normalized();
  BySlot<double> behind_m{};
  BySlot<double> away_m{};
  for (int slot = 1; slot < kSlots; ++slot) {
    if (!layout.places[slot].placed) continue;
    const Vec2 way_m = layout.places[kSelf].position_m - layout.places[slot].position_m;
    behind_m[slot] = side.dot(way_m);
    away_m[slot] = way_m.norm();
  }
  const Weights far_side = with_largest_mean(weights, faults, behind_m, 0);
  const Weights far_off = with_largest_mean(weights, faults, away_m, 0);
  return lever_m(far_side).norm() > lever_m(far_off).norm() ? far_side : far_off;
}

// Dinkelbach's method: a peer is worth leaving out if its value is under the best mean so far.
Weights with_largest_mean(const Weights& weights, const Faults& faults, const BySlot<double>& values,
                          double stranger_value) {
  Weights worst = weights;
  while (true) {
    const double mean = worst.mean(values, stranger_value);
    const Weights rest = without_highest(weights, faults, [&](int slot) {
      return weights.peers[slot] * (mean / std::max(1 - worst.own(), 1e-12) - values[slot]);
    });
    if (!(rest.mean(values, stranger_value) > mean)) return worst;
    worst = rest;
  }
}

}  // namespace canopy::relative_nav
