// GPS time, exact to far below a nanosecond.
#pragma once

#include <cmath>
#include <cstdint>
#include <string>

namespace canopy::gnss {

inline constexpr std::int64_t kSecondsPerWeek = 604800;
// The start of GPS time, 1980-01-06, in Unix seconds.
inline constexpr std::int64_t kGpsOriginUnix = 315964800;

struct GpsTime {
  std::int64_t seconds = 0;  // since 1980-01-06
  double fraction = 0;       // in [0, 1)

  friend GpsTime operator+(GpsTime time, double add_s) {
    const double sum = time.fraction + add_s;
    const double whole = std::floor(sum);
    const GpsTime result{time.seconds + static_cast<std::int64_t>(whole), sum - whole};
    return result.fraction < 1 ? result : GpsTime{result.seconds + 1, 0};
  }
  friend GpsTime operator-(GpsTime time, double subtract_s) { return time + -subtract_s; }
  friend double operator-(GpsTime a, GpsTime b) {
    return static_cast<double>(a.seconds - b.seconds) + (a.fraction - b.fraction);
  }
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted <=>.
  friend auto operator<=>(const GpsTime&, const GpsTime&) = default;
};

// GPS time minus UTC, from the table of leap seconds.
int leap_seconds_at(GpsTime time);
// When the table's last leap second ended.
GpsTime last_listed_leap();
// How many leap seconds the table can lack by `time`: one for each 30 June and 31 December since it expired.
int most_unlisted_leap_seconds(GpsTime time);
GpsTime gps_from_unix(double unix_s);
double unix_from_gps(GpsTime time);

// "2021-11-22T12:40:00.000Z".
std::string utc_text(GpsTime time);
// Reads an RFC 3339 time, such as that. Throws InputError.
GpsTime parse_utc(const std::string& text);
// The same for a clock that may never have been set, whose times can be before GPS time began.
GpsTime parse_any_utc(const std::string& text);

}  // namespace canopy::gnss
