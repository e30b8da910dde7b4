// For a test of a rate or a wait. Any change of steering redraws the noise, so one seed's figure can cross a
// limit by chance. The mean over eight fixed seeds cannot.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

#include "support/instrumented.h"

namespace canopy::testing {

// The sanitizers look for faults of memory, which the first seed shows. The plain build judges the mean.
inline constexpr int kSeeds = kInstrumented ? 1 : 8;

// One figure for each seed.
struct Figures {
  std::vector<double> values;

  double sum() const { return std::accumulate(values.begin(), values.end(), 0.0); }
  double mean() const { return sum() / static_cast<double>(values.size()); }
  double standard_error() const {
    const auto count = static_cast<double>(values.size());
    double squares = 0;
    for (const double value : values) squares += std::pow(value - mean(), 2);
    return std::sqrt(squares / (count * std::max(count - 1, 1.0)));
  }
  std::string describe() const {
    return fmt::format("By seed: {:.4g}. The mean is {:.4g}, with a standard error of {:.2g}.",
                       fmt::join(values, ", "), mean(), standard_error());
  }
};

// Measures on `first_seed` and the seven after it. `measure` must itself assert that its run broke no
// promise: truth is judged on every run, and never by a mean.
inline Figures over_seeds(int first_seed, const std::function<double(int seed)>& measure) {
  Figures figures;
  for (int seed = first_seed; seed < first_seed + kSeeds; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    figures.values.push_back(measure(seed));
  }
  fmt::print("{}\n", figures.describe());
  return figures;
}

struct Limits {
  double mean = 0;
  double each = 0;  // so that a good mean cannot hide one run that collapses
};

inline void expect_at_least(const Figures& figures, const Limits& least) {
  for (const double value : figures.values) EXPECT_GE(value, least.each) << figures.describe();
  if (kInstrumented) return;
  EXPECT_GE(figures.mean(), least.mean) << figures.describe();
}

inline void expect_at_most(const Figures& figures, const Limits& most) {
  for (const double value : figures.values) EXPECT_LE(value, most.each) << figures.describe();
  if (kInstrumented) return;
  EXPECT_LE(figures.mean(), most.mean) << figures.describe();
}

}  // namespace canopy::testing
