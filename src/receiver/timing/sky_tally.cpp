#include "timing/sky_tally.h"

#include <algorithm>

namespace canopy::device {
namespace {

constexpr double kMemory = 0.9;  // for each epoch
constexpr double kShownSigmas = 2;
// A false place and clock fit any four ranges, and two reflections can fit them too.
constexpr int kFitted = 6;
// Noise passes for a satellite one time in thirty, and a range that is kilometres wrong meets its peak about
// twice as often.
constexpr double kChanceShare = 0.1;
constexpr double kMostChance = 1e-6;

// That at least `least` of `count` satellites show by chance.
double chance_of(int least, int count) {
  double term = std::pow(kChanceShare, count);
  double sum = 0;
  for (int shown = count; shown >= std::max(least, 0); --shown) {
    sum += term;
    term *= (1 - kChanceShare) / kChanceShare * shown / (count - shown + 1);
  }
  return sum;
}

}  // namespace

void SkyTally::observe(const Grid& grid) {
  std::vector<Sum> sums;
  for (const Slice& slice : grid.slices) {
    const auto found = std::ranges::find(sums_, slice.id, &Sum::id);
    const Sum before = found != sums_.end() ? *found : Sum{};
    sums.push_back({slice.id, kMemory * before.sigmas + slice.taps[hal::kPromptTap] / slice.noise_sigma(),
                    square(kMemory) * before.variance + 1});
  }
  sums_ = std::move(sums);
}

bool SkyTally::rules_out_other_periods() const {
  const auto shown = std::ranges::count_if(
      sums_, [](const Sum& sum) { return sum.sigmas > kShownSigmas * std::sqrt(sum.variance); });
  return shown > kFitted &&
         chance_of(static_cast<int>(shown) - kFitted, static_cast<int>(sums_.size()) - kFitted) < kMostChance;
}

}  // namespace canopy::device
