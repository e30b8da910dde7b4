// Sealed datagrams without a deadline, between any two members. They are bulk data: they take a small share
// of the budget that is set aside for them, and half of what the grids leave over.
#pragma once

#include "hal/network.h"

namespace canopy::link {

// Its sender is proven, but it may be a copy of an old one.
struct Parcel {
  DeviceId from = 0;
  Bytes body;
};

// A bulk datagram's framing, a nonce, the sender and a tag.
inline constexpr std::size_t kParcelWrappingBytes = 5 + 12 + 4 + 16;
inline constexpr std::size_t kMostParcelBytes = hal::kMaxDatagramBytes - kParcelWrappingBytes;

// All its calls are for the time of the link's last poll.
class ParcelPort {
 public:
  // What a device does for others gets only the room that its own parcels leave, so that no peer's requests
  // can keep it from fetching.
  enum class Account : std::uint8_t { kOwn, kService };

  virtual ~ParcelPort() = default;
  // Those that have come since the last call. The caller charges them.
  virtual std::vector<Parcel> take() = 0;
  // Those that may be sent a parcel unasked, in increasing order.
  virtual std::span<const DeviceId> partners() const = 0;
  virtual bool is_neighbour(DeviceId id) const = 0;
  // From 0 to 1: how much that is unasked they can take, as a share of what a full link can.
  virtual double pace() const = 0;
  // Takes this share of the budget from the peers' places.
  virtual void set_aside(double share) = 0;

  // These count bytes on the air, headers included.
  virtual int wire_bytes(std::size_t body_bytes) const = 0;
  virtual int room(Account account) = 0;
  virtual void charge_arrival(Account account, int bytes) = 0;
  // They were asked for and have not come. The link's account pays, in case they were lost on the way. The
  // parcels' own accounts do not, since more often the peer had no room to send them.
  virtual void charge_missing(int bytes) = 0;
  // False if the account has no room.
  virtual bool send(Account account, DeviceId to, ByteView body) = 0;
};

}  // namespace canopy::link
