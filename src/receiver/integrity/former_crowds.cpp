#include "integrity/former_crowds.h"

#include <algorithm>
#include <vector>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// As many as the link lists. Twice as many are kept, and then the older half goes.
constexpr std::size_t kRemembered = 4096;

}  // namespace

void FormerCrowds::note(std::span<const DeviceId> neighbours, std::size_t likely_crowd) {
  ++epochs_;
  const std::size_t present = std::max(neighbours.size(), likely_crowd);
  std::vector<std::size_t> crowds;
  for (const DeviceId id : neighbours) {
    Memory& memory = memories_[id];
    memory = {std::max(memory.crowd, present), epochs_};
    crowds.push_back(memory.crowd);
  }
  // All that have stood in so large a crowd may be wrong, beside a fifth of the present one.
  std::ranges::sort(crowds, std::greater());
  most_wrong_ = 0;
  for (std::size_t members = 0; const std::size_t crowd : crowds) {
    // Each that is listed stands for as many of the whole crowd.
    const std::size_t in_crowd = ++members * present / neighbours.size();
    most_wrong_ = std::max(most_wrong_, std::min(fifth_of(crowd), in_crowd + fifth_of(present)));
  }
  if (memories_.size() > 2 * kRemembered) forget_oldest();
}

void FormerCrowds::forget_oldest() {
  std::vector<std::uint64_t> epochs;
  epochs.reserve(memories_.size());
  for (const auto& [id, memory] : memories_) epochs.push_back(memory.listed_in);
  const auto oldest_kept = epochs.end() - kRemembered;
  std::ranges::nth_element(epochs, oldest_kept);
  erase_if(memories_, [&](const auto& entry) { return entry.second.listed_in < *oldest_kept; });
}

}  // namespace canopy::integrity
