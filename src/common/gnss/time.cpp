#include "gnss/time.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <regex>

#include "base/types.h"

namespace canopy::gnss {
namespace {

// The Unix time of the midnight after each leap second since 1980, from IERS Bulletin C.
constexpr std::array<std::int64_t, 18> kLeapsUnix = {
    362793600, 394329600, 425865600, 489024000, 567993600,  631152000,  662688000,  709948800,  741484800,
    773020800, 820454400, 867715200, 915148800, 1136073600, 1230768000, 1341100800, 1435708800, 1483228800};
// The month at whose end the table's next leap second could first come. Renew it with the table.
constexpr std::chrono::year_month kTableExpires = std::chrono::year(2026) / 6;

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

GpsTime last_listed_leap() { return gps_from_unix(kLeapsUnix.back()); }

// The count is that of the next day, so that a leap second of either sign is allowed for before it begins.
int most_unlisted_leap_seconds(GpsTime time) {
  const std::chrono::sys_seconds instant{std::chrono::seconds(time.seconds + kGpsOriginUnix)};
  const std::chrono::year_month_day date(std::chrono::ceil<std::chrono::days>(instant));
  const auto months = static_cast<int>((date.year() / date.month() - kTableExpires).count());
  return std::max(0, (months + 5) / 6);
}

double unix_from_gps(GpsTime time) {
  return static_cast<double>(time.seconds + kGpsOriginUnix - leap_seconds_at(time)) + time.fraction;
}

std::string utc_text(GpsTime time) {
  const GpsTime rounded = time + 0.0005;
  const std::time_t unix_s = rounded.seconds + kGpsOriginUnix - leap_seconds_at(rounded);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(unix_s), static_cast<int>(rounded.fraction * 1000));
}

GpsTime parse_utc(const std::string& text) {
  const GpsTime time = parse_any_utc(text);
  if (time < GpsTime{}) throw InputError(fmt::format("\"{}\" is before 1980, when GPS time began", text));
  return time;
}

GpsTime parse_any_utc(const std::string& text) {
  constexpr std::size_t kMaxLength = 64;
  static const std::regex pattern(
      R"((\d{4})-(\d\d)-(\d\d)[Tt ]([01]\d|2[0-3]):([0-5]\d):([0-5]\d|60)(\.\d+)?(?:[Zz]|([+-])(\d\d):?(\d\d)))");
  std::smatch parts;
  if (text.size() <= kMaxLength && std::regex_match(text, parts, pattern)) {
    const auto part = [&](int index) { return parts[index].matched ? std::stoi(parts[index]) : 0; };
    const std::chrono::year_month_day date = std::chrono::year(part(1)) / part(2) / part(3);
    if (date.ok()) {
      const int zone_s = (parts[8] == "-" ? -60 : 60) * (60 * part(9) + part(10));
      const auto midnight = std::chrono::sys_seconds(std::chrono::sys_days(date)).time_since_epoch().count();
      const std::int64_t minute_unix = midnight + 3600 * part(4) + 60 * part(5) - zone_s;
      return gps_from_unix(static_cast<double>(minute_unix)) + part(6) +
             (parts[7].matched ? std::stod(parts[7]) : 0);
    }
  }
  throw InputError(fmt::format("\"{}\" is not a time with a zone, such as 2021-11-22T12:40:00Z",
                               text.substr(0, kMaxLength)));
}

}  // namespace canopy::gnss
