#include "link/ranging_limit.h"

#include <gtest/gtest.h>

#include "link/wire.h"

namespace canopy::link {
namespace {

// Of 80 turns in ten seconds, at a peer that offers half an exchange a second.
int requests_from(LocalNs from, int stated, int own_rangings) {
  RangingLimit limit;
  limit.hear(stated, 0);
  int requests = 0;
  for (LocalNs now = from; now < from + 10 * kNsPerSecond; now += kNsPerSecond / 8) {
    if (limit.must_rest(now)) continue;
    limit.note_request(kRangingSteps / 2, own_rangings, now);
    ++requests;
  }
  return requests;
}

TEST(RangingLimit, AThinnerPeerIsAskedForTwiceItsShareAndOneBurst) { EXPECT_EQ(requests_from(0, 2, 8), 11); }
TEST(RangingLimit, AnEqualIsNotHeldToItsShare) { EXPECT_EQ(requests_from(0, 2, 2), 80); }
TEST(RangingLimit, AnOldStatementLapses) { EXPECT_EQ(requests_from(31 * kNsPerSecond, 2, 8), 80); }

TEST(RangingLimit, OnlyAThinLinkSpendsBytesOnIt) {
  EXPECT_EQ(RangingLimit::statement(5, 300), 5);
  EXPECT_FALSE(RangingLimit::statement(5, 301));
  EXPECT_FALSE(RangingLimit::statement(6, 300));
}

}  // namespace
}  // namespace canopy::link
