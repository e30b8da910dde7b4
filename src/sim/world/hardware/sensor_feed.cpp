#include "world/hardware/sensor_feed.h"

#include <algorithm>

#include "hal/network.h"
#include "world/hardware/navigation_file.h"
#include "world/hardware/sensors.h"

namespace canopy::world {
namespace {

constexpr double kBufferS = 3;  // of readings that wait for a paused process
constexpr int kTicksPerBarometer = 10;
// With the second between renewals and the wait for a poll, a list is at most 2 s old.
constexpr double kMaxBeaconAgeS = 0.9;
// A device that counts its second on a fast oscillator is not over the limit.
constexpr double kRangingWindowS = 0.999;

}  // namespace

SensorFeed::SensorFeed(const World& world, DeviceId id, LinkEnd& link, bool solo)
    : world_(world),
      device_(world.device(id)),
      link_(link),
      solo_(solo),
      random_(world.key("ranging").with(id)),
      tick_phase_s_(world.key("tick").with(id).uniform({0, kMotionPeriodS})) {
  restart(device_.member().enter_s);
}

void SensorFeed::restart(double time_s) {
  next_tick_ = static_cast<std::int64_t>(std::ceil((time_s - tick_phase_s_) / kMotionPeriodS));
  first_tick_ = next_tick_;
  navigation_sent_ = false;
  pending_.clear();
}

hal::Readings SensorFeed::poll(double time_s) {
  hal::Readings readings;
  if (!navigation_sent_ || time_s >= next_renewal_s_) {
    const bool on_schedule = navigation_sent_ && time_s < next_renewal_s_ + 1;
    next_renewal_s_ = (on_schedule ? next_renewal_s_ : time_s) + 1;
    readings.assistance = read_assistance(world_, device_, time_s);
    read_neighbours(time_s, readings);
  }
  const bool is_renewed = time_s >= device_.venue().navigation.from_s;
  if (!navigation_sent_ || is_renewed != was_renewed_)
    readings.navigation = navigation_file(world_, device_, time_s);
  was_renewed_ = is_renewed;
  navigation_sent_ = true;
  read_sensors(time_s, readings);

  const auto waiting = std::ranges::upper_bound(pending_, time_s, {}, &PendingRanging::ready_s);
  for (auto ready = pending_.begin(); ready != waiting; ++ready) readings.ranging.push_back(ready->result);
  pending_.erase(pending_.begin(), waiting);
  return readings;
}

void SensorFeed::read_neighbours(double time_s, hal::Readings& readings) const {
  const LinkSettings& link = world_.scenario().link;
  std::vector<DeviceId>& neighbours = readings.neighbours.emplace();
  if (!link.listed || (solo_ && !link.fixed_list)) return;
  readings.neighbours_are_exact = link.fixed_list;
  if (link.fixed_list) {
    for (const Member& member : world_.population().members) {
      if (member.id != device_.id() && !member.guest) neighbours.push_back(member.id);
    }
    return;
  }
  const Key age = world_.key("beacon").with(device_.id()).with(std::llround(time_s));
  neighbours = world_.neighbours(device_.id(), std::max(0.0, time_s - age.uniform({0, kMaxBeaconAgeS})));
}

void SensorFeed::read_sensors(double time_s, hal::Readings& readings) {
  const auto tick_at = [&](double at_s) {
    return static_cast<std::int64_t>(std::floor((at_s - tick_phase_s_) / kMotionPeriodS));
  };
  const Key key = world_.key("sensor noise").with(device_.id());
  const std::int64_t last_tick = tick_at(time_s);
  for (next_tick_ = std::max(next_tick_, tick_at(time_s - kBufferS)); next_tick_ <= last_tick; ++next_tick_) {
    const double tick_s = tick_phase_s_ + static_cast<double>(next_tick_) * kMotionPeriodS;
    const Key noise = key.with(next_tick_);
    readings.motion.push_back(read_motion(world_, device_, tick_s, noise));
    if (world_.scenario().device.accelerometer)
      readings.acceleration.push_back(read_acceleration(world_, device_, tick_s, noise));
    if ((next_tick_ - first_tick_) % kTicksPerBarometer == 0 && has_barometer(world_, device_, tick_s))
      readings.barometer.push_back(read_barometer(world_, device_, tick_s, noise));
  }
}

bool SensorFeed::request_ranging(DeviceId peer, double time_s, std::optional<hal::RangingToken> token) {
  const Anchor* const anchor = world_.anchors().find(peer);
  if ((solo_ && anchor == nullptr) || peer == device_.id()) return false;
  if (requests_s_.size() == hal::kRangingsPerSecond) {
    if (time_s - requests_s_.front() < kRangingWindowS) return false;
    requests_s_.pop_front();
  }
  requests_s_.push_back(time_s);
  const bool within_budget = link_.charge_ranging(time_s);
  if (anchor == nullptr && !world_.has_device(peer)) return false;

  const DeviceId self = device_.id();
  const LinkSettings link = world_.link_settings(self, anchor != nullptr ? self : peer, time_s);
  const bool answered = within_budget && world_.can_range(self, peer, time_s) && !random_.chance(link.loss);
  if (answered) {
    const double exchange_s = 1e-3;
    const double ready_s = time_s + exchange_s + random_.next().uniform(link.delay_ms) / 1000;
    hal::RangingResult result =
        anchor != nullptr ? exchange_ranging(world_, device_, *anchor, time_s, random_.next())
                          : exchange_ranging(world_, device_, world_.device(peer), time_s, random_.next());
    result.token = token;
    pending_.insert(std::ranges::upper_bound(pending_, ready_s, {}, &PendingRanging::ready_s),
                    {ready_s, time_s, result});
  }
  return true;
}

double SensorFeed::next_ranging_s() const {
  constexpr double kRoundingS = 1e-9;
  return requests_s_.size() == hal::kRangingsPerSecond ? requests_s_.front() + kRangingWindowS + kRoundingS
                                                       : 0;
}

void SensorFeed::cancel_ranging(DeviceId peer, double asked_s) {
  constexpr double kRoundingS = 1e-4;  // of a time that has crossed to another machine and back
  const auto refused = std::ranges::find_if(pending_, [&](const PendingRanging& pending) {
    return pending.result.peer == peer && std::abs(pending.asked_s - asked_s) < kRoundingS;
  });
  if (refused != pending_.end()) pending_.erase(refused);
}

}  // namespace canopy::world
