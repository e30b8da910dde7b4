// Where a satellite's rays are in its codes, carrier and symbols, in each burst of a slot.
#pragma once

#include "generator/combs.h"
#include "generator/sampled_code.h"

namespace canopy::generator {

// The signs of the symbols that are on the air in a slot, as Arrival::data counts them. `secondary` is a
// pilot's, or empty for a data channel.
Symbols symbols_of(const Arrival& arrival, const gnss::Code& secondary);

class RayPaths {
 public:
  struct Burst {
    Burst() = default;
    // The index counts from the oscillator's start.
    explicit Burst(std::int64_t index);

    int in_slot = 0;
    std::int64_t dither = 0;  // added to places in the codes' tables, before they are rounded down
  };

  // As a comb starts.
  struct Start {
    std::array<std::size_t, kRays> places;    // in the code's table
    std::array<std::uint32_t, kRays> phases;  // in 2^-32 cycles
    int symbol;                               // the first of three
    std::array<std::int16_t, 2> edges;        // the comb's first samples in the other two
  };

  // The mixer turns all rays at `carrier_hz`. Each one's own Doppler shift is right in the middle of a burst.
  void enter_slot(const Arrival& arrival, const CodeLayout& layout, double sample_s, double carrier_hz);
  // For a comb from this sample of the burst, which is at most a stride before the burst's start.
  Start start(const CodeLayout& layout, const Burst& burst, int first) const {
    Start start;
    const std::int64_t steps = burst.in_slot * burst_steps_ + burst.dither +
                               first * layout.steps_per_sample() * (std::int64_t{1} << kFractionBits);
    const std::uint32_t turn = static_cast<std::uint32_t>(first) * sample_turn_;
    for (int k = 0; k < kRays; ++k) {
      start.places[k] = layout.place(static_cast<std::uint32_t>((steps_[k] + steps) >> kFractionBits));
      start.phases[k] = phases_[k] + turn + static_cast<std::uint32_t>(burst.in_slot) * burst_turns_[k];
    }
    const float symbols = symbols_ + static_cast<float>(burst.in_slot) * burst_symbols_;
    start.symbol = static_cast<int>(symbols);
    const float first_strides = static_cast<float>(first) * per_stride_;
    for (int k = 0; k < std::ssize(start.edges); ++k) {
      const float strides =
          (static_cast<float>(start.symbol + k + 1) - symbols) * symbol_strides_ - first_strides;
      start.edges[k] = static_cast<std::int16_t>(std::clamp(strides + 1, 0.0F, 32767.0F));
    }
    return start;
  }

 private:
  static constexpr int kFractionBits = 16;

  // As the slot starts.
  std::array<std::int64_t, kRays> steps_{};  // into the code's table, with kFractionBits
  std::array<std::uint32_t, kRays> phases_{};
  float symbols_ = 0;  // from the start of the first of the slot's symbols

  std::array<std::uint32_t, kRays> burst_turns_{};
  std::uint32_t sample_turn_ = 0;
  std::int64_t burst_steps_ = 0;
  float burst_symbols_ = 0;
  float symbol_strides_ = 0;
  float per_stride_ = 0;
};

}  // namespace canopy::generator
