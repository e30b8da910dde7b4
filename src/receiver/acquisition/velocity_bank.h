// Collective detection over velocity too. A velocity only gives each satellite another Doppler shift, so one
// bank of scans at neighbouring frequencies serves every velocity and every rate of the oscillator.
#pragma once

#include "acquisition/hit.h"

namespace canopy::device {

class VelocityBank {
 public:
  // The guesses must rise in steps of kGuessStepHz. `profiles` are in the order of the sky.
  void add(const Guess& guess, std::vector<hal::LagProfile> profiles);
  // The best place, clock, frequency and velocity, refined. The velocities are relative to the centre's, and
  // the first is kept unless it fits clearly worse.
  std::optional<Hit> best(const Reference& centre, const Sky& sky, const Lattice& lattice,
                          std::span<const Vec2> velocities_m_s, double blocks) const;

 private:
  // The scan that holds a satellite, if the oscillator's is `bin`.
  long bin_of(const Satellite& satellite, long bin, const Vec2& velocity_m_s) const;
  Patch patch_at(const Sky& sky, std::size_t satellite, double advance_m, double bin, long base_bin) const;

  std::vector<Guess> guesses_;
  std::vector<std::vector<hal::LagProfile>> scans_;
};

}  // namespace canopy::device
