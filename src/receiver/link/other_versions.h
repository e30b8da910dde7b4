// Finds, among the datagrams that a device cannot open, those of a peer with another version of the wire
// format. They are not authenticated, so they serve only the status.
#pragma once

#include "link/identity/sealer.h"

namespace canopy::link {

// Releases before 0.3.0 sent no version, and began a datagram with its sender in the clear.
inline constexpr unsigned kLastUnstatedVersion = 5;

class OtherVersions {
 public:
  struct Peer {
    DeviceId id = 0;
    unsigned version = 0;
  };

  // Noise can pass for one such datagram, so it takes two that follow one another in a session.
  std::optional<Peer> hear(ByteView datagram, const Sealer& sealer);

 private:
  bool follows_another(const Header& header);

  std::unordered_map<std::uint64_t, std::uint32_t> counters_;  // the latest, by id and session
};

}  // namespace canopy::link
