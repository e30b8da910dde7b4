#include "generator/packed_code.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace canopy::generator {

const PackedCode& PackedCode::of(const SampledCode& data, const SampledCode* pilot, int stride) {
  static std::mutex mutex;
  static std::map<std::tuple<const SampledCode*, const SampledCode*, int>, PackedCode> tables;
  const std::scoped_lock lock(mutex);
  return tables.try_emplace({&data, pilot, stride}, data, pilot, stride).first->second;
}

PackedCode::PackedCode(const SampledCode& data, const SampledCode* pilot, int stride)
    : layout_(data.layout().with(stride, kCombRows)), values_(layout_.size()) {
  const float middle = (pilot != nullptr ? kMostOfTwoCodes : kMostOfOneCode) / 2.0F;
  int shift = 0;
  for (const SampledCode* code : {&data, pilot}) {
    if (code == nullptr) break;
    const float per_step = middle / static_cast<float>(code->peak());
    steps_[shift / kBitsOfTwoCodes] = 1 / (per_step * SampledCode::kUnit);
    // Each code has a dither of its own, which is the same wherever the table repeats a step.
    constexpr int kNamingValues = 16;
    world::Key key = world::Key().with("rounding");
    for (int k = 0; k < kNamingValues; ++k) key = key.with(*code->at(k) < 0 ? 1 : 0);
    layout_.for_each([&](std::size_t place, std::uint32_t step) {
      const auto dither = static_cast<float>(key.with(step).uniform());
      const float value = static_cast<float>(*code->at(code->layout().place(step))) * per_step + middle;
      values_[place] |= static_cast<int>(std::clamp(value + dither, 0.0F, 2 * middle)) << shift;
    });
    shift += kBitsOfTwoCodes;
  }
}

}  // namespace canopy::generator
