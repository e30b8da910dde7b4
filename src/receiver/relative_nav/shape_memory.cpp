#include "relative_nav/shape_memory.h"

#include <utility>

namespace canopy::relative_nav {
namespace {

// After a longer walk, a remembered place is vaguer than a sky position.
constexpr double kLongestPathM = 60;
// A ride may have changed the shape, so an old one gives way to a vaguer new one in time.
constexpr double kKeptEachProof = 0.92;

double level_rad(const AngleError& angle) {
  return angle.offset_rad + kSigmas * std::sqrt(angle.variance_rad2);
}

}  // namespace

ProvenShape ShapeMemory::update(const Survey& survey, const LayoutTracker& tracker, const Mat2& to_ground,
                                const SlotSet& renewed, LocalNs instant) {
  MatchGroup matches;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Vec2 walked_m = survey.node(slot).walked_m(instant);
    std::optional<Point>& point = proven_[slot];
    if (point) {
      const Vec2 step_m = walked_m - std::exchange(point->walked_m, walked_m);
      point->ground_m += step_m;
      point->path_m += step_m.norm();
      if (renewed[slot] || !(point->path_m < kLongestPathM)) point.reset();
    }

    const Place& place = tracker.layout().places[slot];
    latest_[slot].reset();
    if (!place.placed) continue;
    const double variance_m2 = tracker.quality(slot).variance_m2 / 2;
    latest_[slot] = {to_ground * place.position_m, variance_m2, walked_m};
    if (point) {
      matches.push_back(
          {place.position_m, point->ground_m, kRangeOverbound * variance_m2 + point->present_m2(), slot});
    }
  }
  return {std::move(matches), angle_};
}

// A layout is at its vaguest while a train leaves, which is just when the last proofs come.
void ShapeMemory::keep_latest(const AngleError& angle) {
  const auto sharpness = [](const BySlot<std::optional<Point>>& points) {
    double sum = 0;
    for (const std::optional<Point>& point : points) sum += point ? 1 / (point->present_m2() + 1e-3) : 0;
    return sum;
  };
  freshness_ *= kKeptEachProof;
  if (!(sharpness(latest_) / level_rad(angle) >= freshness_ * sharpness(proven_) / level_rad(angle_))) return;
  proven_ = latest_;
  angle_ = angle;
  freshness_ = 1;
}

}  // namespace canopy::relative_nav
