#include "simulation/shared_machine.h"

#include "simulation/handset.h"

namespace canopy::simulation {
namespace {

// A daemon among others has cold caches, and small routines count no work.
constexpr double kUncountedFactor = 2.4;
// Of a core, for each device: its generator and relay, and the kernel's work for its network and its log.
constexpr double kRunnerShare = 0.008;
constexpr double kMostRunnerShare = 0.9;

}  // namespace

void SharedMachine::advance(double until_s) {
  const auto turn = [](const Handset* handset) { return std::pair(handset->next_s(), handset->queued_s()); };
  while (!handsets_.empty()) {
    Handset* const first = std::ranges::min(handsets_, {}, turn);
    if (first->next_s() >= until_s) break;
    first->advance_once();
  }
  for (Handset* handset : handsets_) handset->advance(until_s);
}

double SharedMachine::slowdown(std::size_t devices) {
  const double runner_share = kRunnerShare * static_cast<double>(devices) / kCores;
  return kUncountedFactor / (1 - std::min(runner_share, kMostRunnerShare));
}

}  // namespace canopy::simulation
