// Fetches the cards of listed neighbours that no beacon has brought. A device sends its own, and asks for the
// other's in return. A network without a ledger sends nothing.
#pragma once

#include "link/bulk.h"
#include "link/guest_desk.h"

namespace canopy::link {

class Introducer {
 public:
  Introducer(Endpoint& endpoint, Bulk& bulk, const GuestDesk& desk)
      : end_(endpoint), bulk_(bulk), desk_(desk) {}

  void hear_bulk(ByteView datagram, const LinkTime& now);
  // Call at every step.
  void ask(const LinkTime& now);
  // Whether a neighbour has become worth greeting since the last call.
  bool take_has_met() { return std::exchange(has_met_, false); }
  // Bytes a second, both directions together.
  int load() const { return load_; }

 private:
  int introduction_bytes() const;
  bool send(DeviceId to, bool asks, const LinkTime& now);

  Endpoint& end_;
  Bulk& bulk_;
  const GuestDesk& desk_;
  std::deque<DeviceId> strangers_;
  std::unordered_map<DeviceId, LocalNs> sent_at_;
  TokenBucket turns_;
  ByteMeter<32> used_;
  int load_ = 0;
  bool has_met_ = false;
};

}  // namespace canopy::link
