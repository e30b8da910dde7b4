#include "positioning/clock_kernels.h"

#include <algorithm>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "positioning/clock_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::device::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;
using Eigen::Index;

// Two vectors at a time, so that one addition need not wait for the last.
using ClockTag = hn::CappedTag<float, kProfileClocks / 2>;
constexpr float kEndless = std::numeric_limits<float>::infinity();

template <typename Tag>
HWY_INLINE void find_starts(Tag d, const double* steps, double most, std::int32_t* starts) {
  const hn::Rebind<std::int32_t, Tag> whole;
  const auto row = hn::Round(hn::LoadU(d, steps)) + hn::Set(d, most);
  // The comparison also keeps a step that is no number within the column.
  const auto held = hn::IfThenElseZero(row > hn::Zero(d), hn::Min(row, hn::Set(d, 2 * most)));
  hn::StoreU(hn::DemoteTo(whole, held), whole, starts);
}

// The row of each profile's first clock at each place, in a column of this length.
void starts_kernel(const double* steps, std::size_t count, Index length, std::int32_t* starts) {
  const hn::ScalableTag<double> d;
  const Index most = (length - kProfileClocks) / 2;
  std::size_t i = 0;
  for (; i + hn::Lanes(d) <= count; i += hn::Lanes(d)) find_starts(d, steps + i, most, starts + i);
  for (; i < count; ++i) find_starts(hn::CappedTag<double, 1>(), steps + i, most, starts + i);
}

HighestSum highest_kernel(const Eigen::ArrayXXf& powers, const std::int32_t* starts, Index places) {
  const ClockTag d;
  const std::size_t lanes = hn::Lanes(d);
  HighestSum best{.sum = -kEndless};
  HWY_ALIGN float sums[kProfileClocks];
  for (Index place = 0; place < places; ++place, starts += powers.cols()) {
    auto highest = hn::Set(d, -kEndless);
    for (std::size_t clock = 0; clock < kProfileClocks; clock += 2 * lanes) {
      auto first = hn::Zero(d);
      auto second = hn::Zero(d);
      const float* column = powers.data() + clock;
      for (Index i = 0; i < powers.cols(); ++i, column += powers.rows()) {
        first += hn::LoadU(d, column + starts[i]);
        second += hn::LoadU(d, column + starts[i] + lanes);
      }
      hn::Store(first, d, sums + clock);
      hn::Store(second, d, sums + clock + lanes);
      highest = hn::Max(highest, hn::Max(first, second));
    }
    if (hn::AllFalse(d, highest > hn::Set(d, best.sum))) continue;
    const float* const at = std::max_element(sums, sums + kProfileClocks);
    best = {place, static_cast<int>(at - sums), *at};
  }
  return best;
}

float shortfall_kernel(const Eigen::ArrayXXf& powers, const std::int32_t* starts, Index places,
                       const float* wanted, int left_out) {
  const ClockTag d;
  auto least = hn::Set(d, kEndless);
  for (Index place = 0; place < places; ++place, starts += powers.cols()) {
    for (std::size_t clock = 0; clock < kProfileClocks; clock += hn::Lanes(d)) {
      auto sum = hn::Zero(d);
      auto largest = hn::Zero(d);
      auto next = hn::Zero(d);
      const float* column = powers.data() + clock;
      for (Index i = 0; i < powers.cols(); ++i, column += powers.rows()) {
        const auto lacking = hn::Set(d, wanted[i]) - hn::LoadU(d, column + starts[i]);
        sum += lacking;
        next = hn::Max(next, hn::Min(largest, lacking));
        largest = hn::Max(largest, lacking);
      }
      if (left_out > 0) sum -= largest;
      if (left_out > 1) sum -= next;
      least = hn::Min(least, sum);
    }
  }
  return hn::GetLane(hn::MinOfLanes(d, least));
}

}  // namespace canopy::device::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::device {

HWY_EXPORT(starts_kernel);
HWY_EXPORT(highest_kernel);
HWY_EXPORT(shortfall_kernel);

namespace {

Eigen::ArrayXi starts_of(const Eigen::ArrayXXf& powers, const Eigen::MatrixXd& steps) {
  Eigen::ArrayXi starts(steps.size());
  HWY_DYNAMIC_DISPATCH(starts_kernel)(steps.data(), steps.size(), powers.rows(), starts.data());
  return starts;
}

}  // namespace

HighestSum highest_sum(const Eigen::ArrayXXf& powers, const Eigen::MatrixXd& steps) {
  return HWY_DYNAMIC_DISPATCH(highest_kernel)(powers, starts_of(powers, steps).data(), steps.cols());
}

float least_shortfall(const Eigen::ArrayXXf& powers, const Eigen::MatrixXd& steps,
                      std::span<const float> wanted, int left_out) {
  return HWY_DYNAMIC_DISPATCH(shortfall_kernel)(powers, starts_of(powers, steps).data(), steps.cols(),
                                                wanted.data(), left_out);
}

}  // namespace canopy::device
#endif
