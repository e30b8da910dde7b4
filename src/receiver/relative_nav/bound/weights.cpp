#include "relative_nav/bound/weights.h"

#include <numeric>

#include "base/statistics.h"

namespace canopy::relative_nav {
namespace {

// The peers that have a weight, side by side. The searches for the worst set go over them many times.
class Pool {
 public:
  // Some of those peers, with their weights scaled up so that they stand for all.
  struct Rest {
    SlotSet wrong;
    double scale = 1;
  };

  Pool(const Weights& weights, const Faults& faults) : weights_(weights) {
    for (int slot = 1; slot < kSlots; ++slot) {
      slots_[size_] = slot;
      size_ += weights.peers[slot] > 0 ? 1 : 0;
      share_ += weights.peers[slot];
    }
    share_ += weights.strangers;
    // This device's share would grow too. To keep it as it is covers the pools that have lost fewer peers.
    rest_share_ = faults.own_signal ? 1 : std::clamp(share_, 1e-12, 1.0);
    // One peer stays, since the geometry adds nothing to a fix without any.
    const int others = size_ - (weights.strangers > 0 ? 0 : 1);
    most_wrong_ = faults.pool_is_sound ? 0 : std::max(std::min(faults.peers, others), 0);
    can_change_ = !faults.pool_is_sound && others >= 0;
  }

  std::span<const int> slots() const { return std::span(slots_).first(size_); }

  // The rest with the largest mean of `value_of` each slot, and that mean. By Dinkelbach's method, a peer is
  // worth leaving out if its value is under the best mean so far.
  template <typename ValueOf>
  std::pair<Rest, double> with_largest_mean(const ValueOf& value_of, double stranger_value) const {
    BySlot<double> values;
    double sum = weights_.strangers * stranger_value;
    for (const int slot : slots()) sum += weights_.peers[slot] * (values[slot] = value_of(slot));
    std::pair<Rest, double> worst{{}, sum};
    for (double share = std::clamp(share_, 1e-12, 1.0); can_change_; share = rest_share_) {
      const auto [rest, mean] = without_lowest(values, worst.second / share, stranger_value);
      if (!(mean > worst.second)) break;
      worst = {rest, mean};
    }
    return worst;
  }

  Weights weights_of(const Rest& rest) const {
    Weights weights = weights_;
    for (const int slot : slots()) weights.peers[slot] *= rest.wrong[slot] ? 0 : rest.scale;
    weights.strangers *= rest.scale;
    return weights;
  }

  Vec2 mean_m(const Rest& rest, const BySlot<Vec2>& vectors_m) const {
    Vec2 sum_m = Vec2::Zero();
    for (const int slot : slots()) sum_m += (rest.wrong[slot] ? 0 : weights_.peers[slot]) * vectors_m[slot];
    return rest.scale * sum_m;
  }

 private:
  // Leaves out the peers that keep the mean furthest under `level`, as many as can be wrong.
  std::pair<Rest, double> without_lowest(const BySlot<double>& values, double level,
                                         double stranger_value) const {
    struct Scored {
      double score;
      int slot;
    };
    BySlot<Scored> room;
    std::size_t positive = 0;
    for (const int slot : slots()) {
      room[positive] = {weights_.peers[slot] * (level - values[slot]), slot};
      positive += room[positive].score > 0 ? 1 : 0;
    }
    const std::size_t count = std::min<std::size_t>(most_wrong_, positive);
    const std::span scores = std::span(room).first(positive);
    select_rank(scores, positive - count, &Scored::score);
    Rest rest;
    for (const Scored& peer : scores.last(count)) rest.wrong[peer.slot] = true;
    // The wrong may have nearly all the weight, so the rest's sums are not taken by subtraction.
    double kept = weights_.strangers;
    double sum = weights_.strangers * stranger_value;
    for (const int slot : slots()) {
      const double weight = rest.wrong[slot] ? 0 : weights_.peers[slot];
      kept += weight;
      sum += weight * values[slot];
    }
    rest.scale = rest_share_ / kept;
    return {rest, rest.scale * sum};
  }

  const Weights& weights_;
  BySlot<int> slots_;
  int size_ = 0;
  int most_wrong_ = 0;
  bool can_change_ = false;
  double share_ = 0;       // of all peers and strangers
  double rest_share_ = 0;  // of those that are left
};

// Zero for a device without a place.
BySlot<Vec2> ways_to_self_m(const Layout& layout, double after_s) {
  const auto at_m = [&](const Place& place) { return Vec2(place.position_m + after_s * place.drift_m_s); };
  BySlot<Vec2> ways_m;
  std::ranges::transform(layout.places, ways_m.begin(), [&](const Place& place) {
    return place.placed ? Vec2(at_m(layout.places[kSelf]) - at_m(place)) : Vec2::Zero();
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
  const Pool pool(weights, faults);
  const BySlot<Vec2> ways_m = ways_to_self_m(layout, weights.travel_s);
  const BySlot<Vec2> present_ways_m = ways_to_self_m(layout, 0);
  Pool::Rest longest = pool.with_largest_mean([&](int slot) { return present_ways_m[slot].norm(); }, 0).first;
  Vec2 longest_m = pool.mean_m(longest, ways_m);
  const auto try_side = [&](const Vec2& side) {
    const Pool::Rest rest =
        pool.with_largest_mean([&](int slot) { return side.dot(present_ways_m[slot]); }, 0).first;
    if (const Vec2 lever_m = pool.mean_m(rest, ways_m); lever_m.norm() > longest_m.norm()) {
      longest = rest;
      longest_m = lever_m;
    }
  };
  const Vec2 whole_m = pool.mean_m({}, ways_m);
  try_side(whole_m);
  if (faults.peers > 0) {
    for (const Vec2& side : {perpendicular(whole_m), Vec2(-perpendicular(whole_m)), Vec2(-whole_m)})
      try_side(side);
    try_side(Vec2(longest_m));
  }
  return pool.weights_of(longest);
}

Weights with_lever_along(const Weights& weights, const Faults& faults, const Layout& layout,
                         const Vec2& side) {
  const Pool pool(weights, faults);
  const BySlot<Vec2> ways_m = ways_to_self_m(layout, 0);
  return pool.weights_of(pool.with_largest_mean([&](int slot) { return side.dot(ways_m[slot]); }, 0).first);
}

Weights with_largest_mean(const Weights& weights, const Faults& faults, const BySlot<double>& values,
                          double stranger_value) {
  const Pool pool(weights, faults);
  return pool.weights_of(
      pool.with_largest_mean([&](int slot) { return values[slot]; }, stranger_value).first);
}

double longest_mean_m(const Weights& weights, const Faults& faults, const BySlot<Vec2>& vectors_m,
                      const BySlot<double>& radii_m, int directions) {
  const Pool pool(weights, faults);
  // Only the vectors lose by a direction that is not quite theirs.
  const double most_loss = std::cos(kPi / directions);
  double longest_m = 0;
  for (int step = 0; step < directions; ++step) {
    const Vec2 way =
        Vec2(std::cos(2 * kPi * step / directions), std::sin(2 * kPi * step / directions)) / most_loss;
    const auto along_m = [&](int slot) { return way.dot(vectors_m[slot]) + radii_m[slot]; };
    longest_m = std::max(longest_m, pool.with_largest_mean(along_m, 0).second);
  }
  return longest_m;
}

}  // namespace canopy::relative_nav
