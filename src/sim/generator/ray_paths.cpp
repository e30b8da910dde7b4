#include "generator/ray_paths.h"

#include "generator/phasor.h"

namespace canopy::generator {

Symbols symbols_of(const Arrival& arrival, const gnss::Code& secondary) {
  const int size = secondary.size();
  if (size == 0) return arrival.data;
  Symbols signs;
  auto chip = static_cast<int>((arrival.symbol + size - 1) % size);
  for (std::int8_t& sign : signs) {
    sign = secondary[chip];
    chip = chip + 1 < size ? chip + 1 : 0;
  }
  return signs;
}

// Steps of the golden ratio cover the interval evenly, so the tables' rounding averages out fast.
RayPaths::Burst::Burst(std::int64_t index)
    : in_slot(static_cast<int>(index % (kMsPerSlot / kBurstFrames))),
      dither(static_cast<std::uint32_t>(index) * 0x9E3779B9U >> (32 - kFractionBits)) {}

void RayPaths::enter_slot(const Arrival& arrival, const CodeLayout& layout, double sample_s,
                          double carrier_hz) {
  constexpr double kBurstS = kBurstFrames * 1e-3;
  // The code is right in the middle of each burst.
  const double first_chips = arrival.chips_at(kBurstS / 2) - kBurstS / 2 * gnss::kChipRateHz;
  const std::int64_t period = layout.steps_per_period() << kFractionBits;
  const double chip_steps = static_cast<double>(period) / gnss::signal_of(arrival.id).code_chips;
  for (int k = 0; k < kRays; ++k) {
    const Wave& wave = arrival.rays[k].carrier;
    auto steps = static_cast<std::int64_t>((first_chips - arrival.rays[k].delay_chips) * chip_steps);
    if (steps < -period) steps %= period;
    steps_[k] = steps + 2 * period;
    phases_[k] = to_phase(wave.cycles + (wave.frequency_hz - carrier_hz) * (kBurstS / 2));
    burst_turns_[k] = to_phase(wave.frequency_hz * kBurstS);
  }
  burst_steps_ = static_cast<std::int64_t>(arrival.chip_rate_hz * kBurstS * chip_steps);
  sample_turn_ = to_phase(carrier_hz * sample_s);

  // Echoes are too little late to move a symbol's edge, but a reflection may not be.
  const double per_chip = 1.0 / chips_per_symbol(arrival.id.system);
  symbols_ =
      static_cast<float>(1 + first_chips * per_chip - std::min(arrival.rays[0].delay_chips * per_chip, 0.5));
  burst_symbols_ = static_cast<float>(arrival.chip_rate_hz * kBurstS * per_chip);
  symbol_strides_ = static_cast<float>(1 / (per_chip * gnss::kChipRateHz * sample_s * layout.stride()));
  per_stride_ = 1.0F / static_cast<float>(layout.stride());
}

}  // namespace canopy::generator
