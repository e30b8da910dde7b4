// The weighted fit that is expected to be the most accurate. No bound rests on it.
#pragma once

#include <optional>

#include "integrity/range.h"

namespace canopy::integrity {

// A range or a barometer that lies this many deviations from what the others say is left out.
inline constexpr double kExclusionSigmas = 4;

// Multiplies the expected variances. Echoes move the wide peaks of GPS and the narrow ones of pilots by
// different amounts, so each kind has its own.
struct VarianceFactors {
  double wide = 1;
  double pilots = 1;

  double of(const Pseudorange& range) const {
    return gnss::signal_of(range.system).has_pilot() ? pilots : wide;
  }
  double variance_m2(const Pseudorange& range) const { return range.expected_m2() * of(range); }
};

struct Barometer {
  double up_m = 0;
  double sigma_m = 0;
};

struct BestFit {
  State state;
  StateMatrix covariance;
  StateMatrix ionosphere;  // the covariance that the model's error adds

  double residual_m(const Pseudorange& range) const { return range.advance_m - gradient(range).dot(state); }
  // The variance of the fit's own value for a range.
  double fitted_m2(const Pseudorange& range) const {
    const State row = gradient(range);
    return row.dot(covariance * row);
  }
};

BestFit best_fit(std::span<const Pseudorange> ranges, double time_limit_s,
                 const VarianceFactors& factors = {},
                 const std::optional<Barometer>& barometer = std::nullopt);

// The residuals of each kind of peak, under the expected variances. They are summed by size and not by
// square, since excess paths and echoes have long tails.
struct Scatter {
  struct Kind {
    double deviations = 0;  // expected to equal the degrees of freedom
    double freedom = 0;
  };
  Kind wide;
  Kind pilots;

  // These and `weight` times the others, as independent residuals.
  Scatter plus(const Scatter& other, double weight = 1) const;
  // Each kind's variance, drawn towards the other kind's and towards 1 as far as the
  // residuals are few.
  VarianceFactors factors() const;
  double freedom() const { return wide.freedom + pilots.freedom; }
};

// `fit` is that of these ranges under `factors`.
Scatter scatter_of(std::span<const Pseudorange> ranges, const BestFit& fit,
                   const VarianceFactors& factors = {});

}  // namespace canopy::integrity
