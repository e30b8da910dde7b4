// How large a solution's error is likely to be. These figures are calibrated, and no bound rests on them.
#pragma once

#include "fusion/position.h"

namespace canopy::device {

// The expected covariance of a position's error, which is itself an estimate from residuals.
struct ErrorModel {
  Mat3 signal_m2 = Mat3::Zero();
  double freedom = 1;               // of those residuals
  double most_scale = 1;            // of that covariance, within the envelope
  Mat2 geometry_m2 = Mat2::Zero();  // what relative geometry and travel add
  HiddenReflection reflection{};
};

// `fit` is that of these ranges under `factors`.
HiddenReflection hidden_reflection(std::span<const integrity::Pseudorange> ranges,
                                   const integrity::BestFit& fit, const integrity::VarianceFactors& factors);

// `earlier` holds the residuals of earlier epochs in the same venue.
ErrorModel error_model(const Solution& solution, const integrity::Scatter& earlier, const Mat2& geometry_m2);

struct Accuracy {
  double confidence = 0;  // that the horizontal error is within 15 m
  Vec3 sigma_m = Vec3::Zero();
  double radius95_m = 0;
  double height95_m = 0;
};

// One of the ways in which a position may err. The chances of a position's outcomes add up to 1.
struct Outcome {
  double chance = 1;
  ErrorModel model;
};

Accuracy expected_accuracy(std::span<const Outcome> outcomes);
Accuracy expected_accuracy(const ErrorModel& model);
// The vertical error that 95% of such solutions stay within, however wrong their barometer is. `geometry_m2`
// is what the peers' relative heights add, and `up_m` is the stated height if that is not the solution's.
double height95_by_signal_m(const Solution& solution, double geometry_m2, std::optional<double> up_m = {});

struct Bounds {
  double horizontal_m = 0;
  double vertical_m = 0;
  Vec3 sigma_m = Vec3::Zero();  // in a venue that is no milder than a typical one
  Accuracy accuracy;
};

// For one receiver whose signal is sound, at the instant of that signal.
Bounds bound_error(const Solution& solution);

}  // namespace canopy::device
