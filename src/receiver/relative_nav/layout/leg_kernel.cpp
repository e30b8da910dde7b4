#include "relative_nav/layout/leg_kernel.h"

#include "relative_nav/layout/layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "relative_nav/layout/leg_kernel.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::relative_nav::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;

// `sums` gets the lower triangle of the normal matrix by rows, and then the right side.
void leg_kernel(std::span<const LegBlock> legs, const LegQuestion& question, double* sums) {
  const hn::CappedTag<float, LegBlock::kLanes> d;
  using Vector = hn::Vec<decltype(d)>;
  const auto all = [&](double value) HWY_ATTR { return hn::Set(d, static_cast<float>(value)); };
  Vector totals[9];
  for (Vector& total : totals) total = hn::Zero(d);
  for (const LegBlock& block : legs) {
    for (std::size_t lane = 0; lane < LegBlock::kLanes; lane += hn::Lanes(d)) {
      const auto load = [&](const LegBlock::Lanes& values) HWY_ATTR { return hn::LoadU(d, &values[lane]); };
      Vector way[3];
      Vector squares = hn::Zero(d);
      for (int axis = 0; axis < 3; ++axis) {
        way[axis] = all(question.position_m[axis]) - load(block.partner_m[axis]);
        if (axis < 2) way[axis] += all(question.drift_m_s[axis]) * load(block.dt_s);
        squares += way[axis] * way[axis];
      }
      const Vector distance = hn::Sqrt(squares) + all(1e-6);
      const Vector inverse = all(1) / distance;
      for (Vector& part : way) part *= inverse;
      if (!question.fits_height) way[2] = all(question.fits_bias ? 1 : 0);

      const Vector residual = load(block.length_m) - distance - all(question.bias_m);
      const Vector residual2 = residual * residual;
      const Vector variance = load(block.variance_m2) + all(question.slack_m2 + 1e-9);
      const Vector if_short = variance + residual2 * all(1 / RangeResidual::kShortScale2);
      const Vector if_long = hn::Max(
          variance, hn::Min(all(kMostExcessM) * residual, residual2 * residual2 / (all(4) * variance)));
      const auto is_long = residual > hn::Zero(d);
      Vector weight = load(block.share) / hn::IfThenElse(is_long, if_long, if_short);
      if (question.ignores_long) weight = hn::IfThenZeroElse(is_long, weight);
      for (int row = 0, at = 0; row < 3; ++row) {
        const Vector weighted = weight * way[row];
        for (int column = 0; column <= row; ++column) totals[at++] += weighted * way[column];
        totals[6 + row] += weighted * residual;
      }
    }
  }
  for (int i = 0; i < 9; ++i) sums[i] = hn::GetLane(hn::SumOfLanes(d, totals[i]));
}

}  // namespace canopy::relative_nav::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::relative_nav {

HWY_EXPORT(leg_kernel);

LegNormals leg_normals(std::span<const LegBlock> legs, const LegQuestion& question) {
  std::array<double, 9> sums{};
  HWY_DYNAMIC_DISPATCH(leg_kernel)(legs, question, sums.data());
  return {Mat3{{sums[0], sums[1], sums[3]}, {sums[1], sums[2], sums[4]}, {sums[3], sums[4], sums[5]}},
          {sums[6], sums[7], sums[8]}};
}

}  // namespace canopy::relative_nav
#endif
