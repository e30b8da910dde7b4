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

// The link carries these without reading them. Each is at most 255 bytes, and may be absent.
struct Message {
  std::optional<SharedGrid> grid;
  Bytes report;                 // raw ranging and sensor measurements
  Bytes votes;                  // cold-start candidates
  bool withholds_grid = false;  // the sender has signal, but no grid that it may publish
};

struct Received {
  DeviceId from = 0;
  Message message;
  // The datagram travelled for at least this long, if both devices know the time.
  double least_transit_s = 0;
};

// For an auditor that holds the operator's key: the content of a datagram that reached `to` before any roll
// of the keys, or nothing if it is not authentic. A greeting has an empty message. It applies no test of
// freshness.
std::optional<Received> open_datagram(const NetworkKey& key, DeviceId to, ByteView datagram);

}  // namespace canopy::link
