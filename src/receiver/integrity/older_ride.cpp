// A reference that was steered during a ride can have the wrong clock rate as well as the wrong velocity. The
// satellites that stay in their cells are then not those across the way, but all that close at one common
// speed, whichever that is. Each speed and direction is therefore tested beside each such common speed.
#include "integrity/older_ride.h"

#include "gnss/signal.h"

namespace canopy::integrity {
namespace {

// The common speeds that are tested, as shares of the ride's from -1 to 1.
constexpr int kCommonSpeeds = 21;
constexpr double kCommonStep = 2.0 / (kCommonSpeeds - 1);
// The threat's prior is for a start within one hundredth of a second. A start in the second before the window
// is a hundred times as likely.
const double kOlderLimit = kStartLimit + std::log(100.0);

using ByCommonSpeed = Eigen::Array<double, kCommonSpeeds, 1>;

// The evidence against every ride in one sector, at this speed or a higher one.
ByCommonSpeed ratios_against(std::span<const Presence> satellites, double speed_m_s, int sector) {
  const ByCommonSpeed common = ByCommonSpeed::LinSpaced(-1, 1);
  ByCommonSpeed ratios = ByCommonSpeed::Zero();
  for (const Presence& satellite : satellites) {
    const auto [low, high] =
        std::minmax({closing(satellite.direction, sector), closing(satellite.direction, sector + 1)});
    const ByCommonSpeed offsets_hz =
        ((low - common).max(common - high) - kCommonStep / 2) * (speed_m_s / gnss::kWavelengthM) - kHiddenHz;
    // The compiler makes vectors of this loop, where Eigen's select() would branch for each speed.
    const double lost_ratio = satellite.lost_ratio;
    const double near_ratio = satellite.near_ratio;
    const double near_hz = satellite.near_hz;
    for (int k = 0; k < kCommonSpeeds; ++k) {
      const double if_kept = offsets_hz[k] >= near_hz ? near_ratio : 0;
      ratios[k] += offsets_hz[k] >= kMainLobeHz ? lost_ratio : if_kept;
    }
  }
  return ratios;
}

}  // namespace

double closing(const Vec2& direction, int edge) {
  static const auto edges = [] {
    std::array<Vec2, kSectors + 1> units;
    for (int k = 0; k <= kSectors; ++k)
      units[k] = {std::cos(kPi * k / kSectors), std::sin(kPi * k / kSectors)};
    return units;
  }();
  return edges[edge].dot(direction);
}

// The slowest class needs no test. The signal's middle lies only about half a second before the fix, so the
// least reach of a ride within the window nearly covers that class already.
OlderRide older_ride(std::span<const Presence> satellites) {
  std::size_t open = kSpeedsMS.size() - 2;
  std::size_t open_if_tuned = open;
  double least = INFINITY;
  for (int sector = 0; sector < kSectors; ++sector) {
    least = std::min(least, ratios_against(satellites, kDatingSpeedMS, sector).minCoeff());
    for (std::size_t speed = open_if_tuned; speed > 0; --speed) {
      const ByCommonSpeed ratios = ratios_against(satellites, kSpeedsMS[speed], sector);
      if ((ratios > kOlderLimit).all()) break;
      open = std::min(open, speed - 1);
      if (speed == open_if_tuned && !(ratios[kCommonSpeeds / 2] > kOlderLimit)) --open_if_tuned;
    }
  }
  return {kSpeedsMS[open], kSpeedsMS[open_if_tuned], least / kOlderLimit};
}

}  // namespace canopy::integrity
