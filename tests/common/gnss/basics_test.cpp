// Time, codes, coordinates and atmosphere, against published values.
#include <gmock/gmock.h>

#include "gnss/atmosphere.h"
#include "gnss/signal.h"
#include "support/refusal.h"

namespace canopy::gnss {
namespace {

TEST(Time, CountsLeapSeconds) {
  EXPECT_EQ(parse_utc("1980-01-06T00:00:00Z"), (GpsTime{0, 0}));
  EXPECT_EQ(parse_utc("2024-03-01T08:00:00Z"), (GpsTime{2303 * kSecondsPerWeek + 460800 + 18, 0}));
  EXPECT_EQ(parse_utc("2017-01-01T00:00:00Z") - parse_utc("2016-12-31T23:59:59Z"), 2);
  EXPECT_EQ(leap_seconds_at(parse_utc("2010-07-01T00:00:00Z")), 15);
  EXPECT_EQ(unix_from_gps(gps_from_unix(1709280000.25)), 1709280000.25);
}

TEST(Time, ReadsZonesAndFractionsAndRefusesTheRest) {
  EXPECT_EQ(utc_text(parse_utc("2021-11-22 13:40:00.25+01:00")), "2021-11-22T12:40:00.250Z");
  EXPECT_EQ(utc_text(parse_utc("2021-12-31T23:59:59.9999Z")), "2022-01-01T00:00:00.000Z");
  for (const char* text :
       {"2021-11-22T12:40:00", "2021-02-30T00:00:00Z", "22/11/2021", "1970-01-01T00:00:00Z"}) {
    EXPECT_THAT(testing::refusal([&] { parse_utc(text); }), ::testing::HasSubstr(text));
  }
}

TEST(Time, KeepsPicosecondsOverDecades) {
  const GpsTime time{1'400'000'000, 0};
  EXPECT_NEAR((time - 1e-12) - time, -1e-12, 1e-15);
  EXPECT_LT((time - 1e-20).fraction, 1);
}

TEST(Codes, StartWithTheChipsThatTheSpecificationLists) {
  constexpr std::array<int, kMaxPrn> kFirstTen = {01440, 01620, 01710, 01744, 01133, 01455, 01131, 01454,
                                                  01626, 01504, 01642, 01750, 01764, 01772, 01775, 01776,
                                                  01156, 01467, 01633, 01715, 01746, 01763, 01063, 01706,
                                                  01743, 01761, 01770, 01774, 01127, 01453, 01625, 01712};
  for (int prn = 1; prn <= kMaxPrn; ++prn) {
    int bits = 0;
    for (int chip = 0; chip < 10; ++chip) bits = 2 * bits + (ca_code(prn)[chip] < 0 ? 1 : 0);
    EXPECT_EQ(bits, kFirstTen[prn - 1]) << prn;
  }
}

TEST(Codes, AreGoldCodes) {
  for (int lag = 0; lag < kCodeChips; ++lag) {
    int sum = 0;
    for (int chip = 0; chip < kCodeChips; ++chip)
      sum += ca_code(3)[chip] * ca_code(27)[(chip + lag) % kCodeChips];
    EXPECT_THAT(sum, ::testing::AnyOf(-65, -1, 63));
  }
}

TEST(Geodesy, MatchesTheEllipsoidAndTurnsBack) {
  EXPECT_LT((to_ecef({0, 90, 10}) - Vec3(0, 6378147, 0)).norm(), 1e-6);
  EXPECT_NEAR(to_ecef({90, 0, 0}).z(), 6356752.314, 1e-3);
  const Geodetic place{-33.9, 151.2, 40};
  const Vec3 moved = to_ecef(place) + enu_from_ecef(place).transpose() * Vec3(0, 111, 5);
  EXPECT_NEAR(to_geodetic(moved).lat_deg, -33.899, 2e-6);
  EXPECT_NEAR(to_geodetic(moved).lon_deg, 151.2, 1e-9);
  EXPECT_NEAR(to_geodetic(moved).height_m, 45, 0.002);
}

TEST(Atmosphere, HasTheUsualSizes) {
  const Klobuchar model{{2e-8, 0, 0, 0}, {1e5, 0, 0, 0}};
  const Vec3 low(std::cos(5 * kRadPerDeg), 0, std::sin(5 * kRadPerDeg));
  EXPECT_NEAR(ionosphere_delay_m(model, {}, Vec3::UnitZ(), {0, 0}), 1.5, 0.01);
  EXPECT_NEAR(ionosphere_delay_m(model, {}, Vec3::UnitZ(), {50400, 0}), 7.5, 0.01);
  EXPECT_NEAR(ionosphere_delay_m(model, {}, low, {0, 0}), 4.54, 0.01);
  EXPECT_NEAR(troposphere_delay_m({45, 0, 0}, Vec3::UnitZ()), 2.43, 0.02);
  EXPECT_NEAR(troposphere_delay_m({45, 0, 0}, low), 24.8, 0.3);
}

}  // namespace
}  // namespace canopy::gnss
