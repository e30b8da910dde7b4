#include "formats/calendar.h"

#include "gnss/time.h"

namespace canopy::formats {
namespace {

std::tm date_of(std::int64_t seconds_since_1980) {
  const std::time_t unix_s = seconds_since_1980 + gnss::kGpsOriginUnix;
  std::tm date{};
  ::gmtime_r(&unix_s, &date);
  return date;
}

}  // namespace

std::tm utc_of_fix(Epoch epoch) { return date_of(epoch + 1 - gnss::leap_seconds_at({epoch + 1, 0})); }

std::tm gps_date_of_fix(Epoch epoch) { return date_of(epoch + 1); }

}  // namespace canopy::formats
