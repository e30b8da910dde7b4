// Where the listed neighbours are reached. A list may name one at several addresses, of which some are old.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "frontend/neighbour.h"

namespace canopy::frontend {

class AddressBook {
 public:
  void list(std::vector<Neighbour> neighbours);
  // That of the socket which sends. Addresses that it cannot send to are used only if there is no other.
  void set_own(const os::UdpAddress& address) { own_ = address; }

  // At first, the one that is listed first.
  std::optional<os::UdpAddress> address_of(DeviceId neighbour) const;
  // A new, authentic datagram has come from there.
  void note_source(DeviceId neighbour, const os::UdpAddress& source, bool is_guest = false);
  // The neighbour may not be there. One that has just spoken keeps its address. So does a guest, which speaks
  // only now and then, and itself tries each address of a host that has fallen silent.
  void try_another(DeviceId neighbour);

 private:
  struct Heard {
    std::int64_t at_ns = 0;
    bool is_guest = false;
    std::optional<os::UdpAddress> unlisted_source{};
  };

  std::span<const Neighbour> entries_of(DeviceId neighbour) const;
  std::vector<os::UdpAddress> usable(DeviceId neighbour) const;

  std::vector<Neighbour> neighbours_;  // sorted by id
  os::UdpAddress own_;
  std::map<DeviceId, os::UdpAddress> chosen_;  // only of those with several addresses
  std::map<DeviceId, Heard> heard_;            // likewise
};

}  // namespace canopy::frontend
