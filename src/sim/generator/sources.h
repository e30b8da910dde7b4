// The satellites' codes as waveforms on combs, which are every so many samples of a burst.
//
// A strong signal is drawn on all of a burst's combs. A weak one is drawn on a few, at an amplitude that
// makes up for the rest. Every correlation then has the right mean, and what the gaps add are aliases, spread
// over the band, which stand in for a small share of the thermal noise.
#pragma once

#include "generator/ray_paths.h"

namespace canopy::generator {

// The data channel or the pilot of one satellite.
struct Source {
  // All of a channel's, each data channel before its pilot.
  static std::vector<Source> all_of(const Channel& channel, int stride);

  // Over that of the thermal noise, if all of the code were in the band.
  double level(const Arrival& of, double sample_s) const { return of.power_hz * square(share) * sample_s; }

  std::size_t arrival = 0;
  const SampledCode* code = nullptr;
  gnss::Code secondary{};  // empty for a data channel
  double share = 0;        // of the amplitude
  double cycles = 0;       // of the channel's phase
};

// How many of `stride` combs keep the aliases of a code within `alias_share` of the thermal noise's power, of
// which the code has `power`. A share of zero takes them all.
inline int combs_needed(double power, int stride, double alias_share) {
  if (power <= 0) return 0;
  // Unlike std::ceil, this needs no call on any processor.
  const double combs = stride * (power / (power + alias_share));
  const auto whole = static_cast<int>(combs);
  return whole < combs ? whole + 1 : whole;
}

// Mixer's sources, each on combs of its own.
class Sources {
 public:
  // A comb is every `stride`th sample.
  Sources(const Channel& channel, int stride, double alias_share);

  // In cycles from one sample of a comb to the next.
  double comb_cycles(const Arrival& arrival) const {
    return arrival.rays[0].carrier.frequency_hz * sample_s_ * stride_;
  }
  std::size_t size() const { return sources_.size(); }

  // A value of 1 will stand for an amplitude of `unit`.
  void enter_slot(const Slot& slot, double unit);
  int combs(std::size_t source) const { return states_[source].combs; }
  // The power of all the aliases, over that of the thermal noise.
  double alias_power() const { return alias_power_; }

  // From this sample of the burst. The carrier is the direct path's, at kCarrierLevel, and starts at a phase
  // of zero.
  void draw(std::size_t source, const RayPaths::Burst& burst, int first, Waveform& waveform) const;

 private:
  // Of a source, in the slot.
  struct State {
    int combs = 0;
    RayPaths paths;
    std::array<float, kRays> amplitudes{};
    std::array<std::int16_t, kSymbolsPerSlot> gains{};  // with the symbols' signs
  };

  void enter_slot(const Source& source, const Arrival& arrival, double unit, State& state) const;

  int stride_;
  double sample_s_;
  double alias_share_;
  std::vector<Source> sources_;
  std::vector<State> states_;
  double alias_power_ = 0;
};

}  // namespace canopy::generator
