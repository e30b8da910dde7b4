#include "dsp/conditioning/decimator.h"

#include "dsp/kernels/fir_kernels.h"

namespace canopy::dsp {

std::span<const hal::Sample> Decimator::frame(std::int64_t index) {
  if (const auto held = ring_.find(index); !held.empty()) return held;
  const std::span<const hal::Sample> wide = source_.frame(index);
  if (wide.size() != kWideFrame) return {};
  const std::span<hal::Sample> narrow = ring_.claim(index);
  halve_rate(wide.first<kWideFrame>(), narrow.first<kFrame>());
  return narrow;
}

}  // namespace canopy::dsp
