#include "steering/carrier_search.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

// A device with a cheap tuner, among peers whose grids show the signal.
class CarrierSearchAmongPeers : public ::testing::Test {
 protected:
  CarrierSearchAmongPeers() { tracker_.assist({0, {1'393'315'200, 0.4}, 0.02, {47.6, -122.3, 20}, 300}); }

  // Whether a search is due after some epochs at this level.
  bool searches_after(double cn0_hz, bool is_awaited) {
    Grid own;
    own.slices.emplace_back().taps[hal::kPromptTap] = static_cast<float>(cn0_hz * gnss::kBitS);
    for (int epoch = 0; epoch < 5; ++epoch) {
      monitor_.compare(&own, {});
      search_.plan(tracker_, monitor_, Lead::kShown, is_awaited);
    }
    return search_.follows_peers();
  }

 private:
  Tracker tracker_;
  CarrierMonitor monitor_;
  CarrierSearch search_;
};

TEST_F(CarrierSearchAmongPeers, ResumesIfTheSignalGoesWhileTheBoundWaitsForIt) {
  EXPECT_TRUE(searches_after(0, true));
  EXPECT_FALSE(searches_after(8, true));
  EXPECT_TRUE(searches_after(3, true));
}

TEST_F(CarrierSearchAmongPeers, RestsInAFadeThatCostsTheBoundNothing) {
  EXPECT_FALSE(searches_after(8, false));
  EXPECT_FALSE(searches_after(3, false));
}

}  // namespace
}  // namespace canopy::device
