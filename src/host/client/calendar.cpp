#include "client/calendar.h"

#include <fmt/chrono.h>

#include "gnss/time.h"

namespace canopy::client {
namespace {

std::tm date_of(std::int64_t seconds_since_1980) {
  const std::time_t unix_s = seconds_since_1980 + gnss::kGpsOriginUnix;
  std::tm date{};
  ::gmtime_r(&unix_s, &date);
  return date;
}

}  // namespace

std::tm utc_of_fix(const hal::Output& output) {
  const Epoch end = output.epoch + 1;
  return date_of(end - gnss::leap_seconds_at({end, 0}) - output.unlisted_leap_seconds);
}

std::string utc_text_of_fix(const hal::Output& output) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", utc_of_fix(output));
}

std::tm gps_date_of_fix(Epoch epoch) { return date_of(epoch + 1); }

}  // namespace canopy::client
