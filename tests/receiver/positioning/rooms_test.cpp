// Pools whose devices see different satellites.
#include <gtest/gtest.h>

#include "support/cluster.h"

namespace canopy::device {
namespace {

constexpr double kLevel = 30;

// Adds devices that see only the satellites in one of so many sectors.
void add_room(Cluster& cluster, int room, int rooms, double overlap = 0) {
  for (std::size_t s = 0; s < cluster.sky.size(); ++s) {
    const Vec3& direction = cluster.sky[s].direction;
    const double turns = std::atan2(direction.x(), direction.y()) / (2 * kPi);
    cluster.walls[s] = std::abs(std::remainder(turns - 1.0 * room / rooms, 1)) > (0.5 + overlap) / rooms;
  }
  for (int i = 0; i < 5; ++i) cluster.add(kLevel);
}

TEST(Rooms, ADifferenceOfTheirClocksDoesNotPassForAMove) {
  for (const int rooms : {2, 3}) {
    for (const double overlap : {0.0, 0.15}) {
      Cluster cluster(rooms, some_sky(12));
      for (int room = 0; room < rooms; ++room) {
        cluster.clock_known = room == 0;
        cluster.clock_error_m = room == 0 ? 35 : -35;
        add_room(cluster, room, rooms, overlap);
      }
      const hal::Fix fix = cluster.fix(cluster.all()).value_or(hal::Fix{});
      EXPECT_LT(cluster.error_m(fix), std::min(fix.radius95_m, 12.0)) << rooms << " rooms, " << overlap;
    }
  }
}

// One room's radios stamp their exchanges a sample off, or its devices have each lost one.
TEST(Rooms, NorDoesAnOffsetOfTheirTimestamps) {
  for (const double overlap : {0.0, 0.15}) {
    Cluster cluster(2, some_sky(12));
    for (const int room : {0, 1}) {
      cluster.clock_error_m = room == 0 ? 35 : -35;
      add_room(cluster, room, 2, overlap);
    }
    const hal::Fix fix = cluster.fix(cluster.all()).value_or(hal::Fix{});
    EXPECT_LT(cluster.error_m(fix), std::min(fix.radius95_m, 12.0)) << overlap;
  }
}

TEST(Rooms, EachMayHaveItsOwnReflection) {
  const Sky sky = some_sky(9);
  int fixes = 0;
  for (std::size_t north = 0; north < sky.size(); ++north) {
    for (std::size_t south = 0; south < sky.size(); ++south) {
      if (sky[north].direction.y() < 0 || sky[south].direction.y() > 0) continue;
      Cluster cluster(1, sky);
      cluster.excess_m[north] = cluster.excess_m[south] = 120;
      for (const int room : {0, 1}) add_room(cluster, room, 2);
      if (const std::optional<hal::Fix> fix = cluster.fix(cluster.all())) {
        EXPECT_LE(cluster.error_m(*fix), fix->sound_bound_h_m) << north << " and " << south;
        fixes += fix->sound_bound_h_m < kWidestBoundM ? 1 : 0;
      }
    }
  }
  EXPECT_GE(fixes, 10);
}

integrity::Views views_in(const Cluster& cluster) {
  const std::vector<const Contribution*> grids = cluster.all();
  const Sum sum = cluster.sums(grids).pool.value_or(Sum{});
  return integrity::views_of(sum.solution.ranges, influence_on(sum, {}).shares_in_sum(), 1);
}

TEST(Rooms, EachIsAViewOfItsOwn) {
  for (const int rooms : {1, 2, 3}) {
    Cluster cluster(1, some_sky(12));
    for (int room = 0; room < rooms; ++room) add_room(cluster, room, rooms);
    const integrity::Views views = views_in(cluster);
    EXPECT_EQ(views.further.size() + 1, rooms);
    EXPECT_EQ(views.ranges.size(), 12);
  }
}

TEST(Rooms, FadingDoesNotDivideOne) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    Cluster cluster(seed);
    cluster.echo_delay_m = 15;
    cluster.add_scattered(12, 1);
    const integrity::Views views = views_in(cluster);
    EXPECT_TRUE(views.further.empty()) << seed;
    EXPECT_EQ(views.ranges.size(), cluster.sky.size()) << seed;
  }
}

}  // namespace
}  // namespace canopy::device
