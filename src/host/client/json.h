// Outputs as lines of JSON.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "hal/output.h"

namespace canopy::client {

inline constexpr std::size_t kMaxLineBytes = 1 << 20;

struct Line {
  hal::Output output;
  // Added by a recording client: arrival minus the true end of the window.
  std::optional<double> latency_ms;
  // Only from canopyd to its clients: the last instant at which a fix may be handed on (os::monotonic_ns).
  std::optional<std::int64_t> due_monotonic_ns;
  // The same instant on the clock that counts a suspend (os::boottime_ns).
  std::optional<std::int64_t> due_boottime_ns;
  // The true deadline is at most this much later.
  std::int64_t due_doubt_ns = 0;
  bool is_notice = false;  // it is from parse_starting()
};

// Appends one line with its newline. Numbers are rounded far below their errors, and bounds upwards.
void append_json(std::string& out, const hal::Output& output, std::optional<double> latency_ms = {},
                 std::optional<std::int64_t> due_monotonic_ns = {},
                 std::optional<std::int64_t> due_boottime_ns = {},
                 std::optional<std::int64_t> due_doubt_ns = {});

// Appends, each with a comma before it, the members of a fix that say how far off it may be, its height above
// sea level and its velocity.
void append_fix_summary(std::string& out, const hal::Fix& fix);

// Ignores members that it does not know. Throws InputError. Safe to call from many threads.
Line parse_json(std::string_view text);

// A reader that writes this to the daemon's port gets a starting line each second, until the outputs begin.
// Others get none, since it has no epoch: the rough time may be wrong, and no epoch may be named twice.
inline constexpr std::string_view kAskForStartingLines = "starting\n";
std::string starting_line(DeviceId device, hal::Reason why_no_fix);
// Its output has only the device and the reason. Nothing for any other text.
std::optional<Line> parse_starting(std::string_view text);

// The one line that a reader gets if the daemon does not admit it.
std::string refusal_line(std::string_view why);
// Why, if `text` is such a line.
std::optional<std::string> parse_refusal(std::string_view text);

// "17/1393315248/a".
std::string grid_name(const hal::GridId& id);
// "fix", "no_fix" or "missed".
std::string_view status_name(hal::Status status);

}  // namespace canopy::client
