#include "gnss/satellite.h"

#include <gtest/gtest.h>

#include "gnss/signal.h"

namespace canopy::gnss {
namespace {

TEST(SatelliteId, EveryOneSurvivesItsTextAndItsIndex) {
  const std::vector<SatelliteId> all = satellites_of(SystemSet::all());
  EXPECT_EQ(all.size(), 32 + 50 + 63);
  for (const SatelliteId satellite : all) {
    EXPECT_EQ(parse_satellite(to_string(satellite)), satellite);
    EXPECT_EQ(SatelliteId::from_index(satellite.index()), satellite);
  }
  EXPECT_EQ(to_string({System::kBeidou, 7}), "C07");
}

TEST(SatelliteId, RefusesWhatNamesNoSatellite) {
  for (const char* text : {"", "G", "G7", "G00", "G33", "E51", "C64", "R01", "G-1", "G011", "G1x"})
    EXPECT_FALSE(parse_satellite(text)) << text;
}

TEST(SatelliteSet, KeepsSystemsApart) {
  const SatelliteSet set{{System::kBeidou, 63}, {System::kGps, 1}, {System::kGalileo, 1}};
  EXPECT_EQ(set.ids(),
            (std::vector<SatelliteId>{{System::kGps, 1}, {System::kGalileo, 1}, {System::kBeidou, 63}}));
  EXPECT_EQ(set.mask(System::kBeidou), std::uint64_t{1} << 62U);
  EXPECT_FALSE(set.intersects({{System::kBeidou, 1}}));
  SatelliteSet copy;
  for (const System system : kSystems) copy.insert_mask(system, set.mask(system));
  EXPECT_EQ(copy, set);
}

TEST(Signal, SecondaryCodesLastAsTheirStandardsSay) {
  EXPECT_EQ(signal_of(System::kGps).tiered_period_ms(), 1);
  EXPECT_EQ(signal_of(System::kGalileo).tiered_period_ms(), 100);
  EXPECT_EQ(signal_of(System::kBeidou).tiered_period_ms(), 18'000);
}

}  // namespace
}  // namespace canopy::gnss
