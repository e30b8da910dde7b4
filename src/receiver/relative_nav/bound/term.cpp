#include "relative_nav/bound/term.h"

#include <Eigen/Eigenvalues>

#include "relative_nav/layout/consistency.h"

namespace canopy::relative_nav {

double reach_of(const Layout& layout, int slot, double path_m, double link_range_m) {
  // A forged range can make a path too short.
  const BySlot<Place>& places = layout.places;
  const double placed_m =
      places[slot].placed ? (places[slot].position_m - places[kSelf].position_m).norm() : 0;
  return std::min(std::max(path_m, placed_m), link_range_m);
}

Vec2 Problem::estimate_m() const {
  Vec2 sum_m = Vec2::Zero();
  for (int slot = 0; slot < kSlots; ++slot) {
    sum_m += lever.coefficients[slot] *
             (layout().places[slot].position_m + lever.after_s * tracker.plain_drift_m_s(slot));
  }
  return rotation.mean * sum_m;
}

std::array<SlotSet, 2> Problem::ends(const MatchGroup& matches) const {
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(extent_m2(layout(), true));
  MatchGroup seen = matches;
  std::erase_if(seen, [](const Match& match) { return match.slot == kSelf; });
  std::ranges::sort(seen, {},
                    [&](const Match& match) { return axes.eigenvectors().col(1).dot(match.source_m); });
  std::array<SlotSet, 2> sets;
  for (std::ptrdiff_t i = 0; i < std::min<std::ptrdiff_t>(faults.peers, std::ssize(seen)); ++i) {
    sets[0].set(seen.begin()[i].slot);
    sets[1].set(seen.rbegin()[i].slot);
  }
  return sets;
}

}  // namespace canopy::relative_nav
