#include "sweep/circumstances.h"

#include <fmt/format.h>

#include <algorithm>

namespace canopy::sweep {
namespace {

// Estimates carry a fault over for about this long.
constexpr double kAftermathS = 5;

std::string_view phase(const world::Event& event, double from_s) {
  if (event.at_s >= from_s) return ", starts";
  if (event.end_s() <= from_s) return ", ended";
  return event.end_s() < from_s + 1 ? ", ends" : "";
}

}  // namespace

std::string circumstances(const world::World& world, DeviceId id, Epoch epoch) {
  const auto from_s = static_cast<double>(epoch - world.first_epoch());
  const world::Device& device = world.device(id);
  const std::vector<DeviceId> neighbours = world.neighbours(id, from_s);
  std::string text = fmt::format("device {} at {} s in {}, {} neighbours", id, from_s,
                                 device.site_at(from_s).name, neighbours.size());
  const std::vector<world::Event>& events = world.scenario().events;
  for (int index = 0; index < std::ssize(events); ++index) {
    const world::Event& event = events[index];
    if (event.at_s >= from_s + 1 || event.end_s() + kAftermathS < from_s) continue;
    const auto others = std::ranges::count_if(
        neighbours, [&](DeviceId other) { return world.device(other).drawn_by(index); });
    if (others == 0 && !device.drawn_by(index)) continue;
    const std::string fault =
        fmt::format("; {} ({}{})", name_of(event.kind),
                    device.drawn_by(index) ? "own" : fmt::format("{} others", others), phase(event, from_s));
    // A ramp is many events alike.
    if (text.find(fault) == std::string::npos) text += fault;
  }
  return text;
}

}  // namespace canopy::sweep
