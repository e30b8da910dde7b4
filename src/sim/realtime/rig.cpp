#include "realtime/rig.h"

#include <fmt/core.h>

#include <random>

#include "run/clocks.h"
#include "run/plan.h"

namespace canopy::realtime {
namespace {

std::string endpoint_of(DeviceId id) {
  static const std::uint64_t run = [] {
    std::random_device random;
    return std::uint64_t{random()} << 32 | random();
  }();
  return fmt::format("@canopy-{:016x}-{}", run, id);
}

}  // namespace

Rig::Rig(const Stage& stage, DeviceId device)
    : id(device),
      truth(stage.world.device(id)),
      enter_s(std::max(stage.from_s, truth.member().enter_s)),
      leave_s(run::departure_s(stage.world, id)),
      endpoint(endpoint_of(id)),
      records(std::make_shared<run::FileRecords>(stage.folder, id, stage.progress)),
      feeder(stage.world.scenario().sample_rate_hz / 1000) {
  if (stage.options.signal == run::Signal::kCorrelator && !truth.member().guest)
    correlator = std::make_unique<frontend::CorrelatorServer>();
  set_clock(stage, enter_s);
}

void Rig::set_clock(const Stage& stage, double time_s) {
  const frontend::ClockReading reading =
      run::read_oscillator(stage.world, truth, time_s, stage.clock.monotonic_ns(time_s));
  feeder.set_clock(reading.monotonic_ns, reading.local, reading.rate_ppm);
}

}  // namespace canopy::realtime
