#include "relative_nav/layout/sky_disputes.h"

namespace canopy::relative_nav {
namespace {

// Noise takes one pair in 30,000 this far apart along its range.
constexpr double kShortSigmas = 4;
// Noise takes one pair in 90 under one antenna further apart than this.
constexpr double kApartSigmas = 3;
// A mean sky position takes about this long to follow a move.
constexpr double kRecentS = 3;
// A position that is further off than this hardly pulls at the layout, so it need not cost its partners their
// own.
constexpr double kMostPullingM = 100;
// A vaguer position confirms no place and guides weakly. Any other may be of its antenna, so to dispute it
// would leave the whole layout without guides.
constexpr double kSharpM = 15;
// Riders can swing about one partner unseen.
constexpr int kLeastOthers = 2;

bool is_sharp(const SkyPlace& place) { return place.variance_m2 < square(kSharpM); }

double usual_m2(const SkyPlace& a, const SkyPlace& b) {
  return a.usual_share * a.variance_m2 + b.usual_share * b.variance_m2;
}

}  // namespace

bool may_be_one_antenna(const SkyPlace& a, const SkyPlace& b) {
  return (a.position_m - b.position_m).squaredNorm() <= square(kApartSigmas) * usual_m2(a, b);
}

bool reaches_beyond_antenna(const SkyPlaces& sky, const RangeGraph& graph, double age_s) {
  const std::optional<SkyPlace>& own = sky[kSelf];
  const auto peers = static_cast<int>(graph.connected().count()) - 1;
  if (!own) return true;
  const int most_riders = 1 + peers / kPeersPerWrong;
  SlotSet reached = SlotSet().set(kSelf);
  BySlot<int> riders{kSelf};
  int count = 1;
  for (int head = 0; head < count; ++head) {
    for (const int i : graph.at(riders[head])) {
      const Range& range = graph.ranges()[i];
      const int other = range.other(riders[head]);
      if (range.dt_s < -age_s || reached[other]) continue;
      reached.set(other);
      if (const std::optional<SkyPlace>& seen = sky[other]; !seen || may_be_one_antenna(*own, *seen))
        riders[count++] = other;
    }
  }
  return static_cast<int>(reached.count()) - std::min(count, most_riders) >=
         std::min(kLeastOthers, peers + 1 - most_riders);
}

SlotSet disputed_sky(const SkyPlaces& sky, const RangeGraph& graph, bool has_lost_partners) {
  SlotSet contradicted = SlotSet().set(kSelf, has_lost_partners);
  for (const Range& range : graph.ranges()) {
    const std::optional<SkyPlace>& from = sky[range.from];
    const std::optional<SkyPlace>& to = sky[range.to];
    if (range.dt_s < -kRecentS || !from || !to || !is_sharp(*from) || !is_sharp(*to)) continue;
    const double beyond_m = (to->position_m - from->position_m).norm() - range.range_m;
    if (beyond_m > 0 && beyond_m < kMostPullingM &&
        square(beyond_m) >
            square(kShortSigmas) * (usual_m2(*from, *to) + range.noise_m2) + range.step_m.squaredNorm())
      contradicted.set(range.from).set(range.to);
  }
  SlotSet disputed = contradicted;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& seen = sky[slot];
    if (!contradicted[slot] || !seen || !is_sharp(*seen)) continue;
    for (int other = 0; other < kSlots; ++other) {
      if (const std::optional<SkyPlace>& near = sky[other]; near && may_be_one_antenna(*seen, *near))
        disputed.set(other);
    }
  }
  return disputed;
}

}  // namespace canopy::relative_nav
