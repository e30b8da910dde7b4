// One venue's devices, aimed and aligned from the truth, except where a handicap says otherwise.
#pragma once

#include "correlation/power_history.h"
#include "correlation/window.h"
#include "fusion/accuracy.h"
#include "generator/correlator/simulated_correlator.h"
#include "sharing/inbox.h"
#include "survey.h"

namespace canopy::limit {

// What the real device has to bear, and the truth-fed receiver does not.
struct Handicaps {
  bool alignment = false;     // relative states come from ranging and sensors
  bool lateness = false;      // grids cover only what can be sent in time, and the link loses some
  bool quantisation = false;  // grids pass through the wire format
  bool doppler = false;       // replicas follow the last epoch's oscillator and dead reckoning
  // Wider bins keep the noise the same when `doppler` changes the replicas.
  double same_noise_hz = generator::SimulatedCorrelator::kSameNoiseHz;
};

// What one device has at hand for one fix.
struct View {
  device::Sky sky;
  device::Priors priors;
  std::vector<device::Contribution> contributions;
  std::vector<const device::Grid*> grids;  // one for each contribution
  Vec3 right_answer_m;                     // the correction to the reference that would make the fix exact
};

class Cluster {
 public:
  Cluster(const world::World& world, const Handicaps& handicaps, DeviceId observers);

  // Seconds go up one at a time.
  void run_second(int second);
  // For devices 1 to `observers`, in the last second.
  View view(DeviceId observer, bool solo);

 private:
  struct Member {
    std::unique_ptr<generator::SimulatedCorrelator> correlator;
    device::PowerHistory levels;
    device::NamedGrid named;
  };

  device::Reference aim(const world::Device& truth) const;
  void correlate(DeviceId id);
  relative_nav::Relative true_relative(const world::Device& own, const world::Device& peer) const;
  double barometer_bias_m() const;

  const world::World& world_;
  Handicaps handicaps_;
  std::vector<Member> members_;
  std::optional<Survey> survey_;
  int second_ = 0;
};

}  // namespace canopy::limit
