#include "device/self_trust.h"

#include <algorithm>

namespace canopy::device {
namespace {

// Within the integrity envelope, a device under a repeater has at least this many sound neighbours.
constexpr std::size_t kWitnesses = 10;
constexpr std::size_t kLonelyBelow = 5;
constexpr int kLonelyEpochs = 5;
constexpr double kJumpRatio = 4;
constexpr double kNoiseLoudness = 0.3;

}  // namespace

bool SelfTrust::assess(std::optional<double> loudness, std::size_t neighbours, std::size_t heard) {
  lonely_epochs_ = heard < kLonelyBelow ? std::min(lonely_epochs_ + 1, kLonelyEpochs) : 0;
  if (neighbours < kWitnesses) return true;
  if (!level_) return lonely_epochs_ == kLonelyEpochs;
  return loudness.value_or(0) <= kJumpRatio * std::max(*level_, kNoiseLoudness);
}

void SelfTrust::vouch(double loudness) {
  // It rises slowly, so that a repeater cannot raise it in steps, and falls more slowly, so that the end of a
  // fade is no jump.
  const double level = level_.value_or(loudness);
  level_ = level + (loudness > level ? 0.2 * std::min(loudness - level, level) : 0.01 * (loudness - level));
}

}  // namespace canopy::device
