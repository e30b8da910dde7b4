#include "positioning/clock_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "positioning/clock_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::device::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;

// Two vectors at a time, so that one addition need not wait for the last.
using ClockTag = hn::CappedTag<float, kProfileClocks / 2>;

void sum_clocks_kernel(std::span<const float* const> rows, float* sums) {
  const ClockTag d;
  const std::size_t lanes = hn::Lanes(d);
  for (std::size_t clock = 0; clock < kProfileClocks; clock += 2 * lanes) {
    auto first = hn::Zero(d);
    auto second = hn::Zero(d);
    for (const float* row : rows) {
      first = hn::Add(first, hn::LoadU(d, row + clock));
      second = hn::Add(second, hn::LoadU(d, row + clock + lanes));
    }
    hn::StoreU(first, d, sums + clock);
    hn::StoreU(second, d, sums + clock + lanes);
  }
}

void shortfall_kernel(std::span<const float* const> rows, const float* wanted, int left_out, float* sums) {
  const ClockTag d;
  for (std::size_t clock = 0; clock < kProfileClocks; clock += hn::Lanes(d)) {
    auto sum = hn::Zero(d);
    auto largest = hn::Zero(d);
    auto next = hn::Zero(d);
    for (std::size_t i = 0; i < rows.size(); ++i) {
      const auto lacking = hn::Sub(hn::Set(d, wanted[i]), hn::LoadU(d, rows[i] + clock));
      sum = hn::Add(sum, lacking);
      next = hn::Max(next, hn::Min(largest, lacking));
      largest = hn::Max(largest, lacking);
    }
    if (left_out > 0) sum = hn::Sub(sum, largest);
    if (left_out > 1) sum = hn::Sub(sum, next);
    hn::StoreU(sum, d, sums + clock);
  }
}

}  // namespace canopy::device::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::device {

HWY_EXPORT(sum_clocks_kernel);
HWY_EXPORT(shortfall_kernel);

ClockSums sum_by_clock(std::span<const float* const> rows) {
  ClockSums sums{};
  HWY_DYNAMIC_DISPATCH(sum_clocks_kernel)(rows, sums.data());
  return sums;
}

ClockSums shortfall_by_clock(std::span<const float* const> rows, std::span<const float> wanted,
                             int left_out) {
  ClockSums sums{};
  HWY_DYNAMIC_DISPATCH(shortfall_kernel)(rows, wanted.data(), left_out, sums.data());
  return sums;
}

}  // namespace canopy::device
#endif
