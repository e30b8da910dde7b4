// A receiver's service to guests: the time, leave to range with it, and its messages for those that hear no
// multicast.
//
// No datagram of a guest gets past this class, so a guest is in no list, count, pool or layout, whatever it
// sends. Guests together are lent a capped share of the budget, and peers are planned within the rest.
#pragma once

#include <map>

#include "link/endpoint.h"

namespace canopy::link {

class GuestDesk {
 public:
  explicit GuestDesk(Endpoint& endpoint) : end_(endpoint) {}

  // Any datagram under a guest's id, at once after it was received. A request is answered with a pass.
  void hear(const Sealed& sealed, std::size_t datagram_bytes, const LinkTime& now);

  // In bytes a second.
  struct Link {
    int capacity = 0;      // for peers and guests together
    int bytes_a_peer = 0;  // both ways
    double round_s = 0;    // for which the peers' unicasts hold a shared channel
  };
  // Call at every step, before the peers are planned. Returns what they must leave to guests.
  int reserve(const Link& link, LocalNs now);
  // After that: the part of the capacity that the peers do leave. They take some seconds to make room.
  void allow(int bytes_s);

  // Sends this second's message to the guests whose turn it is.
  void publish(ByteView body, const LinkTime& now);

  int load() const { return passes_load_ + messages_load_; }
  // Requests that load() leaves out. Only parcels to guests give way to them.
  int surplus_load() const { return surplus_load_; }
  bool is_thronged(LocalNs now) const { return now < thronged_until_; }
  bool has_guests() const { return !guests_.empty(); }
  // Whether that guest has made a request that was no replay.
  bool has_heard(DeviceId id) const;
  // As of the last review, sorted by id.
  std::span<const DeviceId> guests() const { return ids_; }
  // Whether a guest has other ephemerides, and the budget has room for the longer grids that it needs.
  bool sends_predictions() const { return sends_predictions_; }

 private:
  struct Guest {
    ReplayGuard guard;
    LocalNs asked_at = kLongAgo;
    LocalNs lease_until = kLongAgo;
    GuestRequest request;
    int rangings = 0;       // of its latest pass
    int held_rangings = 0;  // that, or those of the one before if that may be the last to have arrived
  };

  double most_requests_load() const;
  void review(const Link& link, LocalNs now);
  GuestPass issue(Guest& guest, LocalNs now);
  int turn_bytes(const Guest& guest) const;
  bool send(DeviceId to, ByteView body, const LinkTime& now);

  Endpoint& end_;
  std::map<DeviceId, Guest> guests_;
  TokenBucket openings_{1};
  ByteMeter<32> exchanged_;  // requests and passes
  LocalNs reviewed_at_ = kLongAgo;
  LocalNs thronged_until_ = kLongAgo;
  int message_bytes_ = kLeastUnicastDemand;

  // As of the last review.
  std::vector<DeviceId> ids_;
  double requests_per_second_ = 0;  // that are answered, at most
  int fair_rangings_ = 0;           // no guest is given more
  int free_rangings_ = 0;
  int messages_load_ = 0;  // with their guests' ranging
  bool sends_predictions_ = false;

  int passes_load_ = 0;  // requests, passes, and the ranging of the guests that hear multicasts
  int surplus_load_ = 0;
  int allowed_ = 0;
};

}  // namespace canopy::link
