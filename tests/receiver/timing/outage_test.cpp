// What a device knows of the time while all its satellites are gone, and when they return.
#include <gtest/gtest.h>

#include "timing/time_solver.h"

namespace canopy::device {
namespace {

// A device with no signal of its own, among twenty peers whose pilots have given the time.
class Outage : public ::testing::Test {
 protected:
  static constexpr double kHiddenStepS = 0.002;

  Outage() {
    solver_.assist({-0.02, 0.02}, kHiddenStepS);
    EXPECT_EQ(solver_.observe_motion({0, 0.1, false, TimeRange{-1, 1}}, epoch_), 0);
    run(4, 20, 5);
    EXPECT_TRUE(solver_.is_known());
  }

  // Returns the milliseconds by which the clock has moved.
  std::int64_t run(int epochs, double signal_sigmas, double pilot_sigmas,
                   std::complex<double> bit_edge = {}) {
    TimeVote vote{.bit_edge = bit_edge};
    vote.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = pilot_sigmas;
    const std::vector<PeerTime> peers(20, {vote, 0, true, signal_sigmas});
    const std::vector<BlockSeries> tracks{{{gnss::System::kGps, 1}, {}}};
    std::int64_t moved_ms = 0;
    for (int k = 0; k < epochs; ++k) {
      Grid grid;
      grid.reference.epoch = ++epoch_;
      solver_.observe(tracks, grid, {});
      moved_ms += solver_.decide({peers, peers.size()}, epoch_);
    }
    return moved_ms;
  }
  TimeRange range() const { return solver_.range().value_or(TimeRange{}); }

  TimeSolver solver_;

 private:
  Epoch epoch_ = 601;
};

TEST_F(Outage, LeavesTheTimeKnownButForAStepThatTheAssistanceHides) {
  run(45, 0, 0.1);
  EXPECT_TRUE(solver_.is_known());
  EXPECT_GE(solver_.limit_s(), kHiddenStepS);
  EXPECT_TRUE(range().holds(kHiddenStepS, 0) && range().holds(-kHiddenStepS, 0));
  run(1, 20, 5);
  EXPECT_LT(solver_.limit_s(), kHiddenStepS);
}

TEST_F(Outage, EndsInDoubtIfGpsReturnsWithoutThePilots) {
  run(45, 0, 0.1);
  run(6, 20, 0.1);
  EXPECT_FALSE(solver_.is_known());
}

TEST_F(Outage, IsNoneIfThePilotsGoAndGpsStays) {
  run(1, 20, 0.1);
  EXPECT_FALSE(solver_.is_known());
}

TEST_F(Outage, RaisesADoubtIfTheAssistanceCouldHideAPeriodOfGalileosCode) {
  solver_.assist({-3, 3}, 0.12);
  run(1, 0, 0.1);
  EXPECT_FALSE(solver_.is_known());
}

// The range went with the clock, which made a deadline 0.8 ms late.
TEST_F(Outage, AnEdgeOfTheBitsInItsNoiseDoesNotMoveTheClock) {
  run(2, 0, 0.1);
  EXPECT_EQ(run(1, 0, 0.1, std::polar(2.0, kEdgeRadPerMs)), 0);
}

}  // namespace
}  // namespace canopy::device
