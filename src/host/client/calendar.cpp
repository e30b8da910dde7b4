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

// A leap second counts from its own start, which puts it in the minute that it lengthens.
void set_leap_seconds(hal::Output& output, const gnss::NavigationData& navigation) {
  const int before = gnss::unlisted_leap_seconds(navigation, {output.epoch + 1, 0});
  const int after = gnss::unlisted_leap_seconds(navigation, {output.epoch + 2, 0});
  output.in_unlisted_leap_second =
      after > before && navigation.next_leap == gnss::GpsTime{output.epoch + 2, 0};
  output.unlisted_leap_seconds = output.in_unlisted_leap_second ? after : before;
}

std::tm utc_of_fix(const hal::Output& output) {
  const Epoch end = output.epoch + 1;
  const int listed = gnss::leap_seconds_at({end + 1, 0});
  std::tm date = date_of(end - listed - output.unlisted_leap_seconds);
  if (listed > gnss::leap_seconds_at({end, 0}) || output.in_unlisted_leap_second) date.tm_sec = 60;
  return date;
}

std::string utc_text_of_fix(const hal::Output& output) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", utc_of_fix(output));
}

std::tm gps_date_of_fix(Epoch epoch) { return date_of(epoch + 1); }

}  // namespace canopy::client
