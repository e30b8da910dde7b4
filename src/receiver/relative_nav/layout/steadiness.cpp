#include "relative_nav/layout/steadiness.h"

#include <numbers>

namespace canopy::relative_nav {
namespace {

// Tilt and bias err by 0.7 m/s^2 on each axis. The difference of two sensors passes 6.3 of its deviations
// with a chance of 2.4e-9.
constexpr double kSensorSigmas = 6.3;
constexpr double kPairErrorMS2 = kSensorSigmas * 0.7 * std::numbers::sqrt2;
constexpr double kLeastScale = 1 - kSensorSigmas * 0.01;

}  // namespace

void Steadiness::update(const Survey& survey, const LayoutTracker& tracker, const Rotation& rotation,
                        const SlotSet& renewed, LocalNs instant) {
  const BySlot<Place>& places = tracker.layout().places;
  if (!survey.node(kSelf).calm) return epochs_.clear();
  std::erase_if(epochs_, [&](const Epoch& epoch) {
    return epoch.instant >= instant || epoch.instant < instant - Calm::kLongestNs;
  });
  Epoch& present = epochs_.emplace_front();
  present.instant = instant;
  for (const Range& range : tracker.graph().ranges())
    present.newest_s = std::max(present.newest_s, range.dt_s);
  const Vec2 own_walked_m = survey.node(kSelf).walked_m(instant);
  for (int slot = 0; slot < kSlots; ++slot) {
    const Node& node = survey.node(slot);
    const auto since_s = [&](LocalNs at) { return seconds(at - node.time_base_ns() - instant); };
    calms_[slot].reset();
    if (node.calm) calms_[slot] = {since_s(node.calm->from), since_s(node.calm->until), node.calm->felt_m_s2};
    if (renewed[slot]) {
      for (Epoch& epoch : epochs_) epoch.peers[slot] = {};
    }
    if (!places[slot].placed || !places[kSelf].placed) continue;
    present.peers[slot].is_placed = true;
    present.peers[slot].carried_m = rotation.best * (places[slot].position_m - places[kSelf].position_m) -
                                    node.walked_m(instant) + own_walked_m;
    drifts_m_s_[slot] = places[slot].drift_m_s.norm() + places[kSelf].drift_m_s.norm();
  }
}

void Steadiness::note(const BySlot<float>& parted_m) {
  if (epochs_.empty()) return;
  for (int slot = 0; slot < kSlots; ++slot) epochs_.front().peers[slot].parted_m = parted_m[slot];
}

// The way between two epochs is at most what the layout has shown of it, and what it can have missed at each
// end. A speed at a later time differs from the mean of that way by what the accelerometers allow since the
// way's middle.
std::optional<SpeedLimit> Steadiness::limit(int slot, double parted_m, double until_s) const {
  const std::optional<Span>& own = calms_[kSelf];
  const std::optional<Span>& peer = calms_[slot];
  if (epochs_.empty() || !own || !peer || !epochs_.front().peers[slot].is_placed) return std::nullopt;
  const double change_m_s2 = (kPairErrorMS2 + own->felt_m_s2 + peer->felt_m_s2) / kLeastScale;
  const auto time_s = [&](const Epoch& epoch) { return seconds(epoch.instant - epochs_.front().instant); };
  double least_m_s = INFINITY;
  for (auto end = epochs_.begin(); end != epochs_.end(); ++end) {
    const Sighting& last = end->peers[slot];
    const double end_s = time_s(*end);
    if (!last.is_placed || end_s > std::min(own->until_s, peer->until_s)) continue;
    const double missed_m = end == epochs_.begin() ? parted_m : last.parted_m;
    for (auto start = end + 1; start != epochs_.end(); ++start) {
      const Sighting& first = start->peers[slot];
      const double start_s = time_s(*start);
      if (start_s < std::max(own->from_s, peer->from_s)) break;
      const double baseline_s = end_s - start_s - start->newest_s;
      if (!first.is_placed || start_s > SpeedLimit::kFromS || baseline_s <= 0) continue;
      const double way_m = (last.carried_m - first.carried_m).norm() + first.parted_m + missed_m;
      least_m_s = std::min(least_m_s, way_m / baseline_s + change_m_s2 * (until_s - (start_s + end_s) / 2));
    }
  }
  if (!std::isfinite(least_m_s)) return std::nullopt;
  return SpeedLimit{least_m_s + 2 * Calm::kSlackMS / kLeastScale + drifts_m_s_[slot], own->until_s,
                    peer->until_s};
}

}  // namespace canopy::relative_nav
