#include "timing/bit_edge.h"

#include <gtest/gtest.h>

#include "timing/bit_sync.h"

namespace canopy::device {
namespace {

BitEdge edge_at(double error_ms, double sigma_ms) {
  return BitEdge(std::polar(1 / square(sigma_ms * kEdgeRadPerMs), error_ms * kEdgeRadPerMs));
}

TEST(BitEdge, NarrowsALimitToItsOwnErrorAndNoise) {
  EXPECT_NEAR(edge_at(-0.5, 0.1).narrowed(0.012), 0.0023, 1e-6);
  EXPECT_EQ(edge_at(0, 0.1).narrowed(0.001), 0.001);
  EXPECT_EQ(edge_at(0, 2).narrowed(0.012), 0.012);
  EXPECT_EQ(BitEdge().narrowed(0.012), 0.012);
}

TEST(BitEdge, CannotNarrowALimitThatAllowsTheNextBit) { EXPECT_EQ(edge_at(0, 0.1).narrowed(0.019), 0.019); }

}  // namespace
}  // namespace canopy::device
