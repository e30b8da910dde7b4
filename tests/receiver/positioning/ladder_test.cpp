#include <gtest/gtest.h>

#include "base/work.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

struct Bounded {
  Vec2 levels_m;
  std::int64_t work_ns;
};

Bounded bound_of(const Setting& setting, const Sums& sums) {
  const std::int64_t from_ns = work::counted_ns();
  const hal::Fix fix = make_fix(setting, sums).fix;
  return {{fix.bound_h_m, fix.bound_v_m}, work::counted_ns() - from_ns};
}

// A sample of 60 from a crowd of 600, whose geometry has this bias beside the rung `wide`. Returns the work
// of the whole ladder, over that of its first rung.
double expect_widest_rungs_bounds(std::size_t wide, double bias_m) {
  Cluster cluster(1, some_sky(12));
  cluster.add_scattered(60, 3);
  const Sums sums = cluster.sums(cluster.all());
  Setting setting = cluster.setting();
  setting.own_ride.reach_m = 0;
  setting.wrong_peers = integrity::most_wrong_peers(600, 60);
  const std::size_t rungs = setting.wrong_peers.rungs.size();
  EXPECT_EQ(rungs, 4U);
  setting.geometries.resize(rungs);
  for (std::size_t rung = wide; rung < rungs; ++rung) setting.geometries[rung].allowance.plane_m = bias_m;

  Vec2 widest_m = Vec2::Zero();
  std::int64_t first_ns = 0;
  for (std::size_t rung = 0; rung < rungs; ++rung) {
    Setting one = setting;
    one.wrong_peers.rungs = {setting.wrong_peers.rungs[rung]};
    one.geometries = {setting.geometries[rung]};
    const Bounded alone = bound_of(one, sums);
    widest_m = widest_m.cwiseMax(alone.levels_m);
    if (rung == 0) first_ns = alone.work_ns;
  }
  const Bounded whole = bound_of(setting, sums);
  EXPECT_LT((whole.levels_m - widest_m).norm(), 1e-6) << whole.levels_m << " against " << widest_m;
  return static_cast<double>(whole.work_ns) / static_cast<double>(first_ns);
}

TEST(Ladder, HigherRungsThatSetNothingCostOneSeparationInAll) {
  EXPECT_LT(expect_widest_rungs_bounds(0, 0), 2.1);
}

TEST(Ladder, AnyRungCanSetTheBound) {
  for (const std::size_t wide : {1, 2, 3}) expect_widest_rungs_bounds(wide, 120);
}

}  // namespace
}  // namespace canopy::device
