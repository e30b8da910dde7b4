#include "device/cpu_share.h"

#include <algorithm>

namespace canopy::device {
namespace {

// Only time inside the steps counts, so that a pause does not pass for a lack of CPU.
// A longer step outlasts the samples that the correlator holds.
constexpr LocalNs kLongestStepNs = 300 * kNsPerMs;
constexpr LocalNs kMostBusyNs = 700 * kNsPerMs;
// Several times what a fusion takes on a core of its own.
constexpr LocalNs kSlowFusionNs = 40 * kNsPerMs;

constexpr double kLeastChance = 1.0 / 32;
// It rises more slowly than it falls, since every device on the machine raises it at once.
constexpr double kRise = 1.4;

}  // namespace

void CpuShare::note_step(LocalNs length_ns) {
  busy_ns_ += length_ns;
  is_behind_ = is_behind_ || length_ns > kLongestStepNs || busy_ns_ > kMostBusyNs;
}

void CpuShare::note_late_output(LocalNs working_ns) { is_behind_ = is_behind_ || working_ns > kSlowFusionNs; }

// A find takes some epochs to become a fix, so a device keeps its turn for as long as it keeps up.
bool CpuShare::allows_search() {
  chance_ = std::clamp(is_behind_ ? chance_ / 2 : chance_ * kRise, kLeastChance, 1.0);
  if (is_behind_ || !searches_) searches_ = std::bernoulli_distribution(chance_)(random_);
  epochs_behind_ += is_behind_ ? 1 : 0;
  busy_ns_ = 0;
  is_behind_ = false;
  return searches_;
}

}  // namespace canopy::device
