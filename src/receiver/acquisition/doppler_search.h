// Finds a signal whose code phase is known and whose frequency is not, after a sudden change of velocity.
#pragma once

#include <optional>

#include "acquisition/replica_queue.h"
#include "correlation/sky.h"
#include "hal/hardware.h"

namespace canopy::device {

// The largest change of velocity in the envelope, with a margin.
inline constexpr double kMostVelocityStepMS = 105;
using hal::kMostCarrierOffsetHz;

class DopplerSearch {
 public:
  // For a velocity that changed about `since_s` before the reference's middle.
  DopplerSearch(const Reference& reference, const Sky& sky, double since_s, double to_s);

  // Correlates the blocks whose samples have arrived.
  void advance(hal::Correlator& correlator);

  // The reference with the velocity and place that the signal shows, or else its clock, if they are new.
  std::optional<Reference> moved_reference() const;

 private:
  // One GPS satellite's power in each bin of frequency and at each tap.
  struct Channel {
    Vec2 hz_per_m_s;
    int reach_bins = 0;
    ReplicaQueue replicas;  // each block at each coarse frequency
    Eigen::ArrayXXf power;
    float looks = 0;

    double sigmas(double hz, int tap) const;
  };

  // Of the velocity and of all satellites' frequency, with the time at which it best fits their scores.
  struct Change {
    Vec2 velocity_m_s = Vec2::Zero();
    double common_hz = 0;
    double since_s = 0;
    double sum = 0;
  };

  Change fit(const Vec2& velocity_m_s, double common_hz) const;
  double looks() const;
  double total_sigmas(double sum) const;

  Reference reference_;
  double since_s_;
  double tap_m_ = 1;
  std::vector<Channel> channels_;
};

}  // namespace canopy::device
