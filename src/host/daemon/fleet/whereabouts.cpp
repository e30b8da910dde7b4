#include "daemon/fleet/whereabouts.h"

#include "daemon/fleet/tally.h"

namespace canopy::daemon {
namespace {

// A few seconds without a fix are the venue's, and a tunnel's are not.
constexpr std::int64_t kRecentNs = 10 * kNsPerSecond;
// Stations are further apart than this.
constexpr double kNarrowM = 500;

}  // namespace

std::string_view venue_of(const bulletin::Venues& venues, const std::optional<LastPlace>& last,
                          const std::optional<hal::Assistance>& assistance, std::int64_t boottime_ns) {
  const bool is_recent = last && boottime_ns - last->boottime_ns <= kRecentNs;
  if (!is_recent && !(assistance && assistance->position_limit_m <= kNarrowM)) return kOutside;
  gnss::Geodetic place = is_recent ? last->position : assistance->position;
  const bulletin::Venue* smallest = nullptr;
  for (const bulletin::Venue& venue : venues) {
    place.height_m = venue.place.height_m;
    if ((smallest == nullptr || venue.radius_m < smallest->radius_m) &&
        (gnss::to_ecef(place) - gnss::to_ecef(venue.place)).norm() <= venue.radius_m)
      smallest = &venue;
  }
  return smallest != nullptr ? smallest->name : kOutside;
}

}  // namespace canopy::daemon
