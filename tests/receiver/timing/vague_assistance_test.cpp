// A device that has only its peers' time, and an assistance that allows a time 0.5 s later.
#include <gtest/gtest.h>

#include "support/cluster.h"
#include "support/expected_failure.h"
#include "timing/stamp_offset.h"

namespace canopy::device {
namespace {

// By how much the true time may be ahead of the clock, after 12 s among confirmed peers.
double most_ahead_s() {
  TimeVote vote{TimeStatus::kConfirmed};
  vote.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 8;
  const std::vector<PeerTime> peers(10, {vote, 0});
  const StampOffset::Assisted assisted{{-4.5, 0.5}, 0.0};
  TimeSolver solver;
  StampOffset offset;
  for (Epoch epoch = 600; epoch < 612; ++epoch) {
    EXPECT_EQ(solver.decide({peers, peers.size()}, epoch), 0);
    EXPECT_FALSE(offset.close(solver, assisted, true));
  }
  const auto placement = offset.place(solver, assisted);
  EXPECT_TRUE(placement);
  return placement ? placement->range.most_s : 1;
}

TEST(VagueAssistance, TheDeadlineAllowsForTimestampsThatAreAheadByAsMuchAsItHides) {
  EXPECT_GE(most_ahead_s(), 0.5);
}

// Until its own signal shows, sound timestamps give the same inputs.
TEST(VagueAssistance, OpenAFaintDeviceCanMeetItsDeadline) {
  const double ahead_s = most_ahead_s();
  testing::expect_failure("ahead_s", [&] { EXPECT_LT(ahead_s, 0.25); });
}

// The limit after so many seconds of the own signal, whose samples lie `error_s` and `clock_m` off the clock.
std::optional<double> own_limit_s(unsigned seed, double level, int seconds, double error_s,
                                  double clock_m = 0) {
  Cluster cluster(seed);
  cluster.truth_m = {20, -20, 0};
  cluster.clock_error_m = clock_m;
  for (std::size_t s = 0; s < cluster.sky.size(); ++s)
    cluster.excess_m[s] = cluster.sky[s].rate_m_s * error_s;
  SliceTime slices;
  for (int second = 0; second < seconds; ++second) {
    cluster.add(level);
    slices.observe(decode_grid(cluster.payloads.back(), kEpoch + second).value_or(Grid{}), cluster.sky);
  }
  return slices.limit() ? std::optional(slices.limit()->range.limit_s()) : std::nullopt;
}

TEST(SliceTime, LimitsTheOffsetWithin20SAt10DbHz) {
  for (unsigned seed = 1; seed <= 5; ++seed)
    EXPECT_LT(own_limit_s(seed, 0.2, 20, 0).value_or(1), 0.5) << seed;
}

TEST(VagueAssistance, TheOwnPeaksNarrowItUntilTheOscillatorSteps) {
  TimeVote vote{TimeStatus::kConfirmed};
  vote.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 8;
  const std::vector<PeerTime> peers(10, {vote, 0});
  const StampOffset::Assisted assisted{{-2.5, 2.5}, 0.0};
  TimeSolver solver;
  StampOffset offset;
  Cluster cluster(1);
  for (Epoch epoch = kEpoch; epoch < kEpoch + 30; ++epoch) {
    EXPECT_EQ(solver.decide({peers, peers.size()}, epoch), 0);
    cluster.add(0.2);
    offset.observe(decode_grid(cluster.payloads.back(), epoch).value_or(Grid{}), cluster.sky, solver,
                   assisted);
    EXPECT_FALSE(offset.close(solver, assisted, true));
  }
  const auto most_s = [&] {
    return offset.place(solver, assisted).value_or(StampOffset::Placement{{9, 9}}).range.most_s;
  };
  const double narrowed_s = most_s();
  EXPECT_LT(narrowed_s, hal::kMostSampleDelayS);
  offset.note_move(-0.128);
  EXPECT_NEAR(most_s(), narrowed_s + 0.128, 1e-9);
  offset.note_move();
  EXPECT_EQ(most_s(), 2.5);
}

TEST(SliceTime, NeverRulesOutTheTrueOffsetOrOneThatNoSignalShows) {
  unsigned seed = 0;
  for (const double level : {0.2, 20.0}) {
    for (const double error_s : {-0.6, -0.2, 0.1, 0.2, 0.3, 0.45, 1.0, 3.0}) {
      for (const double clock_m : {-150, 0, 100}) {
        EXPECT_GE(own_limit_s(++seed, level, 20, error_s, clock_m).value_or(9), std::abs(error_s))
            << level << ' ' << clock_m;
      }
    }
  }
  EXPECT_FALSE(own_limit_s(1, 0, 60, 0));
}

}  // namespace
}  // namespace canopy::device
