// A scenario file is refused with an InputError, or gives a world that can answer for any of its devices.
#include <cstdlib>

#include "world/hardware/sensor_feed.h"
#include "world/truth.h"

namespace canopy::world {
namespace {

bool quick_to_build(const Scenario& scenario) {
  double devices = 0;
  double copies = 0;
  for (const Venue& venue : scenario.venues) {
    copies += venue.copies;
    devices += venue.devices.high * venue.copies * (1 + venue.churn_per_min * scenario.duration_s / 60);
  }
  for (const Event& event : scenario.events) devices += event.devices * copies;
  return scenario.navigation.empty() && scenario.duration_s <= 300 && copies <= 30 && devices <= 500;
}

void ask_about_last_device(const World& world) {
  const DeviceId id = world.device_count() == 0 ? 0 : world.population().members.back().id;
  if (id == 0) return;
  const SecondSpan span = truth_seconds(world, id);
  LinkEnd link(world, id);
  SensorFeed feed(world, id, link);
  for (std::int64_t second = span.first; second < span.end; second += 13) {
    feed.request_ranging(1, static_cast<double>(second), second);
    feed.poll(static_cast<double>(second));
    if (!std::isfinite(truth_at(world, id, second, 0).position.height_m)) std::abort();
  }
}

}  // namespace
}  // namespace canopy::world

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::world;
  Scenario scenario;
  try {
    scenario = parse_scenario({reinterpret_cast<const char*>(data), size});
  } catch (const canopy::InputError&) {
    return 0;
  }
  if (quick_to_build(scenario)) ask_about_last_device(World(scenario));
  return 0;
}
