#include <gtest/gtest.h>

#include "gnss/atmosphere.h"

namespace canopy::gnss {
namespace {

constexpr Klobuchar kActive{{3e-8, 0, 0, 0}, {120'000, 0, 0, 0}};
constexpr Geodetic kDakar{14.7, -17.4, 0};
constexpr Geodetic kOslo{59.9, 10.7, 0};

GpsTime afternoon() { return parse_utc("2024-04-01T14:00:00Z"); }

TEST(IonosphereErrors, AbsentTermsAreNotTakenForAQuietSky) {
  const Vec3 up = Vec3::UnitZ();
  const double missed_m =
      ionosphere_delay_m(kActive, kDakar, up, afternoon()) - ionosphere_delay_m({}, kDakar, up, afternoon());
  const double level_m = ionosphere_errors_m({}, kDakar, up, afternoon())[0];
  EXPECT_LT(missed_m, 1.5 * level_m);
  EXPECT_GT(level_m, 2 * ionosphere_errors_m(kActive, kDakar, up, afternoon())[0]);
}

TEST(IonosphereErrors, ASlopeDelaysOppositeSidesOppositelyAndMostInTheTropics) {
  const auto slope_m = [](const Geodetic& place, double north) {
    return ionosphere_errors_m(kActive, place, Vec3(0, north, 0.3).normalized(), afternoon())[2];
  };
  EXPECT_GT(slope_m(kOslo, 1), 1);
  EXPECT_DOUBLE_EQ(slope_m(kOslo, -1), -slope_m(kOslo, 1));
  EXPECT_GT(slope_m(kDakar, 1), 2 * slope_m(kOslo, 1));
}

}  // namespace
}  // namespace canopy::gnss
