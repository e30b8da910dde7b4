#include "world/world.h"

#include <algorithm>

#include "gnss/rinex.h"
#include "world/constellation.h"
#include "world/hardware/wifi_ranging.h"

namespace canopy::world {
namespace {

constexpr double kCoverageStepS = 1800;

void apply(const LinkChange& change, LinkSettings& link) {
  link.kbit_s = change.kbit_s.value_or(link.kbit_s);
  link.range_m = change.range_m.value_or(link.range_m);
  link.delay_ms = change.delay_ms.value_or(link.delay_ms);
  link.loss = change.loss.value_or(link.loss);
  link.duplicate = change.duplicate.value_or(link.duplicate);
  link.multicast = change.multicast.value_or(link.multicast);
  if (change.air_mbit_s) link.air_mbit_s = change.air_mbit_s;
}

bool drew(const Member& member, int event) {
  return std::ranges::find(member.events, event) != member.events.end();
}

}  // namespace

World::World(Scenario scenario, Mishaps mishaps)
    : scenario_(std::move(scenario)),
      mishaps_(std::move(mishaps)),
      first_epoch_(gnss::gps_from_unix(static_cast<double>(scenario_.start_unix_s)).seconds) {
  const gnss::GpsTime from = gps_time(0);
  const gnss::GpsTime to = gps_time(scenario_.duration_s);
  if (scenario_.navigation.empty()) {
    flown_ = built_in_constellation(from, to, scenario_.systems);
    broadcast_ = std::make_shared<const gnss::NavigationData>(flown_);
  } else {
    gnss::NavigationData raw = gnss::read_navigation(scenario_.navigation);
    first_epoch_ += gnss::unlisted_leap_seconds(raw, from);
    std::erase_if(raw.ephemerides,
                  [&](const gnss::Ephemeris& record) { return !scenario_.systems.contains(record.system); });
    const gnss::NavigationData right = gnss::vetted(raw);
    const int steps = static_cast<int>(std::ceil(scenario_.duration_s / kCoverageStepS));
    for (int step = 0; step <= steps; ++step) {
      gnss::require_coverage(right, gps_time(scenario_.duration_s * step / steps), scenario_.navigation,
                             scenario_.systems);
    }
    flown_ = trimmed(right, from, to);
    broadcast_ = std::make_shared<const gnss::NavigationData>(trimmed(std::move(raw), from, to));
  }
  codes_ =
      (scenario_.galileo_codes.empty() ? built_in_codes() : gnss::read_galileo_codes(scenario_.galileo_codes))
          .only(scenario_.systems);
  population_ = populate(scenario_);
  anchors_ = Anchors(scenario_, population_);
  devices_ = std::vector<Lazy<Device>>(population_.members.size());
  skies_ = std::vector<Lazy<Sky>>(population_.sites.size());
  witness_records_ = std::vector<Lazy<WitnessRecord>>(population_.members.size());
  link_events_ = std::ranges::any_of(scenario_.events,
                                     [](const Event& event) { return event.kind == EventKind::kLink; });
}

const Device& World::device(DeviceId id) const {
  return devices_.at(population_.index_of(id)).get([&] {
    return std::make_unique<const Device>(*this, member(id));
  });
}

const Sky& World::sky(int site) const {
  return skies_.at(site).get(
      [&] { return std::make_unique<const Sky>(scenario_, flown_, gps_time(0), population_.sites[site]); });
}

const WitnessRecord& World::witness_record(DeviceId id) const {
  return witness_records_.at(population_.index_of(id)).get([&] {
    return std::make_unique<const WitnessRecord>(*this, device(id));
  });
}

// Every site ranks the satellites alike, so neighbouring sites pick the same ones if they see them.
gnss::SatelliteSet World::event_satellites(int event, int site) const {
  const Event& source = scenario_.events.at(event);
  const Sky& above = sky(site);
  const Key lots = key("event satellites").with(event);
  std::vector<gnss::SatelliteId> ranked = above.satellites();
  std::erase_if(ranked, [&](gnss::SatelliteId id) { return !above.visible(id, source.at_s); });
  std::ranges::sort(ranked, {}, [&](gnss::SatelliteId id) { return lots.with(id).bits(); });
  ranked.resize(std::min<std::size_t>(ranked.size(), source.satellites));
  gnss::SatelliteSet picked;
  for (const gnss::SatelliteId id : ranked) picked.insert(id);
  return picked;
}

Vec3 World::event_direction(int event) const {
  if (scenario_.events.at(event).heading_deg) return heading_of(scenario_.events[event]);
  const double angle = key("event direction").with(event).angle_rad();
  return {std::cos(angle), std::sin(angle), 0};
}

LinkSettings World::link_settings(DeviceId a, DeviceId b, double time_s) const {
  LinkSettings link = scenario_.link;
  if (!link_events_) return link;
  // Both lists are in the order of their start, so merging them lets the later event win.
  const std::vector<std::uint16_t>& of_a = member(a).events;
  const std::vector<std::uint16_t>& of_b = member(b).events;
  const auto order = [&](int index) { return std::pair(scenario_.events[index].at_s, index); };
  for (auto i = of_a.begin(), j = of_b.begin(); i != of_a.end() || j != of_b.end();) {
    const bool take_a = j == of_b.end() || (i != of_a.end() && order(*i) < order(*j));
    const Event& event = scenario_.events[take_a ? *i++ : *j++];
    if (event.kind == EventKind::kLink && event.active(time_s)) apply(event.link, link);
  }
  return link;
}

bool World::in_range(const Device& a, const Vec3& a_ecef, DeviceId b, double time_s) const {
  const double range_m = link_settings(a.id(), b, time_s).range_m;
  return (device(b).ecef(time_s) - a_ecef).squaredNorm() <= square(range_m);
}

std::vector<DeviceId> World::neighbours(DeviceId id, double time_s) const {
  const Device& self = device(id);
  const Vec3 here = self.ecef(time_s);
  std::vector<DeviceId> found;
  for (const int index : self.site().nearby) {
    for (const Member& other : population_.members_at(index)) {
      if (other.id != id && !other.guest && other.present(time_s) && in_range(self, here, other.id, time_s))
        found.push_back(other.id);
    }
  }
  return found;
}

bool World::reaches(DeviceId from, DeviceId to, double time_s) const {
  if (from == to || !has_device(from) || !has_device(to)) return false;
  const Member& sender = member(from);
  const Member& receiver = member(to);
  if (!sender.present(time_s) || !receiver.present(time_s)) return false;
  for (const int index : sender.events) {
    const Event& event = scenario_.events[index];
    if (!event.active(time_s)) continue;
    if (event.kind == EventKind::kIsolate) return false;
    if (event.kind == EventKind::kPartition && !drew(receiver, index)) return false;
  }
  for (const int index : receiver.events) {
    const Event& event = scenario_.events[index];
    if (!event.active(time_s)) continue;
    if (event.kind == EventKind::kIsolate) return false;
    if (event.kind == EventKind::kPartition && !event.one_way && !drew(sender, index)) return false;
  }
  const Device& source = device(from);
  return in_range(source, source.ecef(time_s), to, time_s);
}

bool World::can_range(DeviceId a, DeviceId b, double time_s) const {
  const auto is_open = [&] {
    return scenario_.ranging.errors == RangingErrorKind::kModel || WifiPath(*this, a, b, time_s).is_open();
  };
  if (const Anchor* anchor = anchors_.find(b))
    return world::can_range(*this, device(a), *anchor, time_s) && is_open();
  if (!reaches(a, b, time_s) || !reaches(b, a, time_s)) return false;
  const std::optional<double>& reach_m = scenario_.ranging.range_m;
  return (!reach_m || (device(a).ecef(time_s) - device(b).ecef(time_s)).norm() <= *reach_m) &&
         !device(b).process_conditions(time_s).dead && is_open();
}

}  // namespace canopy::world
