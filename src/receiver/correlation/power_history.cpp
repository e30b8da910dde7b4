#include "correlation/power_history.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// The number of epochs that a level remembers.
constexpr double kLevelMemory = 6;
// How much a satellite's power at one device differs from the device's typical power, as a share of that.
constexpr double kLevelSpread = 0.7;
// A level stays within this factor of the last epoch's power, and this much noise.
constexpr double kMostLevelRatio = 3;
constexpr double kLevelNoiseSigmas = 8;
constexpr double kLeastLevel = 0.04;
// The satellites that a fix needs.
constexpr std::size_t kLeastSeen = 5;
// The power of either pilot over that of a C/A code. BeiDou gives its pilot more of a weaker signal.
constexpr double kPilotShare = 0.46;

}  // namespace

void PowerHistory::learn(const Grid& grid) {
  for (const Slice& slice : grid.slices) {
    History& history = history_[slice.id.index()];
    history.looks = slice.looks;
    history.count = std::min(history.count + 1, kLevelMemory);
    const double power = slice.taps[hal::kPromptTap];
    history.power += (power - history.power) / history.count;
    // A mean would remember a window or a repeater, at a hundred times the power, for half a minute.
    const double noise = kLevelNoiseSigmas / std::sqrt(slice.looks);
    history.power = std::clamp(history.power, (power - noise) / kMostLevelRatio - noise,
                               kMostLevelRatio * std::max(power, 0.0) + noise);
  }
}

void PowerHistory::apply(Grid& grid) const {
  // A pilot is about half as strong as a C/A code, and may have no history yet, so each is first referred to
  // the power of a C/A code from the same satellite.
  const auto share_of = [&](const Slice& slice) {
    return gnss::signal_of(slice.id).has_pilot()
               ? kPilotShare * shape_of(slice.id.system, grid.band).band_share()
               : 1;
  };
  const bool any_history = std::ranges::any_of(
      grid.slices, [&](const Slice& slice) { return history_[slice.id.index()].count > 0; });
  std::vector<double> powers;
  for (const Slice& slice : grid.slices) {
    const History& history = history_[slice.id.index()];
    if (history.count > 0 || !any_history || !gnss::signal_of(slice.id).has_pilot())
      powers.push_back((history.count > 0 ? history.power : slice.taps[hal::kPromptTap]) / share_of(slice));
  }
  // Walls may hide over half the satellites.
  const std::size_t place = std::max(powers.size() / 3, std::min(powers.size(), kLeastSeen));
  const double of_gps = std::max(powers.empty() ? 0 : ranked(powers, powers.size() - place), 2 * kLeastLevel);
  for (Slice& slice : grid.slices) {
    const History& history = history_[slice.id.index()];
    const double typical = of_gps * share_of(slice);
    const double spread = square(kLevelSpread * typical) * history.count;
    const double trust =
        spread / (spread + 1 / std::max(history.looks, grid.looks) + 2 * typical / grid.looks);
    slice.level = static_cast<float>(std::max(typical + trust * (history.power - typical), 0.3 * typical));
  }
}

}  // namespace canopy::device
