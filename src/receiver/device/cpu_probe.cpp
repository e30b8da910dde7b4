// journal/bugs/neighbours-too-slow-to-beacon.md has the other designs.
#include "device/cpu_probe.h"

#include "base/work.h"

namespace canopy::device {
namespace {

// The shortest answer then takes longer than a deadline allows, and a usual one as long as a beacon's period.
constexpr double kMostSlowdown = 300;
// The last fifth of a window then takes about as long as the usual margin for an answer.
constexpr double kSlowdown = 20;
constexpr int kProbeRounds = 1800;
constexpr double kProbeUs = 2;
// The process can lose its core during one probe, but hardly during each of several.
constexpr int kProbes = 3;

std::int64_t read_ns(hal::Hardware& hardware) {
  const std::optional<std::int64_t> host_ns = hardware.host_now_ns();
  return host_ns ? *host_ns : hardware.now();
}

double measure_slowdown(hal::Hardware& hardware) {
  const std::int64_t from_ns = read_ns(hardware);
  volatile std::uint64_t chain = 1;
  for (int round = 0; round < kProbeRounds; ++round) chain = chain * chain + 1;
  work::count_us(kProbeUs);
  return static_cast<double>(read_ns(hardware) - from_ns) / (1e3 * kProbeUs);
}

bool is_slower_than(double slowdown, hal::Hardware& hardware) {
  for (int probe = 0; probe < kProbes; ++probe) {
    if (measure_slowdown(hardware) <= slowdown) return false;
  }
  return true;
}

}  // namespace

bool is_cpu_slow(hal::Hardware& hardware) { return is_slower_than(kSlowdown, hardware); }
bool is_cpu_too_slow(hal::Hardware& hardware) { return is_slower_than(kMostSlowdown, hardware); }

}  // namespace canopy::device
