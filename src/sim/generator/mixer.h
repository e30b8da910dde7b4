// The satellites' part of the analogue signal.
//
// A strong signal is drawn on all of a burst's combs. A weak one is drawn on a few, at an amplitude that
// makes up for the rest. Every correlation then has the right mean, and what the gaps add are aliases, spread
// over the band, which stand in for a small share of the thermal noise.
#pragma once

#include "generator/combs.h"
#include "generator/phasor.h"
#include "generator/sampled_code.h"
#include "world/random.h"

namespace canopy::generator {

class Mixer {
 public:
  // The aliases of one code have at most `alias_share` of the thermal noise's power. Zero draws every sample.
  Mixer(const Channel& channel, double alias_share);

  const Combs& combs() const { return combs_; }
  // A value of 1 will stand for an amplitude of `unit`. The slot must last until the next call.
  void enter_slot(const Slot& slot, double unit);
  // The power of all the aliases, over that of the thermal noise.
  double alias_power() const { return alias_power_; }
  // `dither`, in [0, 1), is added to code positions, in steps of the code tables, before rounding down.
  void enter_burst(double start_s, double dither, world::Key key);
  // Adds every satellite to one of Combs::runs().
  void add_to(std::size_t run, std::span<Chunk> chunks) const;

 private:
  // The data channel or the pilot of one satellite.
  struct Source {
    std::size_t arrival = 0;
    const SampledCode* code = nullptr;
    gnss::Code secondary{};  // empty for a data channel
    Complex share;           // of the amplitude, with the channel's phase
    // For the slot.
    int combs = 0;  // that it is drawn on
    std::int16_t gain = 0;
    float ray_scale = 0;
    // For the burst.
    int first_comb = 0;
    std::array<std::int64_t, kRays> steps{};
    std::array<Complex, kRays> ray_gains{};
    std::array<std::int8_t, 3> symbols{};
    std::array<double, 2> edge_samples{};
  };

  void place(Source& source, double dither) const;
  Waveform waveform_of(const Source& source, int first) const;

  int samples_per_frame_;
  double sample_s_;
  Combs combs_;
  double alias_share_;
  std::vector<Source> sources_;
  const Slot* slot_ = nullptr;
  std::vector<FixedCarrier> carriers_;  // of each arrival, along a comb
  double alias_power_ = 0;
  double start_s_ = 0;
  std::vector<Waveform> waveforms_;           // of the burst, by run
  std::vector<std::size_t> first_waveforms_;  // of each run, and then their count
};

}  // namespace canopy::generator
