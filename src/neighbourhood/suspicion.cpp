#include "neighbourhood/suspicion.h"

#include <Eigen/LU>

namespace canopy::neighbourhood {
namespace {

// The normal equations of one device's position, drift and bias, by blocks.
struct Sums {
  Mat2 position = 1e-4 * Mat2::Identity();
  Mat2 position_drift = Mat2::Zero();
  Mat2 drift = Mat2::Zero();
  Vec2 position_bias = Vec2::Zero();
  double bias = 0;
  Vec2 position_right = Vec2::Zero();
  Vec2 drift_right = Vec2::Zero();
  double bias_right = 0;
  double count = 0;
  double outliers = 0;
  double misfit = 0;
};

// Each fault is tested alone, with the position free to take up what it can.
Suspicion judge(const Sums& sums, const Place& place) {
  const Mat2 inverse = sums.position.inverse();
  const Vec2 move_m = inverse * sums.position_right;
  const double bias_weight = sums.bias - sums.position_bias.dot(inverse * sums.position_bias);
  const double bias_right = sums.bias_right - sums.position_bias.dot(move_m) + bias_weight * place.bias_m;
  const Mat2 drift_weight = sums.drift - sums.position_drift * inverse * sums.position_drift;
  const Vec2 drift_right = sums.drift_right - sums.position_drift * move_m + drift_weight * place.drift_m_s;

  Suspicion suspicion;
  suspicion.bias_variance_m2 = 1 / (bias_weight + 1 / square(kSuspectBiasM));
  suspicion.bias_chi2 = square(bias_right) * suspicion.bias_variance_m2;
  suspicion.drift_chi2 =
      drift_right.dot((drift_weight + Mat2::Identity() / square(kSuspectDriftMS)).inverse() * drift_right);
  suspicion.outlier_share = sums.outliers / sums.count;
  suspicion.misfit = sums.misfit / sums.count;
  return suspicion;
}

}  // namespace

BySlot<Suspicion> examine(const RangeGraph& graph, const Layout& layout) {
  constexpr double kMostSigmas2 = 100;
  BySlot<Sums> sums;
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range)) continue;
    const Misfit misfit = layout.misfit(range);
    const double weight = misfit.weight();
    const Vec2 weighted = weight * misfit.gradient;
    const Mat2 outer = weighted * misfit.gradient.transpose();
    const double sigmas2 = misfit.sigmas2();
    const auto add = [&](Sums& own, const Vec2& towards) {
      own.position += outer;
      own.position_drift += outer * range.dt_s;
      own.drift += outer * square(range.dt_s);
      own.position_bias += towards;
      own.bias += weight;
      own.position_right += towards * misfit.residual_m;
      own.drift_right += towards * (misfit.residual_m * range.dt_s);
      own.bias_right += weight * misfit.residual_m;
      own.count += 1;
      own.outliers += is_outlier(misfit) ? 1 : 0;
      own.misfit += std::min(sigmas2, kMostSigmas2);
    };
    add(sums[range.to], weighted);
    add(sums[range.from], -weighted);
  }
  BySlot<Suspicion> result;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (sums[slot].count > 0) result[slot] = judge(sums[slot], layout.places[slot]);
  }
  return result;
}

}  // namespace canopy::neighbourhood
