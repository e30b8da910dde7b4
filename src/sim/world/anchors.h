// The venues' anchors: where they are signed to stand, where they do stand, and when they answer.
#pragma once

#include "world/population.h"

namespace canopy::world {

class Device;
class World;

struct Anchor {
  DeviceId id = 0;  // which no device has
  int site = 0;
  Vec3 signed_ecef = Vec3::Zero();
  std::vector<std::uint16_t> events{};  // that drew it, as indices in Scenario::events
};

inline bool draws_anchors(const Event& event) {
  return event.kind == EventKind::kBadAnchor || event.kind == EventKind::kDeadAnchor;
}

class Anchors {
 public:
  Anchors() = default;
  Anchors(const Scenario& scenario, const Population& population);

  std::span<const Anchor> all() const { return anchors_; }
  std::span<const Anchor> at(int site) const;
  // Null if no anchor has this id.
  const Anchor* find(DeviceId id) const;

 private:
  std::vector<Anchor> anchors_;  // by rising id and site
};

Vec3 true_ecef(const World& world, const Anchor& anchor, double time_s);
// Whether the device's request reaches the anchor, and it answers. A partition is among devices, so the
// anchors answer both sides. An isolated device reaches none.
bool can_range(const World& world, const Device& device, const Anchor& anchor, double time_s);
// Whether every venue whose anchors the device can range has no more wrong ones than its list allows for.
bool anchors_within_limits(const World& world, const Device& device, double time_s);

}  // namespace canopy::world
