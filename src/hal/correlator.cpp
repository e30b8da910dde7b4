#include "hal/correlator.h"

#include <cmath>

namespace canopy::hal {

void Correlator::correlate_shifts(std::span<const Replica> pilots, int shifts,
                                  std::span<std::complex<float>> prompts, std::span<float> fills) {
  const float quarter_scale = 1 / std::sqrt(static_cast<float>(kQuarters));
  std::vector<Replica> shifted(shifts);
  std::vector<BlockGrid> grids(shifts);
  for (std::size_t r = 0; r < pilots.size(); ++r) {
    const double period_chips = gnss::signal_of(pilots[r].system).tiered_period_ms() * gnss::kChipsPerMs;
    for (int k = 0; k < shifts; ++k) {
      shifted[k] = pilots[r];
      shifted[k].code_phase_chips =
          std::fmod(pilots[r].code_phase_chips + k * gnss::kChipsPerMs, period_chips);
    }
    correlate(shifted, grids);
    for (int k = 0; k < shifts; ++k) {
      std::complex<float>& prompt = prompts[r * shifts + k] = 0;
      fills[r] = 0;
      for (int quarter = 0; quarter < kQuarters; ++quarter) {
        prompt += quarter_scale * grids[k].cells[quarter][kPromptTap];
        fills[r] += grids[k].fill[quarter] / kQuarters;
      }
    }
  }
}

}  // namespace canopy::hal
