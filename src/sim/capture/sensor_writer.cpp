#include "capture/sensor_writer.h"

#include "hal/network.h"
#include "standalone/sensor_line.h"
#include "world/hardware/sensor_feed.h"

namespace canopy::capture {

std::int64_t first_frame_of(const world::Device& device, double from_s) {
  return (device.oscillator().local_ns(std::max(from_s, device.member().enter_s)) + kNsPerMs - 1) / kNsPerMs;
}

void write_sensors(const world::World& world, DeviceId id, world::Interval span_s,
                   const std::function<void(const std::string&)>& write) {
  const auto origin_of = [&](DeviceId device) {
    return first_frame_of(world.device(device), span_s.low) * kNsPerMs;
  };
  const LocalNs origin = origin_of(id);
  world::LinkEnd link(world, id);
  world::SensorFeed feed(world, id, link);
  feed.restart(span_s.low);
  std::vector<DeviceId> neighbours;
  // With no device to ask, it ranges with each neighbour in turn.
  for (std::size_t turn = 1;; ++turn) {
    const double time_s = span_s.low + static_cast<double>(turn) / hal::kRangingsPerSecond;
    if (time_s >= span_s.high) return;
    const hal::Readings readings = feed.poll(time_s);
    // A device that is given no list would discover its neighbours.
    if (readings.neighbours)
      neighbours = world.scenario().link.listed ? *readings.neighbours : world.neighbours(id, time_s);
    if (!neighbours.empty()) feed.request_ranging(neighbours[(id + turn) % neighbours.size()], time_s);

    std::vector<standalone::SensorLine> lines;
    for (const auto& sample : readings.motion) lines.push_back({sample.at - origin, sample});
    for (const auto& sample : readings.acceleration) lines.push_back({sample.at - origin, sample});
    for (const auto& sample : readings.barometer) lines.push_back({sample.at - origin, sample});
    for (const hal::RangingResult& r : readings.ranging) {
      const LocalNs peer_origin = origin_of(r.peer);
      if (r.sent < origin || (!r.distance_m && r.peer_received < peer_origin)) continue;
      lines.push_back({world.device(id).oscillator().local_ns(time_s) - origin,
                       hal::RangingResult{r.peer, r.sent - origin, r.peer_received - peer_origin,
                                          r.peer_replied - peer_origin, r.received - origin, r.distance_m}});
    }
    std::ranges::stable_sort(lines, {}, &standalone::SensorLine::at);
    for (const standalone::SensorLine& line : lines) {
      if (line.at >= 0) write(standalone::sensor_json(line));
    }
  }
}

}  // namespace canopy::capture
