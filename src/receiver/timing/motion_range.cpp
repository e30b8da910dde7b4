#include "timing/motion_range.h"

namespace canopy::device {
namespace {

// The place, the clock and the time.
constexpr int kUnknowns = 5;
// Wide enough to draw no estimate towards the clock.
constexpr double kFreeTimeS = 1000;

}  // namespace

std::optional<TimeRange> motion_range(std::span<const integrity::Pseudorange> ranges,
                                      const integrity::VarianceFactors& factors, int wrong) {
  if (std::ssize(ranges) - wrong < kUnknowns) return std::nullopt;
  TimeRange range{kFreeTimeS, -kFreeTimeS};
  std::vector<char> is_kept(ranges.size(), 1);
  std::fill_n(is_kept.begin(), wrong, 0);
  std::vector<integrity::Pseudorange> kept;
  do {
    kept.clear();
    for (std::size_t i = 0; i < ranges.size(); ++i) {
      if (is_kept[i] != 0) kept.push_back(ranges[i]);
    }
    const integrity::BestFit fit = integrity::best_fit(kept, kFreeTimeS, factors);
    const double error_s = fit.state[integrity::kTime] * 1e-3;
    // Echoes make the peaks' errors larger than expected, as in Solution::free_time_sigma_s.
    const double doubt_s =
        kMotionDoubtSigmas * std::sqrt(2 * fit.covariance(integrity::kTime, integrity::kTime)) * 1e-3;
    if (!std::isfinite(error_s + doubt_s)) return std::nullopt;
    range = {std::min(range.least_s, error_s - doubt_s), std::max(range.most_s, error_s + doubt_s)};
  } while (std::ranges::next_permutation(is_kept).found);
  return range;
}

}  // namespace canopy::device
