#include "gnss/time.h"

#include <algorithm>
#include <array>

namespace canopy::gnss {
namespace {

// The Unix time of the midnight after each leap second since 1980, from IERS Bulletin C.
constexpr std::array<std::int64_t, 18> kLeapsUnix = {
    362793600, 394329600, 425865600, 489024000, 567993600,  631152000,  662688000,  709948800,  741484800,
    773020800, 820454400, 867715200, 915148800, 1136073600, 1230768000, 1341100800, 1435708800, 1483228800};

}  // namespace

int leap_seconds_at(GpsTime time) {
  int leaps = 0;
  for (const std::int64_t leap_unix : kLeapsUnix) {
    if (time.seconds + kGpsOriginUnix - leaps > leap_unix) ++leaps;
  }
  return leaps;
}

GpsTime gps_from_unix(double unix_s) {
  const GpsTime utc = GpsTime{} + unix_s;
  const auto leaps = std::ranges::upper_bound(kLeapsUnix, utc.seconds) - kLeapsUnix.begin();
  return {utc.seconds - kGpsOriginUnix + leaps, utc.fraction};
}

double unix_from_gps(GpsTime time) {
  return static_cast<double>(time.seconds + kGpsOriginUnix - leap_seconds_at(time)) + time.fraction;
}

}  // namespace canopy::gnss
