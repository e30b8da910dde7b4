// Which satellites a snapshot's line lists.
#include "snapshot/line.h"

#include <gtest/gtest.h>

#include <random>

#include "snapshot/search.h"
#include "support/program.h"

namespace canopy::snapshot {
namespace {

TEST(Listing, NoiseReachesAPeaksChanceNoMoreOftenThanThatSays) {
  constexpr int kMs = 24;
  constexpr double kChance = 0.05;
  std::mt19937 random(1);
  std::normal_distribution<double> noise(0, 20);
  std::string samples(std::size_t{2} * 2048 * (kMs + 1), '\0');
  for (char& sample : samples) sample = static_cast<char>(std::lround(noise(random)));
  const testing::Scratch dir;
  recording::Reader reader(
      recording::describe(dir.write("noise.bin", samples), {"ci8", 2.048e6, 0, false, {}}, {}), {});
  Snapshot snapshot(reader, kMs);
  Searcher searcher;
  searcher.open(snapshot);
  int looks = 0;
  int passed = 0;
  for (int prn = 1; prn <= 32; ++prn) {
    for (int chips = 0; chips < 1000; chips += 50, ++looks) {
      const auto peak = searcher.confirm({{gnss::System::kGps, prn}, 1.0 * chips, 700}, {100, 20}, 1);
      passed += peak && peak->chance < kChance ? 1 : 0;
    }
  }
  EXPECT_GT(passed, 0);
  EXPECT_LE(passed, kChance * looks);
}

TEST(Listing, ADoubtfulPeakIsListedOnlyToMakeUpFour) {
  for (const std::size_t clear : {3, 5}) {
    Fit fit;
    std::vector<Measurement> found(6);
    for (std::size_t k = 0; k < found.size(); ++k) {
      found[k].signal.id =
          fit.used.emplace_back(gnss::SatelliteId{gnss::System::kGps, static_cast<int>(k) + 1});
      found[k].chance = k < clear ? 1e-6 : 1e-3 * static_cast<double>(k);
    }
    const hal::Fix fix = fix_as_recorded(fit, found);
    ASSERT_EQ(fix.satellites.size(), std::max<std::size_t>(clear, 4));
    EXPECT_EQ(fix.satellites.back().prn, fix.satellites.size());
  }
}

}  // namespace
}  // namespace canopy::snapshot
