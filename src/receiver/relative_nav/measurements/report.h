// The raw measurements that a device attaches to its messages, and their packed form.
#pragma once

#include <optional>

#include "hal/hardware.h"
#include "relative_nav/measurements/calm.h"
#include "relative_nav/measurements/datum.h"

namespace canopy::relative_nav {

inline constexpr std::size_t kMaxReportRangings = 9;
// Older rangings do not fit a report.
inline constexpr LocalNs kMaxReportedAgeNs = 2000 * kNsPerMs;

// Noise can make a range negative.
inline constexpr double kShortestRangeM = -24;
inline constexpr double kLongestRangeM = 69e3;

struct Ranging {
  DeviceId peer = 0;
  LocalNs at = 0;                          // on the asker's oscillator
  std::optional<std::uint32_t> offset_ns;  // the peer's reading minus the asker's, modulo 2^32
  double range_m = 0;
};

struct Report {
  LocalNs at = 0;
  Vec2 velocity_m_s = Vec2::Zero();  // the mean over the second before `at`
  std::optional<double> height_m;
  std::vector<Ranging> rangings;
  bool foreign_timestamps = false;  // the sender's timestamps are not on its oscillator, whoever asks
  // Of the height. It is packed by itself, and an old daemon states none.
  std::optional<Datum> datum = Datum();
  std::optional<Calm> calm{};  // packed by itself too
};

// The peer's reading minus this device's.
std::int64_t clock_offset_ns(const hal::RangingResult& result);
// Nothing if no real exchange could have this result.
std::optional<Ranging> to_ranging(const hal::RangingResult& result);

// Keeps the last kMaxReportRangings rangings that are young enough.
Bytes pack(const Report& report);
std::optional<Report> unpack(ByteView bytes);
// A packed report less its clock offsets, which are half of its bytes and of no use to a guest.
Bytes without_clocks(ByteView packed);
// A packed report less as many of its oldest rangings as save `bytes`. It keeps the few that a layout needs.
Bytes shortened(ByteView packed, std::size_t bytes);

}  // namespace canopy::relative_nav
