// The durable log that every grid enters before it is published.
#pragma once

#include "base/types.h"
#include "gnss/satellite.h"

namespace canopy::hal {

// The part of a grid whose epoch is only a guess. It is logged like any other before it is sent, but it has
// no id, uses up no epoch and enters no fix.
inline constexpr char kProvisionalPart = '?';

// An epoch's parts take the letters from this one on, in order of time.
inline constexpr char kFirstPart = 'a';

// The grid `<device>/<epoch>/<part>`.
struct GridRecord {
  Epoch epoch = 0;
  char part = kFirstPart;
  gnss::SatelliteSet satellites;
  std::uint16_t from_ms = 0;  // the span of signal within the window
  std::uint16_t to_ms = 0;
  Bytes payload;  // the signal of that span alone
  // The sum of the epoch's parts up to this one, if peers are sent that. It has no id of its own.
  Bytes sum{};

  // Exactly what peers receive under this part's letter.
  const Bytes& published() const { return sum.empty() ? payload : sum; }
};

enum class Durability { kPending, kDurable, kFailed };

// No call waits for the disk.
class GridLog {
 public:
  using Ticket = std::uint64_t;

  virtual ~GridLog() = default;
  virtual Ticket append(const GridRecord& record) = 0;
  // The host steps the device as soon as a ticket stops being pending. Very old tickets count as failed.
  virtual Durability durability(Ticket ticket) = 0;
  // How long the log has been without a sync in progress, or 0 if it cannot tell. A device that gets its core
  // late would otherwise take that wait for a slow disk.
  virtual LocalNs idle_ns() { return 0; }
  // Whether the log had a grid of this epoch when it was opened, other than a provisional one.
  virtual bool held_at_open(Epoch epoch) const = 0;

  // Keeps what the integrity monitor must remember across a restart, at most 1,200 bytes. The device calls it
  // once an epoch. The state shares the next grid's sync, and gets its own if another call comes first.
  virtual void keep_state(ByteView state) = 0;
  // The latest intact state that the log had when it was opened. Empty if it had none.
  virtual Bytes state_at_open() const = 0;
};

}  // namespace canopy::hal
