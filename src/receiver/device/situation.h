// All that an epoch's plan depends on, apart from the processor.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "base/flat_map.h"
#include "base/types.h"

namespace canopy::device {

enum class State : std::uint8_t {
  kCold,       // it has neither a reference nor the time
  kTiming,     // it has a reference, and the signal has yet to give the time
  kLost,       // it has the time, and no reference
  kTunnel,     // it has lost the signal together with its peers, and searches in turns with them
  kRegaining,  // its reference has yet to be confirmed, or its epoch cannot be named
  kTracking,
};

constexpr bool knows_time(State state) { return state != State::kCold && state != State::kTiming; }
constexpr bool has_reference(State state) { return state != State::kCold && state != State::kLost; }

// By how much messages should leave earlier than usual, because links are slow.
struct HeadStarts {
  double own_s = 0;                     // by the grids that reach this device
  FlatMap<DeviceId, double> asked_s{};  // by each peer
};

// The signal that is enough for the bound, in blocks.
struct EnoughSignal {
  double own = 0;   // in the whole window
  double sent = 0;  // in the parts that are sent
};

struct Situation {
  State state = State::kTracking;
  bool has_clear_carrier = false;
  double lead_s = 0;            // by which the deadline comes before kDeadlineS
  double opened_s = 0;          // the present, from the start of the window
  double running_s = INFINITY;  // since its process started
  double log_lag_s = 0;

  // The link.
  double round_s = 0;       // for which one message to every peer holds a shared channel
  bool multicasts = false;  // so all peers get one message
  double air_wait_s = 0;    // for which its multicast waits for a shared channel
  HeadStarts head_starts{};
  std::optional<double> result_delay_s{};  // within which a third of its ranging results have come back

  // The crowd.
  bool is_alone = false;
  bool awaits_beacons = false;  // a crowd may be searching too, and has yet to be heard
  bool hears_signal = false;    // most neighbours have it, so they are not searching
  bool has_witnesses = true;    // its peers' signal makes up for what it gives up of its own
  bool has_guests = false;
  bool is_asked_for_rounds = false;  // by a peer without timestamps
  bool has_clocks = true;            // ranging gives its peers' clocks, and not only distances

  // The bound.
  bool needs_ranges = false;             // its own window is too weak to limit a ride well
  bool sleeps = false;                   // its crowd has lately had signal to spare
  std::optional<EnoughSignal> enough{};  // nothing if it needs whole windows
};

}  // namespace canopy::device
