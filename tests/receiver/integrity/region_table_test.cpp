#include "integrity/region_table.h"

#include <gtest/gtest.h>

#include <random>

namespace canopy::integrity {
namespace {

ProtectionLevels levels(double metres, Threat threat = Threat::kSatellites) {
  return {{metres, threat}, {2 * metres, threat}};
}

TEST(RegionTable, TheWidestOpenCaseSetsTheBoundByItsSmallestRegion) {
  RegionTable table;
  table.add(Basis::kWholePool, levels(30));
  table.add(Basis::kOwnGrid, levels(90, Threat::kIonosphere));
  table.add(Basis::kPool, levels(40, Threat::kPeers));
  table.add(Basis::kByPeers, levels(200, Threat::kRide));
  table.add(Basis::kRemembered, levels(120, Threat::kOwnSignal));
  EXPECT_EQ(table.strict().horizontal.metres, 40);
  table.open(Case::kOwnMoved);
  EXPECT_EQ(table.strict().horizontal.metres, 120);
  EXPECT_EQ(table.strict().vertical.metres, 240);
  EXPECT_EQ(table.strict().horizontal.set_by, Threat::kOwnSignal);
  EXPECT_EQ(table.sound().horizontal.metres, 30);
}

TEST(RegionTable, AnOpenCaseWithoutARegionLeavesNoBound) {
  RegionTable table;
  table.add(Basis::kOwnGrid, levels(90));
  table.open(Case::kOwnMoved);
  EXPECT_FALSE(table.strict().is_bounded());
  EXPECT_EQ(table.sound().horizontal.metres, 90);
}

TEST(RegionTable, AFurtherRowNeverWidensABound) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    RegionTable table;
    for (int k = 0; k < 3; ++k)
      table.open(static_cast<Case>(random() % (static_cast<int>(Case::kExposed) + 1)));
    for (int k = 0; k < 20; ++k) {
      const RegionTable before = table;
      table.add(static_cast<Basis>(random() % kBases.size()), levels(static_cast<double>(random() % 300)));
      ASSERT_LE(table.strict().horizontal.metres, before.strict().horizontal.metres);
      ASSERT_LE(table.sound().horizontal.metres, before.sound().horizontal.metres);
      ASSERT_LE(table.sound().horizontal.metres, table.strict().horizontal.metres);
    }
  }
}

}  // namespace
}  // namespace canopy::integrity
