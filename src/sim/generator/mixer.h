// Makes the samples of any slot: all of a burst is added up in 16 bits, and then quantised.
#pragma once

#include "generator/sources.h"
#include "world/random.h"

namespace canopy::generator {

class Mixer {
 public:
  // As for Sources.
  Mixer(const Channel& channel, double alias_share);

  // The stride of its sources' tables.
  int stride() const { return combs_.count(); }

  // The slot must last until the next call.
  void enter_slot(const Slot& slot);
  // The index counts from the oscillator's start, and the key is the burst's own.
  void enter_burst(std::int64_t index, world::Key key);
  void fill(int frame_of_burst, std::span<hal::Sample> out, Write write) const;

 private:
  // The waveforms of a burst, by run.
  struct Draws {
    std::vector<Waveform> waveforms;
    std::vector<std::size_t> firsts;  // of each run, and then their count
  };

  void deal(world::Key key, const RayPaths::Burst& burst, Draws& draws) const;

  int rate_hz_;
  Combs combs_;
  Sources sources_;
  std::vector<FixedCarrier> carriers_;  // of each arrival, along a comb
  const Slot* slot_ = nullptr;
  double unit_ = 1;  // the amplitude that gain control turns into 1, before jammers
  std::vector<hal::Sample> burst_;
};

}  // namespace canopy::generator
