#include "positioning/blend.h"

namespace canopy::device {
namespace {

// The ionosphere and a venue's excess paths are in both positions, and the own grid is in the pool. Their
// covariance is taken as this share of the smaller variance.
constexpr double kCommonShare = 0.8;
// The share of fixes whose geometry is as poor as the covariance that overbounds it.
constexpr double kMisledShare = 0.03;
// The share of fixes whose own grid errs by three times its deviation, as on a few side peaks.
constexpr double kStrayShare = 0.03;
constexpr double kStrayVariance = 9;
// The same for an own signal that is another place's, while that is not excluded.
constexpr double kMovedShare = 1e-3;
constexpr double kMovedM = 100;
// Nearer than this to 0 or 1, the weight gains under 1% of the error, and one position is taken whole.
constexpr double kLeastWeight = 0.1;

double horizontal_m2(const Mat3& m2) { return m2.topLeftCorner<2, 2>().trace(); }

}  // namespace

// The two positions differ by the error that only the own grid has and by the error that only the pool has.
// Each is expected to hold its variance's share of the difference. Either variance is sometimes far larger
// than usual, and the size of the difference shows when.
Blend blend(const ErrorModel& own, const ErrorModel& pool, const integrity::Allowance& geometry,
            double apart_m, bool own_signal_is_doubted) {
  const double own_m2 = horizontal_m2(own.signal_m2);
  const double pool_m2 = horizontal_m2(pool.signal_m2);
  const double common_m2 = kCommonShare * std::min(own_m2, pool_m2);
  const double usual_m2 = pool.geometry_m2.trace();
  const double misled_m2 = std::max(usual_m2, geometry.plane_m2.trace() + square(geometry.plane_m));
  double sum = 0;
  double likelihoods = 0;
  const auto consider = [&](double prior, double of_own_m2, double of_geometry_m2) {
    const double own_only_m2 = of_own_m2 - common_m2;
    const double both_m2 = own_only_m2 + pool_m2 - common_m2 + of_geometry_m2;
    // The floor leaves the widest case to explain a difference that none of them does.
    const double likelihood = prior * (std::exp(-square(apart_m) / both_m2) / both_m2 + 1e-30 * both_m2);
    sum += likelihood * own_only_m2 / both_m2;
    likelihoods += likelihood;
  };
  consider(1, own_m2, usual_m2);
  consider(kMisledShare, own_m2, misled_m2);
  consider(kStrayShare, kStrayVariance * own_m2, usual_m2);
  if (own_signal_is_doubted) consider(kMovedShare, own_m2 + square(kMovedM), usual_m2);
  const double weight = sum / likelihoods;
  // A geometry without a bound leaves no number here, and the own grid is taken.
  if (!(weight >= kLeastWeight)) return {0, own};
  if (weight > 1 - kLeastWeight) return {1, pool};

  ErrorModel model = weight < 0.5 ? own : pool;
  const double blended_m2 =
      square(1 - weight) * own_m2 + square(weight) * pool_m2 + 2 * weight * (1 - weight) * common_m2;
  model.signal_m2.topLeftCorner<2, 2>() *= blended_m2 / horizontal_m2(model.signal_m2);
  model.geometry_m2 = square(weight) * pool.geometry_m2 + (1 - square(weight)) * own.geometry_m2;
  return {weight, model};
}

}  // namespace canopy::device
