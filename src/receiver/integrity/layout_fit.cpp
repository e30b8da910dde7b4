#include "integrity/layout_fit.h"

#include <algorithm>
#include <vector>

namespace canopy::integrity {
namespace {

// Neither fit is believed beyond the error of the ranges.
constexpr double kLeastVarianceM2 = 4;
// The first step drops the signals that are far off, and the next ones correct the turn that those caused.
constexpr int kTrimmingSteps = 3;

}  // namespace

LayoutFit fit_layout(std::span<const PlacePair> pairs) {
  double weights = 0;
  for (const PlacePair& pair : pairs) weights += pair.weight;
  PlacePair mean;
  for (const PlacePair& pair : pairs) {
    mean.signal_m += pair.weight * pair.signal_m / weights;
    mean.layout_m += pair.weight * pair.layout_m / weights;
  }
  Mat2 cross = Mat2::Zero();
  double signals_m2 = 0;
  double layout_m2 = 0;
  for (const PlacePair& pair : pairs) {
    const Vec2 signal_m = pair.signal_m - mean.signal_m;
    const Vec2 layout_m = pair.layout_m - mean.layout_m;
    cross += pair.weight * signal_m * layout_m.transpose();
    signals_m2 += pair.weight * signal_m.squaredNorm();
    layout_m2 += pair.weight * layout_m.squaredNorm();
  }

  // Each is the cosine and sine of the best rotation, times how well that rotation matches.
  const Vec2 straight(cross(0, 0) + cross(1, 1), cross(1, 0) - cross(0, 1));
  const Vec2 mirrored(cross(0, 0) - cross(1, 1), cross(1, 0) + cross(0, 1));
  const double hand = straight.norm() >= mirrored.norm() ? 1 : -1;
  const Vec2 match = hand > 0 ? straight : mirrored;
  const Vec2 unit = match.normalized();
  LayoutFit fit;
  fit.turn << unit.x(), -hand * unit.y(), unit.y(), hand * unit.x();
  fit.shift_m = mean.signal_m - fit.turn * mean.layout_m;

  // Echoes can scatter all places alike, whatever their weights. A light pair then adds little to the sums,
  // so it counts only by its weight.
  const double freedom = 2 * weights - 3;
  const double one_place_m2 = signals_m2 + freedom * kLeastVarianceM2;
  fit.log_odds = freedom / 2 * std::log(one_place_m2 / (one_place_m2 + layout_m2 - 2 * match.norm()));
  return fit;
}

LayoutFit fit_majority(std::span<const PlacePair> pairs) {
  std::vector<PlacePair> ranked(pairs.begin(), pairs.end());
  const std::span<PlacePair> majority = std::span(ranked).first(pairs.size() / 2 + 1);
  LayoutFit fit = fit_layout(pairs);
  for (int step = 0; step < kTrimmingSteps; ++step) {
    std::ranges::nth_element(ranked, ranked.begin() + std::ssize(majority) - 1, {},
                             [&](const PlacePair& pair) { return fit.miss_m(pair); });
    fit = fit_layout(majority);
  }
  return fit;
}

double log_trials(std::size_t chosen, std::size_t count) {
  double sum = std::log(2.0);
  for (std::size_t left_out = 1; left_out <= count - chosen; ++left_out)
    sum += std::log(static_cast<double>(chosen + left_out) / static_cast<double>(left_out));
  return sum;
}

// Signals that scatter about one place correlate with any layout by r, where P(r^2 > x) = (1 - x)^(n - 2).
// The ratio of the two misfits is at least 1 - r^2.
double least_log_odds(std::size_t chosen, std::size_t count, double risk) {
  const auto n = static_cast<double>(chosen);
  return (log_trials(chosen, count) - std::log(risk)) * (2 * n - 3) / (2 * n - 4);
}

}  // namespace canopy::integrity
