// What a device's unicast and multicast have in common: its keys, its session, its budget and its neighbours.
#pragma once

#include "link/budget.h"
#include "link/identity/sealer.h"
#include "link/peer_link.h"
#include "link/roster.h"

namespace canopy::link {

inline LocalNs to_ns(double seconds) { return static_cast<LocalNs>(seconds * kNsPerSecond); }
inline std::uint32_t stamp(const LinkTime& now) { return static_cast<std::uint32_t>(now.gps.seconds); }
// How far two devices' ideas of the time may differ.
inline double doubt_s(const LinkTime& now) {
  constexpr double kMaxTimeLimitS = 600;
  return 2 * std::clamp(now.limit_s, 0.0, kMaxTimeLimitS);
}

struct Endpoint {
  Endpoint(DeviceId id, const Keyring& keyring, std::uint64_t nonce_seed, hal::Network& port)
      : self(id),
        network(port),
        sealer(id, keyring),
        session(static_cast<std::uint32_t>(nonce_seed)),
        counter(static_cast<std::uint32_t>(nonce_seed >> 32) & kCounterMask / 2),
        roster(id) {}

  // What a datagram of this device's costs, IP and UDP headers included.
  int wire_bytes(Cast cast, std::size_t body_bytes) const {
    return static_cast<int>(offer.header_bytes) + datagram_bytes(cast, self, body_bytes);
  }

  Header next_header(Cast cast, const Terms& terms, const LinkTime& now) {
    counter = (counter + 1) & kCounterMask;
    // A new session keeps counters rising within each. Its low bits stay, so that peers' echoes stay good.
    if (counter == 0) session += kEchoMask + 1;
    return {self, session, counter, stamp(now), 0, terms, cast};
  }

  DeviceId self;
  hal::Network& network;
  hal::LinkOffer offer;
  Sealer sealer;
  // A nonce repeats only if two starts stamp the same second and draw the same 54 bits for these.
  std::uint32_t session;
  std::uint32_t counter;
  Roster roster;
  Budget budget;
  LinkCounters counters;
};

}  // namespace canopy::link
