// One satellite's part in SparseMixer. Its data channel and its pilot share their combs, rays and carrier.
#pragma once

#include "generator/packed_code.h"
#include "generator/phasor.h"
#include "generator/sources.h"

namespace canopy::generator {

class SparseSatellite {
 public:
  // The satellite's one or two sources.
  SparseSatellite(std::span<const Source> sources, int stride, double sample_s);

  // Takes as many combs as either code needs, and returns the power that its aliases and rounding then have,
  // over that of the thermal noise.
  double weigh(const Arrival& arrival, double alias_share);
  int combs() const { return combs_; }

  // For the arrival that was weighed. A value of 1 will stand for an amplitude of `unit`. A signal that is
  // too faint to show in such values gives up its combs.
  void enter_slot(const Arrival& arrival, double unit);
  void draw(const RayPaths::Burst& burst, int first, PackedWaveform& waveform) const;

 private:
  void tune(double hz, float level);

  Comb carrier_;
  std::vector<Source> sources_;
  const PackedCode& code_;
  double sample_s_;
  // For each source, the weight of a ray of amplitude 1 whose carrier is at a phase of zero.
  std::array<Complex, 2> weights_{};

  // For the slot.
  int combs_ = 0;
  double carrier_hz_ = 0;
  float carrier_level_ = 0;
  RayPaths paths_;
  std::array<float, kRays> amplitudes_{};
  std::array<std::uint8_t, kSymbolsPerSlot> flips_{};
};

}  // namespace canopy::generator
