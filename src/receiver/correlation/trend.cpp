#include "correlation/trend.h"

namespace canopy::device {
namespace {

// The deviation of a walker's power on one satellite within a third of a second, as a share of it.
constexpr double kFading = 0.5;
constexpr std::size_t kThirds = 3;

// The mean power of some blocks' prompts, and its variance.
struct MeanPower {
  explicit MeanPower(std::span<const Block> blocks) {
    for (const Block& block : blocks) {
      sum += std::norm(block.taps[hal::kPromptTap]) - block.fill;
      looks += square(block.fill);
    }
  }
  double value() const { return sum / looks; }
  double variance(double level) const { return (1 + 2 * level) / looks + square(kFading * level); }

  double sum = 0;
  double looks = 0;
};

}  // namespace

Trend trend_of(std::span<const BlockSeries> tracks, const Grid& grid) {
  Trend sums{};
  Trend variances{};
  for (const Slice& slice : grid.slices) {
    const std::span<const Block> blocks = std::ranges::find(tracks, slice.id, &BlockSeries::id)->blocks;
    const auto third = [&](std::size_t k) {
      const std::size_t first = blocks.size() * k / kThirds;
      return MeanPower(blocks.subspan(first, blocks.size() * (k + 1) / kThirds - first));
    };
    const std::array powers{third(0), third(1), third(2)};
    for (std::size_t k = 0; k < sums.size(); ++k) {
      if (powers[k].looks < 1 || powers[k + 1].looks < 1) continue;
      const double variance = powers[k].variance(slice.level) + powers[k + 1].variance(slice.level);
      sums[k] += slice.level / variance * (powers[k + 1].value() - powers[k].value());
      variances[k] += square(slice.level) / variance;
    }
  }
  for (std::size_t k = 0; k < sums.size(); ++k)
    sums[k] = variances[k] > 0 ? sums[k] / std::sqrt(variances[k]) : 0;
  return sums;
}

}  // namespace canopy::device
