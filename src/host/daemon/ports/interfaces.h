// Network interfaces by their names. The kernel gives an interface another index when it is made anew, as
// when its driver is reloaded, while addresses keep the index that it had when they were read.
#pragma once

#include <map>

#include "os/socket.h"

namespace canopy::daemon {

class Interfaces {
 public:
  // Notes the names that the indexes have now.
  Interfaces();

  // The address, with the index that its interface had at the last renew().
  os::UdpAddress present(os::UdpAddress address);
  void renew();

 private:
  struct Interface {
    std::string name;
    std::uint32_t index = 0;
    bool is_used = false;
  };

  std::map<std::uint32_t, Interface> by_former_index_;
};

// Whether a socket that is bound to the address is reached on the interface's own link.
bool is_on_link(const os::UdpAddress& local, const std::string& interface);

}  // namespace canopy::daemon
