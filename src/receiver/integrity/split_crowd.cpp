#include "integrity/split_crowd.h"

#include <algorithm>

#include "integrity/threats.h"

namespace canopy::integrity {

void SplitCrowd::count(double at_s, std::size_t neighbours) {
  // A lossy link brings a peer's grid and its ranges together only now and then.
  erase_if(sides_, [&](const auto& entry) { return at_s - entry.second.at_s > kEnvelope.first_inquiry_s; });
  const auto beyond = static_cast<std::size_t>(
      std::ranges::count_if(sides_, [](const auto& entry) { return entry.second.is_beyond; }));
  is_split_ = std::min(beyond, sides_.size() - beyond) > fifth_of(std::max(neighbours, sides_.size()));
}

}  // namespace canopy::integrity
