#include "generator/correlator/field_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "generator/correlator/field_kernels.cpp"
#include <hwy/foreach_target.h>
// This must come after foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::generator::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

using Floats = hn::CappedTag<float, 16>;

HWY_INLINE hn::Vec<Floats> filtered(const Field& field, std::size_t lag) {
  const Floats d;
  const auto at = [&](std::size_t k) HWY_ATTR { return hn::LoadU(d, &field.white[lag + k]); };
  const auto near = hn::Add(hn::Mul(hn::Set(d, field.filter[0]), at(2)),
                            hn::Mul(hn::Set(d, field.filter[1]), hn::Add(at(1), at(3))));
  return hn::Add(near, hn::Mul(hn::Set(d, field.filter[2]), hn::Add(at(0), at(4))));
}

void add_squares(const Field& re, const Field& im, float sigma, const hal::LagProfile& amplitude,
                 hal::LagProfile& sum) {
  const Floats d;
  for (std::size_t lag = 0; lag < sum.size(); lag += hn::Lanes(d)) {
    const auto x = hn::Add(hn::LoadU(d, &amplitude[lag]), hn::Mul(hn::Set(d, sigma), filtered(re, lag)));
    const auto y = hn::Mul(hn::Set(d, sigma), filtered(im, lag));
    hn::StoreU(hn::Add(hn::LoadU(d, &sum[lag]), hn::Add(hn::Mul(x, x), hn::Mul(y, y))), d, &sum[lag]);
  }
}

void add_cubes(const Field& field, float mean, float sigma, float scale, hal::LagProfile& sum) {
  const Floats d;
  for (std::size_t lag = 0; lag < sum.size(); lag += hn::Lanes(d)) {
    const auto x =
        hn::Max(hn::Add(hn::Set(d, mean), hn::Mul(hn::Set(d, sigma), filtered(field, lag))), hn::Zero(d));
    hn::StoreU(hn::Add(hn::LoadU(d, &sum[lag]), hn::Mul(hn::Set(d, scale), hn::Mul(x, hn::Mul(x, x)))), d,
               &sum[lag]);
  }
}

}  // namespace canopy::generator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::generator {

HWY_EXPORT(add_squares);
HWY_EXPORT(add_cubes);

void add_squares(const Field& re, const Field& im, float sigma, const hal::LagProfile& amplitude,
                 hal::LagProfile& sum) {
  HWY_DYNAMIC_DISPATCH(add_squares)(re, im, sigma, amplitude, sum);
}

void add_cubes(const Field& field, float mean, float sigma, float scale, hal::LagProfile& sum) {
  HWY_DYNAMIC_DISPATCH(add_cubes)(field, mean, sigma, scale, sum);
}

}  // namespace canopy::generator
#endif
