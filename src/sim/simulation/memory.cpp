#include "simulation/memory.h"

#include <execinfo.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "dsp/frame_pairs.h"
#include "hal/correlator.h"
#include "hal/samples.h"

namespace canopy::simulation {
namespace {

// A little less than a device with no peers takes, so that no run that would fit is refused.
constexpr double kLeastDeviceBytes = 500e3;
// A wide front end's latest frames are also held at the narrow rate, for GPS.
constexpr double kNarrowedBytes = sizeof(dsp::FramePair) * dsp::FramePairs::kHeldPairs;

constexpr std::string_view kAdvice =
    "use fewer devices, or share a run in real time between machines with --hosts";

int most_at_once(const world::World& world) {
  std::vector<DeviceId> devices;
  for (const world::Member& member : world.population().members) devices.push_back(member.id);
  return world::most_at_once(world.population(), devices);
}

}  // namespace

double usable_memory_bytes() {
  double bytes = static_cast<double>(sysconf(_SC_PHYS_PAGES)) * static_cast<double>(sysconf(_SC_PAGESIZE));
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) == 0)
    bytes = std::min(bytes, static_cast<double>(limit.rlim_cur));
  if (double limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) bytes = std::min(bytes, limit);
  return bytes;
}

void require_memory(const world::World& world, const run::Options& options, double usable_bytes) {
  // The C library loads its unwinder on first use, and aborts if there is no memory left for that by then.
  void* frame = nullptr;
  backtrace(&frame, 1);

  const bool has_samples = options.signal == run::Signal::kSamples;
  const bool is_wide = hal::nearest_band(world.scenario().sample_rate_hz) == hal::Band::kWide;
  const int devices = most_at_once(world);
  const double needed_bytes = devices * (kLeastDeviceBytes + (has_samples && is_wide ? kNarrowedBytes : 0));
  if (needed_bytes <= usable_bytes) return;
  throw InputError(fmt::format(
      "{} devices at once need at least {:.1f} GB of memory in virtual time, and there are {:.1f}: {}{}",
      devices, needed_bytes / 1e9, usable_bytes / 1e9, has_samples ? "try --signal correlator, " : "",
      kAdvice));
}

void refuse_for_memory(const world::World& world) {
  throw InputError(fmt::format("{} devices at once do not fit in {:.1f} GB of memory in virtual time: {}",
                               most_at_once(world), usable_memory_bytes() / 1e9, kAdvice));
}

}  // namespace canopy::simulation
