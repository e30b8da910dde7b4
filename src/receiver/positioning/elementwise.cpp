#include "positioning/elementwise.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "positioning/elementwise.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/contrib/math/math-inl.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::device::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;
using Doubles = hn::ScalableTag<double>;

template <typename Function>
HWY_INLINE void replace_all(double* values, std::size_t count, const Function& function) {
  const Doubles d;
  const std::size_t lanes = hn::Lanes(d);
  for (; count >= lanes; count -= lanes, values += lanes)
    hn::StoreU(function(hn::LoadU(d, values)), d, values);
  if (count == 0) return;
  HWY_ALIGN double rest[HWY_LANES(double)];
  hn::Store(hn::Set(d, 1), d, rest);
  std::copy_n(values, count, rest);
  hn::Store(function(hn::Load(d, rest)), d, rest);
  std::copy_n(rest, count, values);
}

void sines_kernel(double* values, std::size_t count) {
  replace_all(values, count, [](hn::Vec<Doubles> x) HWY_ATTR { return hn::Sin(Doubles(), x); });
}
void cosines_kernel(double* values, std::size_t count) {
  replace_all(values, count, [](hn::Vec<Doubles> x) HWY_ATTR { return hn::Cos(Doubles(), x); });
}
void logarithms_kernel(double* values, std::size_t count) {
  replace_all(values, count, [](hn::Vec<Doubles> x) HWY_ATTR { return hn::Log(Doubles(), x); });
}

}  // namespace canopy::device::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::device {

HWY_EXPORT(sines_kernel);
HWY_EXPORT(cosines_kernel);
HWY_EXPORT(logarithms_kernel);

void take_sines(Eigen::Ref<Eigen::ArrayXd> values) {
  HWY_DYNAMIC_DISPATCH(sines_kernel)(values.data(), values.size());
}
void take_cosines(Eigen::Ref<Eigen::ArrayXd> values) {
  HWY_DYNAMIC_DISPATCH(cosines_kernel)(values.data(), values.size());
}
void take_logarithms(Eigen::Ref<Eigen::ArrayXd> values) {
  HWY_DYNAMIC_DISPATCH(logarithms_kernel)(values.data(), values.size());
}

}  // namespace canopy::device
#endif
