#include "relative_nav/layout/rest_frame.h"

#include "base/statistics.h"

namespace canopy::relative_nav {
namespace {

// Drifts that differ by less are one group's.
constexpr double kTogetherMS = 2;

// A quarter holds the frame still, and is more than can be wrong.
bool are_enough(std::ptrdiff_t count, const Layout& layout) {
  constexpr std::ptrdiff_t kLeast = 8;
  return count >= kLeast && 4 * count >= layout.count();
}

bool drifts_at(const Place& place, const Vec2& drift_m_s) {
  return place.placed && place.drifting && (place.drift_m_s - drift_m_s).norm() < kTogetherMS;
}

}  // namespace

bool has_own_rest(const Layout& layout) {
  const auto rests = [](const Place& place) { return place.placed && !place.drifting; };
  return rests(layout.places[kSelf]) && are_enough(std::ranges::count_if(layout.places, rests), layout);
}

void rest_own_group(Layout& layout) {
  const Place& own = layout.places[kSelf];
  if (!own.placed || !own.drifting) return;
  std::array<std::vector<double>, 2> drifts_m_s;
  for (const Place& place : layout.places) {
    if (!drifts_at(place, own.drift_m_s)) continue;
    for (const int axis : {0, 1}) drifts_m_s[axis].push_back(place.drift_m_s[axis]);
  }
  if (!are_enough(std::ssize(drifts_m_s[0]), layout)) return;
  const Vec2 shared_m_s(median(drifts_m_s[0]), median(drifts_m_s[1]));
  if (shared_m_s.norm() < kTogetherMS) return;
  for (Place& place : layout.places) {
    if (!place.placed) continue;
    place.drifting = !drifts_at(place, shared_m_s);
    place.drift_m_s = place.drifting ? Vec2(place.drift_m_s - shared_m_s) : Vec2::Zero();
  }
}

}  // namespace canopy::relative_nav
