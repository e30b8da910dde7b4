// A cold start on the move. Each satellite then has a Doppler shift of its own, so no one guess of the
// frequency shows them all. This keeps each satellite's best frequency at every code phase, and explains
// those of a detection by a velocity and a clock rate.
#pragma once

#include "acquisition/collective_detector.h"

namespace canopy::device {

class DopplerPeaks {
 public:
  struct Motion {
    Vec2 velocity_m_s = Vec2::Zero();
    double oscillator_hz = 0;  // as in Guess
    double power = 0;          // as CollectiveDetector::power
  };

  // `profiles` are in the order of the sky, and were scanned with this guess of the oscillator.
  void add(std::span<const hal::LagProfile> profiles, int oscillator_hz);
  // Each satellite's highest power at each lag.
  std::span<const hal::LagProfile> profiles() const { return highest_; }
  // `collective` must be of profiles(). Nothing unless most satellites agree.
  std::optional<Motion> fit(const Sky& sky, const CollectiveDetector& detector, const Detection& detection,
                            double blocks) const;

 private:
  std::vector<hal::LagProfile> highest_;
  std::vector<hal::LagProfile> oscillator_hz_;  // at which that was
};

}  // namespace canopy::device
