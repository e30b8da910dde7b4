#include "integrity/storm_search.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "integrity/storm_search.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::integrity::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using Floats = hn::CappedTag<float, StormSubsets::kPadding>;
using Lanes = hn::Vec<Floats>;

HWY_INLINE Lanes each(float value) { return hn::Set(Floats(), value); }

// One of the peers' ranges in each lane, as CorrectedSolution has them.
struct Ranges {
  // An implicit constructor would not be compiled for the instruction set.
  HWY_INLINE Ranges() {}  // NOLINT(modernize-use-equals-default)

  Lanes gains[2];
  Lanes shared[2];
};

// The solution beside one subset in each lane.
struct Solutions {
  HWY_INLINE Solutions() {}  // NOLINT(modernize-use-equals-default)

  Lanes from_fix_m[2];
  Lanes plane_m2[3];
  Lanes cross_m2[3];
};

HWY_INLINE Solutions without(Solutions from, const Ranges& range, Lanes error_m, Lanes variance_m2) {
  for (int axis = 0; axis < 2; ++axis) {
    const Lanes spread = range.gains[axis] * variance_m2;
    from.from_fix_m[axis] += range.gains[axis] * error_m;
    from.plane_m2[axis] += spread * range.gains[axis];
    from.cross_m2[axis] += (spread + spread) * range.shared[axis];
    from.cross_m2[2] += spread * range.shared[1 - axis];
  }
  from.plane_m2[2] += range.gains[0] * variance_m2 * range.gains[1];
  return from;
}

// The major variance times its quantile, which is that of Quantiles::towards_plane().
HWY_INLINE Lanes squared_radius_m2(const Lanes (&m2)[3], const Quantiles& quantiles) {
  constexpr float kLeastM2 = 1e-6F;
  const Lanes difference = m2[0] - m2[1];
  const Lanes spread = hn::Sqrt(difference * difference + each(4) * m2[2] * m2[2]) + each(kLeastM2);
  const Lanes major = each(0.5) * (m2[0] + m2[1] + spread);
  const Lanes of_ellipse = each(static_cast<float>(quantiles.line)) + (major - spread) / spread;
  return major * hn::Min(of_ellipse, each(static_cast<float>(quantiles.plane)));
}

}  // namespace

float widest_kernel(const CorrectedSolution& solution, const StormSubsets& subsets) {
  const Floats d;
  const auto lanes = static_cast<Eigen::Index>(hn::Lanes(d));
  Solutions whole;
  for (int axis = 0; axis < 2; ++axis) whole.from_fix_m[axis] = each(solution.from_fix_m[axis]);
  for (int k = 0; k < 3; ++k) {
    whole.plane_m2[k] = each(solution.plane_m2[k]);
    whole.cross_m2[k] = each(solution.cross_m2[k]);
  }
  Lanes widest_m = each(0);
  Eigen::Index start = 0;  // of the column in the subsets' arrays
  for (const StormSubsets::Column& column : subsets.columns) {
    Ranges first;
    for (int axis = 0; axis < 2; ++axis) {
      first.gains[axis] = each(solution.gains[axis][column.first]);
      first.shared[axis] = each(solution.shared[axis][column.first]);
    }
    const Solutions single = without(whole, first, each(column.error_m), each(column.variance_m2));
    for (Eigen::Index row = 0; row < column.seconds; row += lanes) {
      const auto load = [&](const Eigen::ArrayXXf& array)
                            HWY_ATTR { return hn::LoadU(d, array.data() + start + row); };
      const Lanes link = load(subsets.links);
      Ranges second;
      for (int axis = 0; axis < 2; ++axis) {
        second.gains[axis] = hn::LoadU(d, solution.gains[axis] + row) - link * first.gains[axis];
        second.shared[axis] = hn::LoadU(d, solution.shared[axis] + row) - link * first.shared[axis];
      }
      const Solutions pairs = without(single, second, load(subsets.errors_m), load(subsets.variances_m2));
      // The device may have the peers' excess paths, or those of another room.
      const Lanes share = load(subsets.shares);
      Lanes apart_m2[3];
      Lanes together_m2[3];
      for (int k = 0; k < 3; ++k) {
        apart_m2[k] = each(solution.own_m2[k]) + share * pairs.plane_m2[k];
        together_m2[k] = apart_m2[k] + share * pairs.cross_m2[k];
      }
      const Lanes level_m =
          hn::Sqrt(pairs.from_fix_m[0] * pairs.from_fix_m[0] + pairs.from_fix_m[1] * pairs.from_fix_m[1]) +
          hn::Sqrt(hn::Max(squared_radius_m2(apart_m2, subsets.quantiles),
                           squared_radius_m2(together_m2, subsets.quantiles)));
      // Not-a-number counts as no bound at all.
      const Lanes known_m = hn::IfThenElse(level_m >= each(0), level_m, each(HUGE_VALF));
      widest_m = hn::Max(widest_m, hn::IfThenElseZero(hn::FirstN(d, column.seconds - row), known_m));
    }
    start += subsets.links.rows();
  }
  return hn::GetLane(hn::MaxOfLanes(d, widest_m));
}

}  // namespace canopy::integrity::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::integrity {

HWY_EXPORT(widest_kernel);

StormSubsets::StormSubsets(const PooledStorm& storm) : quantiles(Quantiles::of_gaussian(storm.risk)) {
  const Eigen::MatrixXd& normal = storm.residuals.normal;
  const Eigen::VectorXd& right = storm.residuals.right;
  const Eigen::Index count = right.size();
  const bool has_first = storm.wrong_satellites > 1;
  if (!has_first) columns.push_back({.seconds = count});
  for (Eigen::Index i = 1; has_first && i < count; ++i)
    columns.push_back(
        {i, i, static_cast<float>(right[i] / normal(i, i)), static_cast<float>(1 / normal(i, i))});
  for (Eigen::ArrayXXf* array : {&errors_m, &variances_m2, &links, &shares})
    array->setZero((count + kPadding - 1) / kPadding * kPadding, std::ssize(columns));
  for (Eigen::Index c = 0; const Column& column : columns) {
    const Eigen::Index i = column.first;
    for (Eigen::Index j = 0; j < column.seconds; ++j) {
      const double link = has_first ? normal(j, i) / normal(i, i) : 0;
      const double variance_m2 = 1 / (normal(j, j) - link * normal(j, i));
      links(j, c) = static_cast<float>(link);
      variances_m2(j, c) = static_cast<float>(variance_m2 > 0 ? variance_m2 : kUnbounded);
      errors_m(j, c) = static_cast<float>((right[j] - link * right[i]) * variance_m2);
      shares(j, c) = static_cast<float>(storm.shares(j, has_first ? i : j));
    }
    ++c;
  }
}

double widest_level_m(const CorrectedSolution& solution, const StormSubsets& subsets) {
  return HWY_DYNAMIC_DISPATCH(widest_kernel)(solution, subsets);
}

}  // namespace canopy::integrity
#endif
