#include "relative_nav/layout/solid.h"

#include <gtest/gtest.h>

#include "relative_nav/layout/consistency.h"
#include "relative_nav/layout/paths.h"
#include "relative_nav/layout/solver.h"
#include "world/random.h"

namespace canopy::relative_nav {
namespace {

// Every barometer shows zero, and every pair has been ranged `repeats` times.
struct Flattened {
  Flattened(std::span<const Vec3> places_m, double mean_excess_m, int repeats = 1) {
    world::Random random{world::Key(1)};
    std::vector<Range> ranges;
    for (std::size_t from = 0; from < places_m.size(); ++from) {
      heights_m[from] = 0;
      for (std::size_t to = 0; to < from; ++to) {
        const double range_m = (places_m[to] - places_m[from]).norm() + random.exponential(mean_excess_m);
        ranges.insert(ranges.end(), repeats,
                      {.from = static_cast<std::uint8_t>(from),
                       .to = static_cast<std::uint8_t>(to),
                       .dt_s = -2,
                       .range_m = range_m,
                       .noise_m2 = 1,
                       .step_m = Vec2::Zero()});
      }
    }
    graph = RangeGraph(std::move(ranges));
    embed(graph, layout);
    anneal(graph, layout);
    settle(graph, layout, kColdSteps);
  }

  RangeGraph graph;
  Layout layout;
  BySlot<std::optional<double>> heights_m;
};

// A spiral, which fills a disc evenly.
void add_room(std::vector<Vec3>& places_m, int devices, double radius_m, const Vec3& middle_m) {
  for (int i = 0; i < devices; ++i) {
    places_m.emplace_back(middle_m + radius_m * std::sqrt((i + 0.5) / devices) *
                                         Vec3(std::cos(2.4 * i), std::sin(2.4 * i), 0));
  }
}

TEST(SolidLayout, FindsTwoLevelsThatTheBarometersHide) {
  std::vector<Vec3> places_m;
  add_room(places_m, 10, 60, Vec3::Zero());
  add_room(places_m, 4, 20, {-70, 40, 35});
  add_room(places_m, 5, 80, {0, -30, -60});
  const Flattened flat(places_m, 0.3);
  double least_m = std::numeric_limits<double>::infinity();
  for (const SolidLayout& solid : fit_solid(flat.graph, flat.layout, flat.heights_m)) {
    double worst_m = 0;
    for (std::size_t slot = 1; slot < places_m.size(); ++slot) {
      const Vec3 found_m = solid[slot] - solid[kSelf];
      const Vec3 true_m = places_m[slot] - places_m[kSelf];
      worst_m = std::max({worst_m, std::abs(found_m.head<2>().norm() - true_m.head<2>().norm()),
                          std::abs(std::abs(found_m.z()) - std::abs(true_m.z()))});
    }
    least_m = std::min(least_m, worst_m);
  }
  EXPECT_LT(least_m, 3);
}

TEST(SolidLayout, IsNotFoundInBlockedPathsOnOneFloor) {
  std::vector<Vec3> places_m;
  add_room(places_m, 20, 60, Vec3::Zero());
  const Flattened flat(places_m, 2);
  EXPECT_TRUE(fit_solid(flat.graph, flat.layout, flat.heights_m).empty());
}

TEST(VarianceFactor, ShowsAnExcessThatRepeatedRangesHide) {
  std::vector<Vec3> places_m;
  add_room(places_m, 8, 60, Vec3::Zero());
  const Flattened direct(places_m, 0.3, 8);
  EXPECT_EQ(residuals_of(direct.graph, direct.layout).variance_factor, 1);
  const Flattened blocked(places_m, 15, 8);
  EXPECT_GT(residuals_of(blocked.graph, blocked.layout).variance_factor, 10);
}

TEST(NewMisfit, IsNotOnePairThatIsRangedOften) {
  std::vector<Vec3> places_m;
  add_room(places_m, 12, 60, Vec3::Zero());
  const Flattened flat(places_m, 0.3, 2);
  // Twelve new ranges are 20 m too long.
  const auto misfits = [&](int stride) {
    std::vector<Range> ranges(flat.graph.ranges().begin(), flat.graph.ranges().end());
    for (std::size_t i = 0; i < 12; ++i) {
      Range& range = ranges.emplace_back(flat.graph.ranges()[i * stride]);
      range.dt_s = 0;
      range.range_m += 20;
    }
    for (std::size_t i = 100; i < 130; i += 2) ranges.emplace_back(flat.graph.ranges()[i]).dt_s = 0;
    return has_new_misfit(RangeGraph(std::move(ranges)), flat.layout, {});
  };
  EXPECT_FALSE(misfits(0));
  EXPECT_TRUE(misfits(8));
}

}  // namespace
}  // namespace canopy::relative_nav
