#include "plan/advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "hal/reason.h"
#include "world/population.h"

namespace canopy::plan {
namespace {

enum Remedy {
  kDevices,
  kSystems,
  kSignal,
  kSky,
  kAllClear,
  kMulticast,
  kLink,
  kRanging,
  kTimestamps,
  kDisk,
  kAssistance,
  kAccelerometer,
  kAnchors
};

struct Advice {
  std::vector<std::string_view> causes;  // reason codes, hypotheses, or how a cause begins
  std::string_view meaning;
  std::vector<Remedy> remedies;  // the likeliest to help comes first
  bool is_for_guests = false;
};

const std::vector<Advice>& all_advice() {
  static const std::vector<Advice> advice = {
      {{"satellites", "system", "time_step", "time_step_and_satellite", "satellites_disagree",
        "bound_too_wide"},
       "too few satellites are clear enough to show whether one of them is a reflection",
       {kSystems, kDevices, kSky}},
      {{"ionosphere"}, "the bound allows for a storm of the ionosphere", {kAllClear, kSystems, kDevices}},
      {{"peers", "unconfirmed", "peers_disagree"},
       "the fix rests on so few peers that it would move far if a fifth of them were wrong",
       {kDevices, kMulticast, kSignal}},
      {{"unlucky_sample"},
       "the link carries only a sample of the neighbours, and many in a small sample could be wrong",
       {kMulticast, kLink}},
      {{"own_signal", "own_signal_suspect"},
       "the device cannot rule out that its signal comes from a repeater, since its peers place it too "
       "loosely",
       {kRanging, kMulticast, kDevices, kAnchors}},
      {{"geometry", "no_geometry"},
       "the ranges leave open where the device stands among its peers",
       {kRanging, kDevices, kLink, kAnchors}},
      {{"anchors"},
       "the anchors that it ranges to are too few, or all to one side, without those that may be wrong",
       {kAnchors, kRanging}},
      {{"ride"},
       "a guest has no signal of its own, and its ranges do not show that no train or lift has carried it "
       "off",
       {kDevices, kAccelerometer, kRanging, kAnchors},
       true},
      {{"ride"},
       "the signal is too weak, or ends too early in the second, to show that no train or lift has carried "
       "the device off",
       {kSignal, kRanging, kMulticast}},
      {{"searching", "finding_time", "silent", "starting", "skipped", "clock_jump"},
       "the device has not yet found the signal and the exact time, so it cannot name an epoch",
       {kTimestamps, kDevices, kSignal, kAssistance}},
      {{"weak_signal", "no_grid"},
       "even the pooled signal does not stand out from the noise",
       {kDevices, kMulticast, kSystems, kSignal}},
      {{"log_failing"}, "the disk does not make a grid durable in time to use it", {kDisk}},
      {{"error"},
       "noise and echoes move the fix, and too few devices average them out",
       {kDevices, kSystems, kSky}},
  };
  return advice;
}

// Devices range only to those that their links reach, and those of a lone venue stand no further apart than
// it is wide.
bool ranging_falls_short(const world::Scenario& scenario) {
  double needed_m = scenario.link.range_m;
  if (scenario.venues.size() == 1 && scenario.venues.front().copies == 1) {
    const world::Venue& venue = scenario.venues.front();
    needed_m = std::min(needed_m, std::hypot(2 * venue.radius_m, (venue.floors - 1) * world::kFloorM));
  }
  return scenario.ranging.range_m.value_or(scenario.link.range_m) < needed_m;
}

// Empty if the scenario has it already.
std::string_view text_of(Remedy remedy, const world::Scenario& scenario) {
  switch (remedy) {
    case kDevices:
      return "more devices (venue.devices)";
    case kSystems:
      return scenario.systems.size() < std::ssize(gnss::kSystems) ? "all three systems (systems)" : "";
    case kSignal:
      return "a stronger signal (venue.cn0_dbhz)";
    case kSky:
      return std::ranges::any_of(scenario.venues,
                                 [](const world::Venue& venue) {
                                   return venue.sky_blocked_deg.low != venue.sky_blocked_deg.high;
                                 })
                 ? "more of the sky (venue.sky_blocked_deg)"
                 : "";
    case kAllClear:
      return scenario.bulletin.has_all_clear() ? ""
                                               : "a surveyed receiver (bulletin.all_clear, bulletin.reach)";
    case kMulticast:
      return scenario.link.multicast ? "" : "multicast (link.multicast)";
    case kLink:
      return "a faster link (link.kbit_s)";
    case kRanging:
      return ranging_falls_short(scenario) ? "ranging that reaches further (ranging.range_m)" : "";
    case kTimestamps:
      return scenario.ranging.timestamps ? "" : "ranging with timestamps (ranging.timestamps)";
    case kDisk:
      return "a disk that syncs faster and has room";
    case kAccelerometer:
      return scenario.device.accelerometer ? "" : "an accelerometer (device.accelerometer)";
    case kAnchors:
      return "more anchors (--anchors-for)";
    case kAssistance:
      return "closer assistance (assist.frequency_ppm, assist.time_ms)";
  }
  return "";
}

}  // namespace

std::string explain(std::string_view cause, const world::Scenario& scenario, Known known) {
  const std::size_t colon = cause.rfind(": ");
  const std::string_view name =
      colon == std::string_view::npos ? cause.substr(0, cause.find(' ')) : cause.substr(colon + 2);
  for (const Advice& advice : all_advice()) {
    if (std::ranges::count(advice.causes, name) == 0 || (advice.is_for_guests && !known.is_of_guests))
      continue;
    std::vector<std::string_view> remedies;
    for (const Remedy remedy : advice.remedies) {
      if (remedy == kAnchors && known.anchors_were_counted) continue;
      if (const std::string_view text = text_of(remedy, scenario); !text.empty()) remedies.push_back(text);
    }
    return fmt::format("\"{}\" means that {}.", cause, advice.meaning) +
           (remedies.empty() ? "" : fmt::format(" Try {}.", fmt::join(remedies, ", or ")));
  }
  // The rest come from a fault in the scenario's events, and no choice of a planner's changes them.
  const hal::Reason reason = hal::parse_reason(name);
  return reason == hal::Reason::kUnknown
             ? ""
             : fmt::format("\"{}\" means that {}.", cause, hal::reason_sentence(reason));
}

std::string_view assumptions(const world::Scenario& scenario) {
  if (!scenario.ranging.timestamps) return "";
  return "This plan assumes ranging with timestamps, which today's handsets lack. With few devices or a weak "
         "signal, "
         "availability can be far lower without them. Compare with --set ranging.timestamps=true,false.";
}

}  // namespace canopy::plan
