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
// Two walkers part no faster, and their steps are allowed for.
constexpr double kLeastRideMS = 3;
// Riders can cross to the other side of two partners, and keep their distances from both.
constexpr int kLeastOthers = 3;
// Blocked paths often spoil the ranges to two partners.
constexpr std::size_t kLeastFailed = 3;

bool is_sharp(const SkyPlace& place) { return place.variance_m2 < square(kSharpM); }

double usual_m2(const SkyPlace& a, const SkyPlace& b) {
  return a.usual_share * a.variance_m2 + b.usual_share * b.variance_m2;
}

// At a range's time. A sender may state a false velocity, so that only ever excuses a range.
double distance_m(const SkyPlace& a, const SkyPlace& b, double dt_s) {
  const Vec2 offset_m = b.position_m - a.position_m;
  const Vec2 parting_m_s = b.velocity_m_s - a.velocity_m_s;
  if (parting_m_s.norm() < kLeastRideMS) return offset_m.norm();
  return std::min(offset_m.norm(), (offset_m + parting_m_s * dt_s).norm());
}

}  // namespace

SlotSet at_antenna_of(int slot, const SkyPlaces& sky) {
  SlotSet slots;
  const std::optional<SkyPlace>& seen = sky[slot];
  for (int other = 0; seen && other < kSlots; ++other) {
    const std::optional<SkyPlace>& near = sky[other];
    slots[other] = near && may_be_one_antenna(*seen, *near);
  }
  return slots;
}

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

bool has_left_antenna(const SkyPlaces& sky, std::span<const Check> checks) {
  const SlotSet riders = at_antenna_of(kSelf, sky);
  SlotSet partners;
  SlotSet failed;
  for (const Check& check : checks) {
    if (riders[check.from] == riders[check.to]) continue;
    const int partner = riders[check.from] ? check.to : check.from;
    partners.set(partner);
    if (check.failed) failed.set(partner);
  }
  return failed.count() >= kLeastFailed && 2 * failed.count() >= partners.count();
}

SlotSet fellow_riders(const SkyPlaces& sky, const RangeGraph& graph) {
  SlotSet partners = SlotSet().set(kSelf);
  for (const int i : graph.at(kSelf)) {
    const Range& range = graph.ranges()[i];
    if (range.dt_s >= -kRecentS) partners.set(range.other(kSelf));
  }
  return partners & at_antenna_of(kSelf, sky);
}

SlotSet disputed_sky(const SkyPlaces& sky, const RangeGraph& graph, bool seems_to_have_left) {
  SlotSet contradicted = SlotSet().set(kSelf, seems_to_have_left);
  for (const Range& range : graph.ranges()) {
    const std::optional<SkyPlace>& from = sky[range.from];
    const std::optional<SkyPlace>& to = sky[range.to];
    if (range.dt_s < -kRecentS || !from || !to || !is_sharp(*from) || !is_sharp(*to)) continue;
    const double beyond_m = distance_m(*from, *to, range.dt_s) - range.range_m;
    if (beyond_m > 0 && beyond_m < kMostPullingM &&
        square(beyond_m) >
            square(kShortSigmas) * (usual_m2(*from, *to) + range.noise_m2) + range.step_m.squaredNorm())
      contradicted.set(range.from).set(range.to);
  }
  SlotSet disputed = contradicted;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& seen = sky[slot];
    if (!contradicted[slot] || !seen || !is_sharp(*seen)) continue;
    disputed |= at_antenna_of(slot, sky);
  }
  return disputed;
}

}  // namespace canopy::relative_nav
