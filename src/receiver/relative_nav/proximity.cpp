#include "relative_nav/proximity.h"

namespace canopy::relative_nav {
namespace {

// The distance between two walkers changes by about this much in an epoch.
constexpr double kWalkM = 1;
// A device ranges with each of 200 neighbours about this often.
constexpr int kMostAgeEpochs = 30;

}  // namespace

void Proximity::update(const Survey& survey, const LayoutTracker& tracker) {
  for (auto& [id, interval] : intervals_) {
    interval = {std::max(0.0, interval.least_m - kWalkM), interval.most_m + kWalkM, interval.age_epochs + 1};
  }
  erase_if(intervals_, [](const auto& entry) { return entry.second.age_epochs > kMostAgeEpochs; });

  const BySlot<Place>& places = tracker.layout().places;
  const auto placed_m = [&](int slot) { return (places[slot].position_m - places[kSelf].position_m).norm(); };
  const auto narrow = [&](DeviceId id, int from, double range_m) {
    if (from != kSelf && !places[from].placed) return;
    const Interval seen{std::abs(range_m - placed_m(from)), std::abs(range_m) + placed_m(from)};
    Interval& known = intervals_.try_emplace(id, seen).first->second;
    // Where the two intervals do not meet, the newer one counts.
    known = {std::clamp(known.least_m, seen.least_m, seen.most_m),
             std::clamp(known.most_m, seen.least_m, seen.most_m)};
  };
  for (const StrangerRange& range : survey.stranger_ranges())
    narrow(range.stranger, range.from, range.range_m);
  for (int slot = 1; slot < kSlots; ++slot) {
    if (places[slot].placed) narrow(survey.node(slot).id, kSelf, placed_m(slot));
  }
  for (const int i : tracker.graph().at(kSelf)) {
    const Range& range = tracker.graph().ranges()[i];
    const int slot = range.other(kSelf);
    if (!places[slot].placed) narrow(survey.node(slot).id, kSelf, range.range_m);
  }
}

std::optional<double> Proximity::distance_m(DeviceId neighbour) const {
  const auto found = intervals_.find(neighbour);
  if (found == intervals_.end()) return std::nullopt;
  return (found->second.least_m + found->second.most_m) / 2;
}

}  // namespace canopy::relative_nav
