#include "world/anchors.h"

#include <gtest/gtest.h>

#include "world/envelope.h"
#include "world/hardware/sensor_feed.h"

namespace canopy::world {
namespace {

const World& two_halls() {
  static const World world(parse_scenario(R"(
      ranging = {sigma_m = 0, blocked = 0, timestamps = false}
      link.loss = 0
      venue = [{name = "near", devices = 1, churn_per_min = 0, radius_m = 50, anchors = 6},
               {name = "far", devices = 1, churn_per_min = 0, east_m = 2000, anchors = 24, anchor_layout = "floor"}]
      event = [{kind = "bad_anchor", venue = "near", at_s = 10, share = 0.1, offset_m = 70},
               {kind = "bad_anchor", venue = "near", at_s = 30, offset_m = 70},
               {kind = "dead_anchor", at_s = 50},
               {kind = "bad_ranging", at_s = 70, excess_m = 40}])"));
  return world;
}

TEST(Anchors, StandOnTheRimOrOverTheFloorAndAreNoDevices) {
  const World& world = two_halls();
  const auto radius_m = [&](const Anchor& anchor) {
    const Site& site = world.population().sites[anchor.site];
    return (site.enu_from_ecef * (anchor.signed_ecef - site.centre_ecef)).head<2>().norm();
  };
  ASSERT_EQ(world.anchors().at(0).size(), 6);
  for (const Anchor& anchor : world.anchors().at(0)) EXPECT_NEAR(radius_m(anchor), 50, 1e-3);
  EXPECT_EQ(std::ranges::count_if(world.anchors().at(1),
                                  [&](const Anchor& anchor) { return radius_m(anchor) < 60; }),
            6);
  EXPECT_TRUE(world.neighbours(1, 5).empty());
  EXPECT_EQ(world.member(1).events.size(), 1);
}

TEST(Anchors, TooManyWrongOnesUncoverTheDevicesInTheirReach) {
  EXPECT_TRUE(covered(two_halls(), 1, 15));
  EXPECT_FALSE(covered(two_halls(), 1, 35));
  EXPECT_TRUE(covered(two_halls(), 2, 35));
  EXPECT_TRUE(covered(two_halls(), 1, 43));
}

TEST(Anchors, AnswerFromWhereTheyAreAndCostTheAskerItsBytes) {
  const World& world = two_halls();
  const Anchor& anchor = world.anchors().at(0).front();
  LinkEnd link(world, 1);
  SensorFeed feed(world, 1, link, true);
  const auto excess_m = [&](double time_s) {
    feed.request_ranging(anchor.id, time_s);
    const hal::Readings readings = feed.poll(time_s + 0.5);
    const double distance_m = (world.device(1).ecef(time_s) - true_ecef(world, anchor, time_s)).norm();
    return readings.ranging.empty() ? NAN : readings.ranging.front().distance_m.value() - distance_m;
  };
  EXPECT_NEAR(excess_m(5), 0, 4);
  EXPECT_EQ(link.link_bytes(5), 100);
  EXPECT_NEAR((true_ecef(world, anchor, 35) - anchor.signed_ecef).norm(), 70, 1e-3);
  EXPECT_NEAR(excess_m(35), 0, 6);
  EXPECT_TRUE(std::isnan(excess_m(55)));
  EXPECT_NEAR(excess_m(75), 40, 4);
}

}  // namespace
}  // namespace canopy::world
