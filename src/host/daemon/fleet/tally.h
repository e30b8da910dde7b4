// Counts a device's seconds and waits by venue. No count holds an id, a time or a position.
#pragma once

#include <map>
#include <tuple>
#include <utility>

#include "daemon/status.h"

namespace canopy::daemon {

// Each is a constant of the program, so a fleet's number of series does not grow with its devices.
struct Series {
  std::string_view metric;
  std::string_view label;
  std::string_view value;

  bool operator<(const Series& other) const {
    return std::tie(metric, label, value) < std::tie(other.metric, other.label, other.value);
  }
};
using Counts = std::map<Series, std::uint64_t>;
using Report = std::map<std::string, Counts>;  // by venue

// The venue of a device that names none, and of one that is in none of its bulletin's.
inline constexpr std::string_view kNoVenue = "(none)";
inline constexpr std::string_view kOutside = "(outside)";

void add_to(Report& sum, const Report& more);

// A wait begins with a start, a wake or the arrival in a venue, and ends with a good fix. It is charged to
// the venue in which it ends. One that the device leaves behind, or that passes the last bucket, is infinite.
class Tally {
 public:
  // Call once a second, with a clock that counts through a suspend.
  void add(const Status& status, std::string_view venue, std::int64_t second);
  // The counts since the last call.
  Report take() { return std::exchange(report_, {}); }

 private:
  struct Wait {
    std::uint64_t seconds = 0;
    Counts causes;
  };

  void count(std::string_view cause, std::uint64_t seconds);
  void end_wait(bool has_good_fix);

  Report report_;
  std::string venue_{kOutside};
  std::optional<std::int64_t> second_;
  std::optional<Wait> wait_;
};

}  // namespace canopy::daemon
