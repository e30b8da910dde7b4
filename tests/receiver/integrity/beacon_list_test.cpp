// What a list that is made from beacons does to the device's memory, and what it cannot show.
#include <gtest/gtest.h>

#include "gnss/geodesy.h"
#include "integrity/own_signal.h"
#include "support/expected_failure.h"

namespace canopy::integrity {
namespace {

TEST(BeaconList, SevenThatRemainOfACrowdLeaveTheWitnessedPlaceUnlessAStrangerComes) {
  const Vec3 here = gnss::to_ecef({47.6, -122.3, 20});
  const Place own{here, 80, 80};
  OwnSignal signal;
  OwnSignal::Input input;
  input.assisted = {here, 300, 300};
  input.assistance_follows = true;
  input.sighting = OwnSighting{own};
  const auto run = [&](std::size_t neighbours, bool are_witnesses) {
    input.witnesses = {.neighbours = neighbours,
                       .wrong_peers = {},
                       .is_crowd = true,
                       .known = static_cast<double>(neighbours),
                       .needed = kNeededWitnesses,
                       .is_discovered = true};
    for (int epoch = 0; epoch < 5; ++epoch) {
      input.gps_s = input.assisted_at_s = ++input.now_s;
      signal.update(input);
      if (are_witnesses) signal.compare({here, 40, 40});
    }
    return signal.hypothesis(own).device.has_value();
  };
  EXPECT_TRUE(run(40, true));
  EXPECT_TRUE(run(7, false));
  input.list_is_late = true;
  EXPECT_FALSE(run(7, false));
}

// Twelve more neighbours have been cut off since before the process started, so all three may be wrong. A
// sound group of three gives the same inputs, as the test OpenTwin checks.
TEST(BeaconList, OpenTheFifthCountsNeighboursThatWereNeverHeard) {
  const std::vector<DeviceId> near{1, 2, 3};
  Census census;
  census.list(near);
  for (const DeviceId id : near) census.hear({id, {}});
  const Witnesses witnesses = census.count(300, {.places = 60, .drawn = near, .is_discovered = true}, true);
  testing::expect_failure("wrong_peers", [&] { EXPECT_EQ(witnesses.wrong_peers.most(), 3); });
}

}  // namespace
}  // namespace canopy::integrity
