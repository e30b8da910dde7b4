// What one peer tells another, inside the seal.
#pragma once

#include <array>
#include <optional>

#include "base/types.h"

namespace canopy::link {

// The operator's secret, from which every other key of a network follows.
using NetworkKey = std::array<std::uint8_t, 32>;

struct SharedGrid {
  Epoch epoch = 0;
  char part = 'a';
  Bytes payload;
};

// What a sender asks of its peers.
struct Requests {
  static constexpr unsigned kHeadStartBits = 6;
  static constexpr unsigned kSignalBits = 6;

  bool searches = false;  // it has just found a signal that they may be waiting for
  bool predictions = false;
  unsigned head_start_blocks = 0;  // their grids should leave this much earlier than usual
  unsigned signal_blocks = 0;      // and hold at least so many blocks
  bool rounds = false;  // only ranges limit its ride, so they should range in a round just before they send

  friend bool operator==(const Requests&, const Requests&) = default;
};

// Each member is a section of its own, and may be absent. The link carries bytes without reading them, at
// most 255 in each.
struct Message {
  std::optional<SharedGrid> grid{};
  Bytes report{};                                // raw ranging and sensor measurements
  Bytes shortlist{};                             // cold-start candidates
  bool withholds_grid = false;                   // the sender has signal, but no grid that it may publish
  std::optional<SharedGrid> provisional_grid{};  // its epoch is only a guess
  Bytes time_vote{};                             // of either grid
  Requests requests{};
  Bytes report_for_guests{};  // shorter. It takes the report's place in a unicast to a guest
  // The ranging exchanges a second that a thin link can answer. The link itself sets it.
  std::optional<std::uint8_t> rangings{};
  // For guests: how far a ride can have taken the sender unseen by the window of its grid.
  std::optional<std::uint8_t> ride_reach_m{};
  std::optional<Bytes> datum{};        // of the height in the report, with which it goes. It may be empty
  std::optional<std::uint8_t> calm{};  // for how long before the report the accelerometer has felt no jolt
};

struct Received {
  DeviceId from = 0;
  Message message;
  // The datagram travelled for at least this long, if both devices know the time.
  double least_transit_s = 0;
  bool is_signal_time = true;     // the sender vouches for its stamp
  std::optional<double> age_s{};  // by that stamp, if both devices know the time
  double unread_s = 0;            // for which it had been waiting on this host
};

// For an auditor that holds the operator's key: the content of a datagram that reached `to` before any roll
// of the keys, or nothing if it is not authentic. A greeting has an empty message. It applies no test of
// freshness.
std::optional<Received> open_datagram(const NetworkKey& key, DeviceId to, ByteView datagram);

}  // namespace canopy::link
