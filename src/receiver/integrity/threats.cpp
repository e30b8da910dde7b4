#include "integrity/threats.h"

#include <algorithm>

namespace canopy::integrity {

namespace {

// The count that is passed with at most this risk: the upper tail of the hypergeometric distribution, summed
// from its end.
std::size_t quantile(std::size_t neighbours, std::size_t heard, double risk) {
  neighbours = std::max(neighbours, heard);
  const std::size_t wrong = neighbours / kEnvelope.neighbours_per_wrong;
  const auto real = [](std::size_t count) { return static_cast<double>(count); };
  std::size_t count = std::min(wrong, heard);
  double chance = 1;  // of exactly `count`
  for (std::size_t i = 0; i < count; ++i) chance *= real(std::max(wrong, heard) - i) / real(neighbours - i);
  for (double tail = chance; count > 0 && tail <= risk; --count) {
    chance *= real(count) * real(neighbours - wrong - heard + count) /
              (real(wrong - count + 1) * real(heard - count + 1));
    tail += chance;
  }
  return count;
}

}  // namespace

WrongPeers most_wrong_peers(std::size_t neighbours, std::size_t heard) {
  return {quantile(neighbours, heard, row_of(Threat::kUnluckySample).prior),
          quantile(neighbours, heard, kSampleRisk)};
}

}  // namespace canopy::integrity
