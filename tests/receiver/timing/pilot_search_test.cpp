// One device's search of the pilots, at a reference whose carrier is off as a new find's is.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "generator/correlator/simulated_correlator.h"
#include "timing/pilot_lock.h"

namespace canopy::device {
namespace {

PilotEvidence search(int seed, int cn0_dbhz, int error_ms, double offset_hz) {
  const world::World world(world::parse_scenario(fmt::format(
      "seed = {0}\nvenue = [{{devices = 1, cn0_dbhz = [{1}, {1}], walking = 0, churn_per_min = 0}}]", seed,
      cn0_dbhz)));
  const world::Device& device = world.device(1);
  const int second = 2 + seed;
  const double time_s = second + kMiddleS;
  Reference reference{world.first_epoch() + second, device.oscillator().local_ns(time_s),
                      device.oscillator().frequency_error(time_s), device.ecef(time_s)};
  const Sky sky = sky_at(*world.broadcast_navigation(), reference, gnss::SystemSet::all());
  reference.carrier_offset_hz = offset_hz;
  reference.advance_clock(-error_ms * 1e-3);
  PilotSearch pilots(reference, sky, kTimeReachMs, 0.86);
  generator::SimulatedCorrelator correlator(world, 1);
  for (int step = 1; step <= 4; ++step) {
    correlator.set_now(reference.local_at(0.25 * step));
    pilots.advance(correlator);
  }
  return pilots.finish();
}

TEST(PilotSearch, IsCertainInOneWindowAtAnyCarrierThatAFindMayHave) {
  for (const double offset_hz : {-19.0, -11.0, 0.0, 6.0, 17.0}) {
    const PilotEvidence evidence = search(1, 22, 37, offset_hz);
    const PilotLock::Proposal found = PilotLock().propose(evidence, {}, {});
    EXPECT_TRUE(evidence.is_at_own_frequency) << offset_hz;
    EXPECT_TRUE(found.is_certain) << offset_hz;
    EXPECT_EQ(found.proposal.error_ms, 37) << offset_hz;
  }
}

// The risk of a wrong time rests on this tail: BeiDou's evidence passes x with a chance under exp(-x). The
// true time is out of reach here, while Galileo shows at eight times and chooses the frequency.
TEST(PilotSearch, ChoosingTheFrequencyLeavesTheTailAtWrongTimesAsThin) {
  constexpr std::array kLevels{2.0, 4.0, 6.0, 8.0};
  std::array<double, kLevels.size()> passed{};
  double times = 0;
  for (int seed = 1; seed <= 12; ++seed) {
    const PilotEvidence evidence = search(seed, 18 + 9 * (seed % 4), 437 + 11 * seed, 3.5 * seed - 21);
    EXPECT_FALSE(PilotLock().propose(evidence, {}, {}).is_certain) << seed;
    for (int ms = -kTimeReachMs; ms <= kTimeReachMs; ++ms, ++times) {
      for (std::size_t k = 0; k < kLevels.size(); ++k)
        passed[k] += evidence.pinning_log_likelihood(ms) > kLevels[k] ? 1 : 0;
    }
  }
  fmt::print("Of {} times, {} pass {}.\n", times, fmt::join(passed, ", "), fmt::join(kLevels, ", "));
  // A Gaussian's tail is thinner still, and nine frequencies chosen by BeiDou itself would pass this.
  for (std::size_t k = 0; k < kLevels.size(); ++k)
    EXPECT_LE(passed[k], times * std::erfc(std::sqrt(kLevels[k])) / 2 + 1) << kLevels[k];
  EXPECT_GT(passed[0], 0);
}

}  // namespace
}  // namespace canopy::device
