#include "relative_nav/layout/hidden_ride.h"

#include <utility>

#include "base/work.h"
#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/layout/sky_disputes.h"
#include "relative_nav/layout/solver.h"

namespace canopy::relative_nav {
namespace {

// A shorter ride is within the lever's own level. A longer one keeps no partner, and that shows.
constexpr double kShortestM = 25;
constexpr int kLengths = 5;
constexpr int kDirections = 20;
// Allows for the steps between the rides that are tried, and for a layout that has bent to suit the old
// place.
constexpr double kToleranceM = 8;
// The layout may have dragged a partner along that lies three deviations from its sky position.
constexpr double kDraggedChi2 = 3 * 3;
// A ride is not worth remembering if the fit takes this device most of the way back, or rules it out twice
// over.
constexpr double kLeastMoveM = 15;
constexpr double kMostLoss = 2 * kRangeOverbound * kDecisiveLoss;
// The layout does not take a better fit, since lasting excesses give one to sound crowds too.
constexpr int kBetterEpochs = 5;

// From a device at the antenna to one of its partners, by their newest range.
struct Leg {
  int from;
  int to;
  Vec2 offset_m;
  Vec2 sky_offset_m;  // to the partner's sky position, since the layout may have dragged it along
  double length_m;

  // From 1 if it fits a ride exactly, to -1 if it does not fit at all.
  double evidence(const Vec2& way_m) const {
    const double misfit_m2 = std::min(square((offset_m - way_m).norm() - length_m),
                                      square((sky_offset_m - way_m).norm() - length_m));
    return 1 - std::min(misfit_m2 / square(kToleranceM), 2.0);
  }
};

std::vector<Leg> legs_from(const SlotSet& starts, const RangeGraph& graph, const Layout& layout,
                           const SkyPlaces& sky, double age_s) {
  std::vector<Leg> legs;
  for (int from = 0; from < kSlots; ++from) {
    if (!starts[from]) continue;
    BySlot<const Range*> newest{};
    for (const int i : graph.at(from)) {
      const Range& range = graph.ranges()[i];
      const Range*& kept = newest[range.other(from)];
      if (layout.holds(range) && range.dt_s > (kept != nullptr ? kept->dt_s : -age_s)) kept = &range;
    }
    for (int to = 0; to < kSlots; ++to) {
      if (newest[to] == nullptr) continue;
      const Vec2 offset_m = (newest[to]->from == from ? 1 : -1) * layout.offset_m(*newest[to]);
      const std::optional<SkyPlace>& seen = sky[to];
      const Vec2 dragged_m =
          seen && !starts[to] ? Vec2(layout.places[to].position_m - seen->position_m) : Vec2::Zero();
      legs.push_back(
          {from, to, offset_m, offset_m - dragged_m, std::min(offset_m.norm(), newest[to]->flat_m())});
    }
  }
  return legs;
}

// Grows the riders from this device, each time by the partner that adds most evidence, and keeps the best.
std::pair<double, SlotSet> best_riders(std::span<const Leg> legs, const SlotSet& may_ride, const Vec2& way_m,
                                       std::size_t most_riders) {
  std::vector<double> evidence(legs.size());
  std::ranges::transform(legs, evidence.begin(), [&](const Leg& leg) { return leg.evidence(way_m); });
  std::pair<double, SlotSet> best{-INFINITY, {}};
  SlotSet riders = SlotSet().set(kSelf);
  while (true) {
    double sum = 0;
    BySlot<double> gains{};
    SlotSet partners;
    for (std::size_t i = 0; i < legs.size(); ++i) {
      if (riders[legs[i].to]) continue;
      if (riders[legs[i].from]) {
        sum += evidence[i];
        gains[legs[i].to] -= evidence[i];
        partners.set(legs[i].to);
      } else {
        gains[legs[i].from] += evidence[i];
      }
    }
    if (sum > best.first) best = {sum, riders};
    partners &= may_ride;
    if (partners.none() || riders.count() == most_riders) return best;
    int next = kSelf;
    for (int slot = 1; slot < kSlots; ++slot) {
      if (partners[slot] && (next == kSelf || gains[slot] > gains[next])) next = slot;
    }
    riders.set(next);
  }
}

// The ride that the newer ranges roughly fit best, if they fit any.
std::optional<HiddenRide> likeliest_ride(const HiddenRides::Inputs& inputs) {
  const auto& [graph, layout, sky, guides, age_s] = inputs;
  const SlotSet may_ride = at_antenna_of(kSelf, sky);
  const std::vector<Leg> legs = legs_from(may_ride, graph, layout, sky, age_s);
  if (legs.empty()) return std::nullopt;
  work::count_us(3, legs.size());
  const double longest_m = 2 * std::ranges::max(legs, {}, &Leg::length_m).length_m;
  const std::size_t most_riders = 1 + layout.count() / kPeersPerWrong;
  std::optional<HiddenRide> likeliest;
  double most = 0;
  for (int length = 0; length < kLengths && longest_m > kShortestM; ++length) {
    const double length_m = std::lerp(kShortestM, longest_m, (length + 0.5) / kLengths);
    for (int direction = 0; direction < kDirections; ++direction) {
      const double angle = 2 * kPi * (direction + length / 2.0) / kDirections;
      const Vec2 way_m = length_m * Vec2(std::cos(angle), std::sin(angle));
      if (const auto [evidence, riders] = best_riders(legs, may_ride, way_m, most_riders); evidence > most) {
        likeliest = {riders, way_m};
        most = evidence;
      }
    }
  }
  return likeliest;
}

// Fits the layout with the ride and without, both without the riders' older ranges and sky positions.
Alternative layout_after(const HiddenRide& ride, const HiddenRides::Inputs& inputs) {
  std::vector<Range> ranges;
  std::ranges::copy_if(inputs.graph.ranges(), std::back_inserter(ranges), [&](const Range& range) {
    return range.dt_s > -inputs.age_s || !range.touches(ride.riders);
  });
  const RangeGraph graph(std::move(ranges));
  const SkyPlaces sky = without(ride.riders, inputs.sky);
  const SkyPlaces guides = without(ride.riders, inputs.guides);
  Layout stayed = inputs.layout;
  stayed.guides = &guides;
  Layout moved = stayed;
  for (int slot = 0; slot < kSlots; ++slot) {
    Vec2& position_m = moved.places[slot].position_m;
    if (ride.riders[slot]) position_m += ride.way_m;
    if (const std::optional<SkyPlace>& seen = sky[slot]; seen && seen->chi2(position_m) > kDraggedChi2)
      position_m = seen->position_m;
  }
  anneal(graph, moved);
  settle(graph, moved, 2 * kWarmSteps);
  superpose(inputs.layout, moved);
  settle(graph, stayed, kWarmSteps);
  Alternative alternative = Alternative::of(moved, stayed, graph.ranges(), sky);
  alternative.moves_m = moves_between(inputs.layout, moved);
  return alternative;
}

}  // namespace

void HiddenRides::update(const Inputs& inputs) {
  const std::array rides{likeliest_ride(inputs), remembered_};
  remembered_.reset();
  alternatives_.clear();
  if (better_ && better_epochs_-- == 0) better_.reset();
  if (better_) alternatives_.push_back(*better_);
  double most_weight = 0;
  for (const std::optional<HiddenRide>& ride : rides) {
    if (!ride) continue;
    const Alternative alternative = layout_after(*ride, inputs);
    const Vec2& move_m = alternative.moves_m[kSelf];
    const double loss = alternative.loss();
    if (move_m.norm() < kLeastMoveM || loss > kMostLoss) continue;
    alternatives_.push_back(alternative);
    if (loss < -kClearLoss) std::tie(better_, better_epochs_) = std::pair(alternative, kBetterEpochs);
    // About as it weighs in a bound.
    const double weight = move_m.squaredNorm() / std::max(loss, kDecisiveLoss);
    if (weight > most_weight) remembered_ = {ride->riders, move_m};
    most_weight = std::max(most_weight, weight);
  }
}

}  // namespace canopy::relative_nav
