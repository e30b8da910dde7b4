#include "world/anchors.h"

#include <map>

#include "world/world.h"

namespace canopy::world {
namespace {

constexpr DeviceId kFirstId = 2 * kMaxDevicesOverRun + 1;
constexpr double kAboveFloorM = 2.5;

// Over a floor they follow a sunflower's spiral, which gives each the same area for any number of them.
Vec3 place_of(const Venue& venue, int index) {
  constexpr double kGoldenAngleRad = 2 * kPi / square(std::numbers::phi);
  const bool is_on_rim = venue.anchor_layout == AnchorLayout::kRim;
  const double radius_m = venue.radius_m * (is_on_rim ? 1 : std::sqrt((index + 0.5) / venue.anchors));
  const double angle = index * (is_on_rim ? 2 * kPi / venue.anchors : kGoldenAngleRad);
  return {radius_m * std::cos(angle), radius_m * std::sin(angle),
          index % venue.floors * kFloorM + kAboveFloorM};
}

void draw(const Scenario& scenario, int index, std::span<Anchor> anchors) {
  const Key lots = Key(scenario.seed).with("anchor event").with(index);
  std::vector<Anchor*> ranked;
  for (Anchor& anchor : anchors) ranked.push_back(&anchor);
  std::ranges::sort(ranked, {}, [&](const Anchor* anchor) { return lots.with(anchor->id).bits(); });
  const double wanted = scenario.events[index].share * static_cast<double>(anchors.size());
  ranked.resize(std::max<std::size_t>(1, std::lround(wanted)));
  for (Anchor* anchor : ranked) anchor->events.push_back(static_cast<std::uint16_t>(index));
}

bool is_under(const World& world, const Anchor& anchor, EventKind kind, double time_s) {
  return std::ranges::any_of(anchor.events, [&](int index) {
    const Event& event = world.scenario().events[index];
    return event.kind == kind && event.active(time_s);
  });
}

}  // namespace

Anchors::Anchors(const Scenario& scenario, const Population& population) {
  DeviceId id = kFirstId;
  for (const Site& site : population.sites) {
    const Venue& venue = scenario.venues[site.venue];
    if (venue.anchors == 0) continue;
    for (int index = 0; index < venue.anchors; ++index) {
      while (population.has(id)) ++id;
      anchors_.push_back({id++, site.index, site.to_ecef(place_of(venue, index))});
    }
    for (int index = 0; index < std::ssize(scenario.events); ++index) {
      const Event& event = scenario.events[index];
      if (draws_anchors(event) && event.applies_to(venue))
        draw(scenario, index, std::span(anchors_).last(venue.anchors));
    }
  }
}

std::span<const Anchor> Anchors::at(int site) const {
  return {std::ranges::lower_bound(anchors_, site, {}, &Anchor::site),
          std::ranges::upper_bound(anchors_, site, {}, &Anchor::site)};
}

const Anchor* Anchors::find(DeviceId id) const {
  const auto found = std::ranges::lower_bound(anchors_, id, {}, &Anchor::id);
  return found != anchors_.end() && found->id == id ? &*found : nullptr;
}

Vec3 true_ecef(const World& world, const Anchor& anchor, double time_s) {
  Vec3 offset_m = Vec3::Zero();
  for (const int index : anchor.events) {
    const Event& event = world.scenario().events[index];
    if (event.kind == EventKind::kBadAnchor && event.active(time_s))
      offset_m += event.offset_m * world.event_direction(index);
  }
  return anchor.signed_ecef + world.population().sites[anchor.site].enu_from_ecef.transpose() * offset_m;
}

bool can_range(const World& world, const Device& device, const Anchor& anchor, double time_s) {
  if (is_under(world, anchor, EventKind::kDeadAnchor, time_s) ||
      device.latest_event(EventKind::kIsolate, time_s))
    return false;
  const double link_m = world.link_settings(device.id(), device.id(), time_s).range_m;
  return (device.ecef(time_s) - true_ecef(world, anchor, time_s)).norm() <=
         std::min(link_m, world.scenario().ranging.range_m.value_or(link_m));
}

bool anchors_within_limits(const World& world, const Device& device, double time_s) {
  std::map<int, int> wrong_by_site;
  for (const Anchor& anchor : world.anchors().all()) {
    if (is_under(world, anchor, EventKind::kBadAnchor, time_s)) ++wrong_by_site[anchor.site];
  }
  return std::ranges::all_of(wrong_by_site, [&](const std::pair<const int, int>& wrong) {
    const Venue& venue = world.scenario().venues[world.population().sites[wrong.first].venue];
    return wrong.second <= venue.anchors_wrong ||
           std::ranges::none_of(world.anchors().at(wrong.first), [&](const Anchor& anchor) {
             return can_range(world, device, anchor, time_s);
           });
  });
}

}  // namespace canopy::world
