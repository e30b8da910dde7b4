// The class of traffic that has no deadline, such as the operator's notices. It yields to grids: what arrives
// waits until the step's messages have been opened, and nothing is sent that the budget has no room for.
//
// A bulk datagram is its first byte and then sections. It is not sealed, so that it reaches a device with no
// keys in common, and each section must carry its own proof.
#pragma once

#include <deque>

#include "link/endpoint.h"
#include "link/sections.h"

namespace canopy::link {

Bytes bulk_datagram(SectionType type, ByteView content);
// None unless the datagram is a whole bulk datagram.
std::vector<Section> bulk_sections(ByteView datagram);

class Bulk {
 public:
  explicit Bulk(Endpoint& endpoint) : end_(endpoint) {}

  // Call with every datagram that arrives. Keeps a bulk datagram for later, and then returns true.
  bool hold(ByteView datagram);
  // The one that has waited longest.
  std::optional<Bytes> take();
  // To a neighbour, or to hal::kDiscoveryGroup. False if the budget has no room.
  bool send(DeviceId to, ByteView datagram, const LinkTime& now);

 private:
  Endpoint& end_;
  std::deque<Bytes> held_;
};

}  // namespace canopy::link
