#include "realtime/network/router.h"

namespace canopy::realtime {
namespace {

void join_overlaps(std::vector<world::Interval>& spans) {
  std::ranges::sort(spans, {}, &world::Interval::low);
  std::vector<world::Interval> joined;
  for (const world::Interval& span : spans) {
    if (joined.empty() || span.low > joined.back().high) joined.push_back(span);
    joined.back().high = std::max(joined.back().high, span.high);
  }
  spans = std::move(joined);
}

bool contains(const std::vector<world::Interval>& spans, double time_s) {
  const auto span = std::ranges::lower_bound(spans, time_s, {}, &world::Interval::high);
  return span != spans.end() && span->low <= time_s;
}

}  // namespace

Router::Router(const world::World& world, const Placement& placement, int machine,
               const std::vector<std::vector<DeviceId>>& lanes)
    : world_(world), placement_(placement), machine_(machine), lanes_(lanes.size()) {
  const std::vector<world::Site>& sites = world.population().sites;
  for (std::size_t k = 0; k < lanes.size(); ++k) {
    Lane& lane = lanes_[k];
    lane.devices = lanes[k];
    for (const DeviceId id : lane.devices) {
      lane_of_[id] = &lane;
      for (const int site : sites[world.member(id).site].nearby) audiences_[site].lanes.insert(&lane);
    }
  }
  for (auto& [site, audience] : audiences_) {
    for (std::size_t k = 0; k < sites[site].nearby.size(); ++k) {
      const world::Interval meeting = sites[site].meetings[k];
      for (const world::Member& member : world.population().members_at(sites[site].nearby[k])) {
        const world::Interval span{std::max(meeting.low, member.enter_s),
                                   std::min(meeting.high, member.leave_s)};
        if (span.low <= span.high) audience.machines[placement.machine_of(member.id)].push_back(span);
      }
    }
    audience.machines.erase(machine);
    for (auto& [other, spans] : audience.machines) join_overlaps(spans);
  }
}

const Router::Audience* Router::audience_of(DeviceId sender) const {
  const auto found =
      world_.has_device(sender) ? audiences_.find(world_.member(sender).site) : audiences_.end();
  return found == audiences_.end() ? nullptr : &found->second;
}

std::vector<int> Router::machines_near(DeviceId sender, double time_s) const {
  std::vector<int> found;
  if (const Audience* audience = audience_of(sender)) {
    for (const auto& [machine, spans] : audience->machines) {
      if (contains(spans, time_s)) found.push_back(machine);
    }
  }
  return found;
}

void Router::route(run::Transmission transmission) {
  if (transmission.multicast) {
    // The real network need not have multicast: each machine gets one copy.
    if (mesh_ != nullptr) {
      for (const int machine : machines_near(transmission.from, transmission.sent_s))
        mesh_->post(machine, transmission);
    }
    deliver(std::move(transmission));
    return;
  }
  if (!world_.has_device(transmission.to)) return;
  const int machine = placement_.machine_of(transmission.to);
  if (machine == machine_) {
    deliver(std::move(transmission));
  } else if (mesh_ != nullptr) {
    mesh_->post(machine, std::move(transmission));
  }
}

void Router::deliver(run::Transmission transmission) {
  if (transmission.multicast) {
    if (const Audience* audience = audience_of(transmission.from)) {
      for (Lane* lane : audience->lanes) lane->inbox.post(transmission);
    }
    return;
  }
  const auto lane = lane_of_.find(transmission.to);
  if (lane != lane_of_.end()) lane->second->inbox.post(std::move(transmission));
}

bool Router::hears(DeviceId id) const {
  const int machine = placement_.machine_of(id);
  return machine == machine_ || (mesh_ != nullptr && mesh_->hears(machine));
}

}  // namespace canopy::realtime
