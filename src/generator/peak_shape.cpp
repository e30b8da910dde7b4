#include "generator/peak_shape.h"

#include <vector>

namespace canopy::generator {
namespace {

// The taps fall on whole steps, so one interpolation serves them all.
constexpr int kStepsPerTap = 32;
constexpr double kStepChips = hal::kTapChips / kStepsPerTap;
constexpr int kHalfSteps =
    static_cast<int>(kPeakReachChips / kStepChips) + (hal::kPromptTap + 1) * kStepsPerTap;

// The correlation of a code with itself, through a filter that passes the sampled band and nothing else.
double band_limited_triangle(double lag_chips) {
  constexpr int kLines = hal::kSamplesPerMs / 2;
  double sum = 1;
  for (int line = 1; line < kLines; ++line) {
    const double angle = kPi * line / gnss::kCodeChips;
    sum += 2 * square(std::sin(angle) / angle) * std::cos(2 * angle * lag_chips);
  }
  return sum / gnss::kCodeChips;
}

const std::vector<Taps>& taps_by_step() {
  static const std::vector<Taps> kTable = [] {
    std::vector<float> half(static_cast<int>(kPeakReachChips / kStepChips));
    const double replica_rms = std::sqrt(band_limited_triangle(0));
    for (int step = 0; step < std::ssize(half); ++step) {
      half[step] = band_limited_triangle(step * kStepChips) / replica_rms;
    }
    std::vector<Taps> table(2 * kHalfSteps + 1);
    for (int row = 0; row < std::ssize(table); ++row) {
      for (int tap = 0; tap < hal::kTaps; ++tap) {
        const int step = std::abs(row - kHalfSteps + (tap - hal::kPromptTap) * kStepsPerTap);
        table[row][tap] = step < std::ssize(half) ? half[step] : 0;
      }
    }
    return table;
  }();
  return kTable;
}

}  // namespace

Taps peak_taps(double lag_chips) {
  const double position = lag_chips * (1 / kStepChips) + kHalfSteps;
  if (!(position > 0 && position < 2 * kHalfSteps)) return Taps::Zero();
  const auto row = static_cast<int>(position);
  const std::vector<Taps>& table = taps_by_step();
  return table[row] + static_cast<float>(position - row) * (table[row + 1] - table[row]);
}

float peak_at(double lag_chips) { return peak_taps(lag_chips)[hal::kPromptTap]; }

double noise_correlation(double lag_chips) {
  return band_limited_triangle(lag_chips) / band_limited_triangle(0);
}

}  // namespace canopy::generator
