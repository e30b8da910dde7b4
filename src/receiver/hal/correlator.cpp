#include "hal/correlator.h"

#include <cmath>

namespace canopy::hal {

Replica shifted(Replica replica, int ms) {
  const double period_chips = gnss::signal_of(replica.system).tiered_period_ms() * gnss::kChipsPerMs;
  replica.code_phase_chips =
      std::fmod(replica.code_phase_chips + static_cast<double>(ms) * gnss::kChipsPerMs, period_chips);
  return replica;
}

bool is_well_formed(const Replica& replica) {
  const bool has_channel = replica.channel == Channel::kTracked || (replica.channel == Channel::kPageSync &&
                                                                    replica.system == gnss::System::kGalileo);
  return has_channel && gnss::index_of(replica.system) < gnss::kSystems.size() && replica.prn >= 1 &&
         replica.prn <= gnss::signal_of(replica.system).max_prn && std::isfinite(replica.code_phase_chips) &&
         std::isfinite(replica.carrier_cycles) && std::abs(replica.doppler_hz) <= kSampleRateHz / 2;
}

void Correlator::correlate_shifts(std::span<const Replica> pilots, int shifts,
                                  std::span<std::complex<float>> prompts, std::span<float> fills) {
  const float quarter_scale = 1 / std::sqrt(static_cast<float>(kQuarters));
  std::vector<Replica> replicas(shifts);
  std::vector<BlockGrid> grids(shifts);
  for (std::size_t r = 0; r < pilots.size(); ++r) {
    for (int k = 0; k < shifts; ++k) replicas[k] = shifted(pilots[r], k);
    correlate(replicas, grids);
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
