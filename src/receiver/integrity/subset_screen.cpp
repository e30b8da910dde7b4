#include "integrity/subset_screen.h"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "integrity/subset_screen.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::integrity::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;
using Doubles = hn::CappedTag<double, Downdates::kPadding>;
using Vector = hn::Vec<Doubles>;

HWY_INLINE Vector all(double value) { return hn::Set(Doubles(), value); }

// One measurement in each lane, as a row of Downdates::terms().
struct Measurements {
  // An implicit constructor would not be compiled for the instruction set.
  HWY_INLINE Measurements() {}  // NOLINT(modernize-use-equals-default)

  Vector terms[Downdates::kTerms];
  Vector variance;
};

// What the screen needs of one Subset in each lane.
struct Subsets {
  HWY_INLINE Subsets() {}  // NOLINT(modernize-use-equals-default)

  Vector states[3][4];  // by axis: the position, and the three shifts by the ionosphere
  Vector variances[3];
};

HWY_INLINE Subsets less(Subsets from, const Measurements& left_out) {
  const Vector weight = all(1) / hn::Max(left_out.variance, all(Downdates::kUncheckedM2));
  for (int axis = 0; axis < 3; ++axis) {
    const Vector step = left_out.terms[axis] * weight;
    for (int k = 0; k < 4; ++k) from.states[axis][k] -= step * left_out.terms[3 + k];
    from.variances[axis] += step * left_out.terms[axis];
  }
  return from;
}

HWY_INLINE auto are_covered(const Subsets& subsets, const SubsetScreen& screen,
                            const Separation& separation) {
  const auto& states = subsets.states;
  const auto in_plane = [&](int a, int b)
                            HWY_ATTR { return states[0][a] * states[0][b] + states[1][a] * states[1][b]; };
  const auto squared = [](const SubsetScreen::Radius& radius, Vector variance, Vector shifts) HWY_ATTR {
    return all(radius.base_m2) + all(radius.by_variance) * variance + all(radius.by_ionosphere) * shifts;
  };
  const auto& up = states[kUp];
  const Vector plane_m2 = squared(screen.horizontal, subsets.variances[0] + subsets.variances[1],
                                  in_plane(1, 1) + in_plane(2, 2) + in_plane(3, 3));
  const Vector up_m2 =
      squared(screen.vertical, subsets.variances[kUp], up[1] * up[1] + up[2] * up[2] + up[3] * up[3]);

  Vector plane_bias_m = all(screen.allowance.plane_m);
  Vector up_bias_m = all(screen.allowance.up_m);
  if (const double* sigmas = screen.allowance.ionosphere_sigmas.data();
      sigmas[0] != 0 || sigmas[1] != 0 || sigmas[2] != 0) {
    for (int k = 1; k < 4; ++k) {
      plane_bias_m += all(std::abs(sigmas[k - 1])) * hn::Sqrt(in_plane(k, k));
      up_bias_m += hn::Abs(all(sigmas[k - 1]) * up[k]);
    }
  }
  const auto holds = [&](const ProtectionLevels& levels, const double* point_m) HWY_ATTR {
    const Vector east_m = states[0][0] - all(point_m[0]);
    const Vector north_m = states[1][0] - all(point_m[1]);
    const Vector apart_m2 = east_m * east_m + north_m * north_m;
    const Vector room_m = all(levels.horizontal.metres) - plane_bias_m;
    const Vector spare_m2 = room_m * room_m - apart_m2 - plane_m2;
    const Vector up_room_m = all(levels.vertical.metres) - up_bias_m - hn::Abs(up[0] - all(point_m[kUp]));
    return hn::And(hn::And(hn::And(room_m > all(0), spare_m2 > all(0)),
                           spare_m2 * spare_m2 >= all(4) * apart_m2 * plane_m2),
                   hn::And(up_room_m > all(0), up_room_m * up_room_m >= up_m2));
  };
  return hn::And(holds(separation.levels, screen.fix_m.data()),
                 holds(separation.about_centre, separation.centre_m.data()));
}

void screen_kernel(const Downdates& fit, int wrong, const SubsetScreen& screen, const Separation& separation,
                   const std::function<void(Eigen::Index, Eigen::Index)>& visit) {
  const Doubles d;
  const auto lanes = static_cast<Eigen::Index>(hn::Lanes(d));
  const auto& terms = fit.terms();
  const Eigen::MatrixXd& covariance = fit.misfit_covariance();
  Subsets whole;
  for (int axis = 0; axis < 3; ++axis) {
    whole.states[axis][0] = all(fit.all().position_m[axis]);
    for (int k = 0; k < 3; ++k) whole.states[axis][k + 1] = all(fit.all().ionosphere_m(axis, k));
    whole.variances[axis] = all(axis == kUp ? fit.all().up_m2 : fit.all().plane_m2(axis, axis));
  }
  // The lanes leave out the measurements before `first`, and that one too if two are wrong.
  for (Eigen::Index first = wrong > 1 ? 1 : fit.time(); first < fit.time() + (wrong > 1 ? 0 : 1); ++first) {
    Measurements one;
    for (int k = 0; k < Downdates::kTerms; ++k) one.terms[k] = all(wrong > 1 ? terms(first, k) : 0);
    one.variance = all(covariance(first, first));
    const Subsets single = less(whole, one);
    const Vector weight = all(wrong > 1 ? 1 / covariance(first, first) : 0);
    for (Eigen::Index second = 0; second < first; second += lanes) {
      const Vector shared = hn::LoadU(d, &covariance.coeffRef(second, first));
      const Vector link = shared * weight;
      Measurements other;
      for (int k = 0; k < Downdates::kTerms; ++k)
        other.terms[k] = hn::LoadU(d, &terms.coeffRef(second, k)) - link * one.terms[k];
      other.variance = hn::LoadU(d, &terms.coeffRef(second, Downdates::kTerms)) - link * shared;
      const auto open =
          hn::AndNot(are_covered(less(single, other), screen, separation), hn::FirstN(d, first - second));
      if (hn::AllFalse(d, open)) continue;
      std::array<std::uint8_t, 8> bits{};
      hn::StoreMaskBits(d, open, bits.data());
      for (unsigned rest = bits[0]; rest != 0; rest &= rest - 1)
        visit(first, second + std::countr_zero(rest));
    }
  }
}

}  // namespace canopy::integrity::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::integrity {

HWY_EXPORT(screen_kernel);

void for_each_uncovered(const Downdates& fit, int wrong, const SubsetScreen& screen,
                        const Separation& separation, const std::function<void(const Subset&)>& visit) {
  const auto visit_pair = [&](Eigen::Index first, Eigen::Index second) {
    visit(first < fit.time() ? fit.without(fit.without(first), first, second) : fit.without(second));
  };
  HWY_DYNAMIC_DISPATCH(screen_kernel)(fit, wrong, screen, separation, visit_pair);
}

}  // namespace canopy::integrity
#endif
