#include "run/clocks.h"

#include "world/hardware/sensors.h"

namespace canopy::run {
namespace {

// With the size of the error, this makes the rate that readings show wrong by several ppm over seconds, and
// by more than the usual assistance over ten minutes.
constexpr double kReadingWanderS = 30;

}  // namespace

frontend::ClockReading read_oscillator(const world::World& world, const world::Device& device, double time_s,
                                       std::int64_t host_ns) {
  const double wander = world::wander(world.key("clock reading").with(device.id()), time_s, kReadingWanderS);
  const double ahead_s = kReadingErrorS * (1 + std::tanh(wander)) / 2;
  return {host_ns, device.oscillator().local_ns(time_s) + std::llround(ahead_s * 1e9),
          world::assisted_frequency_ppm(world, device, time_s)};
}

double wall_clock_error_s(const world::World& world, const world::Device& device, double time_s) {
  const double enter_s = device.member().enter_s;
  double error_s = (world::read_assistance(world, device, enter_s).time - world.gps_time(enter_s)) +
                   device.oscillator().frequency_error(enter_s) * (time_s - enter_s);
  for (const int index : device.member().events) {
    const world::Event& event = world.scenario().events[index];
    if (event.kind == world::EventKind::kKill && event.at_s <= time_s) error_s += event.clock_step_s;
  }
  return error_s;
}

}  // namespace canopy::run
