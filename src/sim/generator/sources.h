// The satellites' codes as waveforms on combs, which are every so many samples of a burst.
//
// A strong signal is drawn on all of a burst's combs. A weak one is drawn on a few, at an amplitude that
// makes up for the rest. Every correlation then has the right mean, and what the gaps add are aliases, spread
// over the band, which stand in for a small share of the thermal noise.
#pragma once

#include "generator/combs.h"
#include "generator/sampled_code.h"

namespace canopy::generator {

// A source is the data channel or the pilot of one satellite.
class Sources {
 public:
  // A comb is every `stride`th sample. The aliases of one code have at most `alias_share` of the thermal
  // noise's power, and zero draws every sample.
  Sources(const Channel& channel, int stride, double alias_share);

  // In cycles from one sample of a comb to the next.
  double comb_cycles(const Arrival& arrival) const {
    return arrival.rays[0].carrier.frequency_hz * sample_s_ * stride_;
  }
  std::size_t size() const { return sources_.size(); }

  // Settles how many combs each source needs in this slot.
  void weigh(const Slot& slot);
  int combs(std::size_t source) const { return sources_[source].combs; }
  // The power of all the aliases, over that of the thermal noise.
  double alias_power() const { return alias_power_; }

  // For the slot that was weighed. A value of 1 will stand for an amplitude of `unit`. No waveform's gain is
  // under `least_gain`, so with largest_gain() they all have the same.
  void enter_slot(const Slot& slot, double unit, int least_gain = 1);
  int largest_gain(const Slot& slot, double unit) const;
  // The index counts from the oscillator's start.
  void enter_burst(std::int64_t index);
  // From this sample of the burst, which is at most a stride before its start. The carrier is the direct
  // path's, at kCarrierLevel, and starts at a phase of zero.
  void draw(std::size_t source, int first, Waveform& waveform) const;

 private:
  static constexpr int kFractionBits = 16;

  // As the slot starts. Phases count in 2^-32 cycles.
  struct Path {
    std::int64_t steps = 0;  // into the code's table, with kFractionBits
    std::uint32_t phase = 0;
    std::uint32_t burst_turn = 0;
    float amplitude = 0;
  };
  struct Source {
    std::size_t arrival = 0;
    const SampledCode* code = nullptr;
    gnss::Code secondary{};  // empty for a data channel
    double share = 0;        // of the amplitude
    double cycles = 0;       // of the channel's phase
    // For the slot.
    int combs = 0;
    std::array<Path, kRays> paths{};
    std::int64_t burst_steps = 0;
    std::uint32_t sample_turn = 0;
    std::array<std::int16_t, kSymbolsPerSlot> gains{};  // with the symbols' signs
    // Counted from the start of the first of those symbols.
    float symbols = 0;
    float burst_symbols = 0;
    float symbol_strides = 0;  // in one of them
  };

  // The product of a ray's gain and the source's, for a ray of amplitude 1.
  double scale_of(const Source& source, double unit) const;
  void enter_slot(const Arrival& arrival, double unit, int least_gain, Source& source) const;

  int stride_;
  float per_stride_;
  double sample_s_;
  double alias_share_;
  std::vector<Source> sources_;
  double alias_power_ = 0;
  int burst_ = 0;            // within the slot
  std::int64_t dither_ = 0;  // added to places in the codes' tables, before they are rounded down
};

}  // namespace canopy::generator
