#include "relative_nav/measurements/changes.h"

#include <algorithm>

namespace canopy::relative_nav {

std::vector<Change> find_changes(std::span<const Check> checks, int least_failures, double least_share) {
  BySlot<int> counts{};
  BySlot<int> failures{};
  const auto tally = [&](const Check& check, int sign) {
    for (const int slot : {check.from, check.to}) {
      counts[slot] += sign;
      failures[slot] += check.failed ? sign : 0;
    }
  };
  for (const Check& check : checks) tally(check, 1);

  const auto guilt = [&](int slot) {
    if (failures[slot] < least_failures || failures[slot] < least_share * counts[slot]) return 0.0;
    return failures[slot] / (counts[slot] + 2.0);
  };
  std::vector<Change> changes;
  SlotSet blamed;
  while (changes.size() < kSlots) {
    int worst = kSelf;
    for (int slot = 1; slot < kSlots; ++slot) {
      if (guilt(slot) >= guilt(worst)) worst = slot;
    }
    if (guilt(worst) == 0) break;
    Change change{worst, -kLongAgo};
    for (const Check& check : checks) {
      if ((check.from != worst && check.to != worst) || blamed[check.from] || blamed[check.to]) continue;
      if (check.failed) change.first_failed_at = std::min(change.first_failed_at, check.at);
      tally(check, -1);
    }
    blamed.set(worst);
    changes.push_back(change);
  }
  return changes;
}

}  // namespace canopy::relative_nav
