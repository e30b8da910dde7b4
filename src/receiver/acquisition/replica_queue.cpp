#include "acquisition/replica_queue.h"

#include <algorithm>

namespace canopy::device {

std::vector<std::vector<hal::BlockGrid>> correlate_ready(std::span<ReplicaQueue* const> queues,
                                                         hal::Correlator& correlator) {
  const std::int64_t end_sample = correlator.end_sample();
  std::vector<std::vector<hal::BlockGrid>> results;
  results.reserve(queues.size());
  std::vector<std::pair<const hal::Replica*, hal::BlockGrid*>> blocks;
  for (ReplicaQueue* const queue : queues) {
    const std::span<const hal::Replica> ready = queue->take_ready(end_sample);
    std::vector<hal::BlockGrid>& result = results.emplace_back(ready.size());
    for (std::size_t r = 0; r < ready.size(); ++r) blocks.emplace_back(&ready[r], &result[r]);
  }
  if (blocks.empty()) return results;
  std::ranges::stable_sort(blocks, {}, [](const auto& block) { return block.first->first_sample; });
  std::vector<hal::Replica> replicas;
  replicas.reserve(blocks.size());
  for (const auto& block : blocks) replicas.push_back(*block.first);
  std::vector<hal::BlockGrid> grids(blocks.size());
  correlator.correlate(replicas, grids);
  for (std::size_t b = 0; b < blocks.size(); ++b) *blocks[b].second = grids[b];
  return results;
}

}  // namespace canopy::device
