#include "run/plan.h"

#include <algorithm>
#include <set>

#include "run/options.h"

namespace canopy::run {
namespace {

using Kind = Action::Kind;
using world::EventKind;

bool touches_process(EventKind kind) {
  return kind == EventKind::kKill || kind == EventKind::kPause || kind == EventKind::kDisk ||
         kind == EventKind::kSlowCpu;
}

// Overlapping events add up, so the process follows the world's conditions rather than each event's edges.
void add_transitions(const world::Device& device, const std::set<double>& instants_s,
                     std::vector<Action>& plan) {
  world::ProcessConditions before{.dead = true};
  for (const double at_s : instants_s) {
    world::ProcessConditions now = device.process_conditions(at_s);
    now.paused = now.paused && !now.dead;
    if (now.dead != before.dead) plan.push_back({at_s, now.dead ? Kind::kKill : Kind::kStart});
    if (now.paused != before.paused && !now.dead) {
      plan.push_back({at_s, now.paused ? Kind::kPause : Kind::kResume});
    }
    if (now.sync_ms != before.sync_ms || now.disk_full != before.disk_full) {
      plan.push_back({at_s, Kind::kSetDisk});
    }
    if (now.cpu_factor != before.cpu_factor) plan.push_back({at_s, Kind::kSetCpu});
    before = now;
  }
}

}  // namespace

std::vector<Action> plan_actions(const world::World& world, DeviceId id, double from_s) {
  const world::Member& member = world.member(id);
  const double enter_s = std::max(from_s, member.enter_s);
  const double leave_s = departure_s(world, id);
  if (enter_s >= leave_s) return {};
  const auto during = [&](double time_s) { return time_s >= enter_s && time_s < leave_s; };

  std::vector<Action> plan{{enter_s, Kind::kEnter}, {leave_s, Kind::kLeave}};
  std::set<double> instants_s{enter_s};
  for (const int index : member.events) {
    const world::Event& event = world.scenario().events[index];
    if (!touches_process(event.kind)) continue;
    if (during(event.end_s())) instants_s.insert(event.end_s());
    if (!during(event.at_s)) continue;
    instants_s.insert(event.at_s);
    if (event.kind != EventKind::kKill || event.disk == world::DiskDamage::kKeep) continue;
    plan.push_back({event.at_s, Kind::kDamage, index});
    if (event.disk == world::DiskDamage::kOld) {
      plan.push_back({std::max(enter_s, event.at_s - world::kOldCopyAgeS), Kind::kSnapshot, index});
    }
  }
  add_transitions(world.device(id), instants_s, plan);
  std::ranges::stable_sort(plan, {}, [](const Action& a) { return std::pair(a.at_s, a.kind); });
  return plan;
}

double departure_s(const world::World& world, DeviceId id) {
  return std::min(world.member(id).leave_s, world.scenario().duration_s + kOverrunS);
}

double least_delay_s(const world::Scenario& scenario) {
  double least_ms = scenario.link.delay_ms.low;
  for (const world::Event& event : scenario.events) {
    if (event.link.delay_ms) least_ms = std::min(least_ms, event.link.delay_ms->low);
  }
  return least_ms / 1000;
}

}  // namespace canopy::run
