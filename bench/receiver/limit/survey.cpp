#include "survey.h"

#include "hal/network.h"

namespace canopy::limit {
namespace {

// In seconds from the start of a window, as on the device.
constexpr double kFirstRangingS = 0.24;
constexpr double kRangingStepS = 0.126;
constexpr int kRangingsBeforeReport = 6;

}  // namespace

Survey::Survey(const world::World& world, DeviceId observers) : world_(world), observers_(observers) {
  for (DeviceId id = 1; id <= world.device_count(); ++id) members_.emplace_back(world, id);
}

void Survey::measure(DeviceId id, double time_s) {
  Member& member = members_[id - 1];
  const hal::Readings readings = member.sensors.poll(time_s);
  if (readings.neighbours) member.peers = *readings.neighbours;
  member.neighbourhood.add_readings(readings, local(id, time_s));
  if (const DeviceId peer = member.neighbourhood.next_ranging_target(member.peers)) {
    member.sensors.request_ranging(peer, time_s, local(id, time_s));
  }
}

void Survey::report(DeviceId id, double time_s) {
  const Bytes bytes = members_[id - 1].neighbourhood.make_report(local(id, time_s));
  const world::Key key = world_.key("report loss").with(id).with(static_cast<int>(time_s));
  for (DeviceId observer = 1; observer <= observers_; ++observer) {
    if (observer == id || key.with(observer).chance(world_.scenario().link.loss)) continue;
    members_[observer - 1].neighbourhood.add_report(id, bytes, local(observer, time_s + kRangingStepS));
  }
}

void Survey::run_second(int second) {
  for (int step = 0; step < hal::kRangingsPerSecond; ++step) {
    const double time_s = second + kFirstRangingS + step * kRangingStepS;
    for (DeviceId id = 1; id <= members_.size(); ++id) {
      measure(id, time_s);
      if (step == 2 && id <= observers_) members_[id - 1].neighbourhood.prepare(local(id, time_s));
      if (step + 1 == kRangingsBeforeReport) report(id, time_s);
    }
  }
}

const relative_nav::Neighbourhood& Survey::solve(DeviceId observer, const device::Reference& reference,
                                                 std::span<const relative_nav::SkyPosition> sky) {
  relative_nav::Neighbourhood& neighbourhood = members_[observer - 1].neighbourhood;
  neighbourhood.solve(reference.middle, reference.local_at(1), sky);
  return neighbourhood;
}

}  // namespace canopy::limit
