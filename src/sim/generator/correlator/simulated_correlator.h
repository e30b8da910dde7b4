// Correlator outputs drawn directly, with the statistics that they have when computed from samples.
#pragma once

#include <map>

#include "generator/correlator/pilot_response.h"
#include "generator/correlator/response.h"
#include "generator/world_channel.h"
#include "hal/correlator.h"

namespace canopy::generator {

// The same replica always gives the same result. For one thread at a time.
class SimulatedCorrelator final : public hal::Correlator {
 public:
  static constexpr double kSameNoiseHz = 25;

  // The world must outlive it. Replicas in one Doppler bin of `same_noise_hz` see the same noise: asking
  // twice must not average it down.
  SimulatedCorrelator(const world::World& world, DeviceId device, double same_noise_hz = kSameNoiseHz);

  // The host calls this before each step of the device, with the reading of the device's oscillator.
  void set_now(LocalNs now) { end_sample_ = now / kNsPerMs * hal::kSamplesPerMs; }

  hal::Capabilities capabilities() const override { return capabilities_; }
  std::int64_t end_sample() override { return end_sample_; }
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override;
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills) override;
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override;
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) override;

 private:
  struct HeldSlot {
    std::int64_t index = -1;
    Slot slot;
    float gps_gain = 1;
    float pilot_gain = 1;
  };

  const HeldSlot& slot(std::int64_t index);
  void validate(const hal::Replica& replica) const;
  Block block_of(const hal::Replica& replica);
  PilotResponse& pilot(const hal::Replica& replica);
  world::Key noise_key(const hal::Replica& replica) const;

  WorldChannel channel_;
  hal::Capabilities capabilities_;
  const PeakShape& pilot_shape_;
  world::Key noise_;
  double same_noise_hz_;
  std::int64_t end_sample_ = 0;
  std::array<HeldSlot, 16> slots_;
  std::vector<Term> terms_;
  std::map<std::pair<gnss::SatelliteId, hal::Channel>, PilotResponse> pilots_;
};

}  // namespace canopy::generator
