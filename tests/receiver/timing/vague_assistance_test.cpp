// A device that has only its peers' time, and an assistance that allows a time 0.5 s later.
#include <gtest/gtest.h>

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

// Sound timestamps give the same inputs.
TEST(VagueAssistance, OpenAFaintDeviceCanMeetItsDeadline) {
  const double ahead_s = most_ahead_s();
  testing::expect_failure([&] { EXPECT_LT(ahead_s, 0.25); });
}

}  // namespace
}  // namespace canopy::device
