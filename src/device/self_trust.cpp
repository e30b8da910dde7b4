#include "device/self_trust.h"

#include "device/statistics.h"

namespace canopy::device {
namespace {

// Within the integrity envelope, a device under a repeater has at least this many sound neighbours.
constexpr std::size_t kWitnesses = 10;
constexpr std::size_t kLonelyBelow = 5;
constexpr int kLonelyEpochs = 5;
constexpr double kJumpRatio = 4;
constexpr double kLoudRatio = 8;
constexpr double kNoiseLoudness = 0.3;

// Whether the device is far louder than any peer that is surely sound. Noise is taken out, so that a repeater
// still stands out when a fade has put everyone else under the noise.
bool stands_out(const NamedGrid& own, std::span<const NamedGrid* const> peers, std::size_t neighbours) {
  constexpr double kNoiseSigmas = 1.3;
  const std::size_t liars = std::min(neighbours / 5, peers.size() / 2);
  if (peers.size() < kLonelyBelow || own.loudness < 2 * kNoiseLoudness) return false;
  std::vector<double> levels;
  levels.reserve(peers.size());
  for (const NamedGrid* peer : peers)
    levels.push_back(peer->loudness - kNoiseSigmas / std::sqrt(peer->grid.looks));
  return own.loudness > kLoudRatio * ranked(levels, levels.size() - 1 - liars);
}

}  // namespace

bool SelfTrust::assess(const NamedGrid* own, std::span<const NamedGrid* const> peers, std::size_t neighbours,
                       std::size_t heard) {
  lonely_epochs_ = heard < kLonelyBelow ? std::min(lonely_epochs_ + 1, kLonelyEpochs) : 0;
  if (neighbours < kWitnesses) return true;
  const bool lonely = lonely_epochs_ == kLonelyEpochs;
  if (own != nullptr) {
    const bool jumped = level_ && own->loudness > kJumpRatio * std::max(*level_, kNoiseLoudness);
    suspect_ = jumped || stands_out(*own, peers, neighbours) || (suspect_ && !lonely);
  }
  return !suspect_ && (level_ || lonely);
}

void SelfTrust::vouch(const NamedGrid& own) {
  // It rises slowly, so that a repeater cannot raise it in steps, and falls more slowly, so that the end of a
  // fade is no jump.
  const double level = level_.value_or(own.loudness);
  level_ = level + (own.loudness > level ? 0.2 * std::min(own.loudness - level, level)
                                         : 0.01 * (own.loudness - level));
  suspect_ = false;
}

}  // namespace canopy::device
