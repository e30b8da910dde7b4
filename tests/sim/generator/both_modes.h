// The correlator-level signal beside samples that go through the device's own correlator.
#pragma once

#include <gtest/gtest.h>

#include "dsp/sample_correlator.h"
#include "generator/correlator/simulated_correlator.h"
#include "support.h"

namespace canopy::generator {

enum Mode { kSamples, kDrawn };
using Grids = std::array<hal::BlockGrid, 2>;
using Profiles = std::array<hal::LagProfile, 2>;
using Cell = std::complex<double>;

// One device in both modes, slot by slot.
class BothModes {
 public:
  explicit BothModes(world::Scenario scenario)
      : world_(std::move(scenario)),
        channel_(world_, 1),
        source_(IqGenerator(world_, 1)),
        sampled_(source_, world_.codes()),
        drawn_(world_, 1),
        index_(slot_at(world_.device(1), 5)) {
    // The jammer filter needs some frames to settle.
    for (int k = 0; k < 10; ++k) correlate(replica(next().arrivals.front()));
  }

  const Slot& next() {
    channel_.describe(++index_, slot_);
    const std::int64_t end_frame = (index_ + 3) * kMsPerSlot;
    source_.set_end(end_frame);
    sampled_.end_sample();
    drawn_.set_now(end_frame * kNsPerMs);
    return slot_;
  }
  hal::Replica replica(const Arrival& arrival) const { return matched_replica(arrival, index_); }
  hal::Correlator& correlator(Mode mode) {
    return mode == kSamples ? static_cast<hal::Correlator&>(sampled_) : drawn_;
  }

  Grids correlate(const hal::Replica& replica) {
    Grids grids;
    sampled_.correlate({&replica, 1}, {&grids[kSamples], 1});
    drawn_.correlate({&replica, 1}, {&grids[kDrawn], 1});
    return grids;
  }
  std::array<std::vector<Complex>, 2> correlate_shifts(const hal::Replica& replica, int shifts) {
    std::array<std::vector<Complex>, 2> prompts{std::vector<Complex>(shifts), std::vector<Complex>(shifts)};
    float fill = 0;
    sampled_.correlate_shifts({&replica, 1}, shifts, prompts[kSamples], {&fill, 1});
    drawn_.correlate_shifts({&replica, 1}, shifts, prompts[kDrawn], {&fill, 1});
    return prompts;
  }
  Profiles scan(std::span<const hal::Replica> replicas) {
    Profiles sums{};
    sampled_.scan(replicas, sums[kSamples]);
    drawn_.scan(replicas, sums[kDrawn]);
    return sums;
  }

 private:
  world::World world_;
  WorldChannel channel_;
  GeneratedSource source_;
  dsp::SampleCorrelator sampled_;
  SimulatedCorrelator drawn_;
  std::int64_t index_;
  Slot slot_;
};

inline Cell whole_block(const hal::BlockGrid& grid, int tap) {
  Cell sum;
  for (const auto& quarter : grid.cells) sum += Cell(quarter[tap]) / 2.0;
  return sum;
}

inline double fill_of(const hal::BlockGrid& grid) {
  return (grid.fill[0] + grid.fill[1] + grid.fill[2] + grid.fill[3]) / hal::kQuarters;
}

// The modes have independent noise, so their product keeps only a signal that is the same in both, in phase
// too.
struct Comparison {
  std::array<Moments, 2> power;
  Moments shared;

  void add(const Grids& grids, int tap) {
    for (const Mode mode : {kSamples, kDrawn}) {
      power[mode].add(std::norm(whole_block(grids[mode], tap)) - fill_of(grids[mode]));
    }
    shared.add(std::real(whole_block(grids[kSamples], tap) * std::conj(whole_block(grids[kDrawn], tap))));
  }
  void expect_alike(double share, double absolute) const {
    const double tolerance = share * power[kSamples].mean() + absolute;
    EXPECT_NEAR(power[kDrawn].mean(), power[kSamples].mean(), tolerance);
    // Interference counts as noise in a mode's own power, and as signal in the product.
    EXPECT_GT(shared.mean(), power[kSamples].mean() - tolerance);
  }
};

}  // namespace canopy::generator
