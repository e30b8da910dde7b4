// Lets systemd see that a process has frozen. It does nothing under any other parent.
#pragma once

#include "os/socket.h"

namespace canopy::daemon {

class Watchdog {
 public:
  Watchdog();

  // From the first call on, systemd kills the service if the next does not come within 5 s.
  void feed() const;

 private:
  std::optional<os::Endpoint> manager_;
  os::Descriptor socket_;
};

}  // namespace canopy::daemon
