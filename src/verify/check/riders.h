// A rider's figures: the any-age rate, the sound rate and the waits. They skip no warm-up, and count every
// second in which a device runs and has signal.
#pragma once

#include "check/rules/device_history.h"
#include "check/span.h"

namespace canopy::check {

// Where and why devices began to wait for a good fix together, as the riders of a train do at a stop.
struct Start {
  enum class Cause { kEntry, kReturn, kSignal };  // kReturn is from a kill, a pause or a loss of power
  std::int64_t at_ms = 0;  // kLaterEntries for all who enter after the run's start, each at its own time
  std::string venue;
  Cause cause = Cause::kEntry;

  static constexpr std::int64_t kLaterEntries = std::numeric_limits<std::int64_t>::max();
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted <=>.
  auto operator<=>(const Start&) const = default;
};

struct RiderBreakdown {
  std::map<std::string, RiderTally> by_venue;  // a venue with all its copies
  std::map<std::string, RiderTally> by_group;  // the devices that the events of one `group` drew
  std::map<Start, Waits> by_start;

  void merge(const RiderBreakdown& other);
};

// Adds one device to `all` and to `breakdown`. The devices of the run's events are sorted.
void count_rider(DeviceId device, const Seconds& seconds, const RunInfo& run, const Span& span,
                 RiderTally& all, RiderBreakdown& breakdown);

}  // namespace canopy::check
