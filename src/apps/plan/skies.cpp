#include "plan/skies.h"

#include <array>

namespace canopy::plan {
namespace {

constexpr std::int64_t kYearStartUnixS = 1704067200;  // 2024
constexpr double kYearS = 366 * 86400;

// In an order in which even the first few span the latitudes.
constexpr std::array<gnss::Geodetic, kUsualSkies> kCities{{
    {1.29, 103.85, 20},     // Singapore
    {47.60, -122.34, 20},   // Seattle
    {-33.87, 151.21, 40},   // Sydney
    {59.91, 10.75, 50},     // Oslo
    {-23.55, -46.63, 760},  // Sao Paulo
    {35.68, 139.77, 40},    // Tokyo
    {-53.16, -70.91, 40},   // Punta Arenas
    {19.08, 72.88, -50},    // Mumbai
    {-1.29, 36.82, 1650},   // Nairobi
    {51.51, -0.13, 60},     // London
    {-41.29, 174.78, 30},   // Wellington
    {19.43, -99.13, 2230},  // Mexico City
    {-12.05, -77.04, 180},  // Lima
    {30.04, 31.24, 40},     // Cairo
    {-26.20, 28.05, 1780},  // Johannesburg
    {40.71, -74.01, -20},   // New York
}};

}  // namespace

world::Scenario under_sky(world::Scenario scenario, std::uint64_t number, bool keep_origin) {
  scenario.seed = number;
  if (!keep_origin) scenario.origin = kCities.at((number - 1) % kCities.size());
  if (scenario.navigation.empty()) {
    scenario.start_unix_s =
        kYearStartUnixS + std::llround(world::Key(number).with("start").uniform({0, kYearS}));
  }
  return scenario;
}

}  // namespace canopy::plan
