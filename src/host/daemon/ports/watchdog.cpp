#include "daemon/ports/watchdog.h"

#include <cstdlib>

namespace canopy::daemon {

Watchdog::Watchdog() {
  const char* name = std::getenv("NOTIFY_SOCKET");
  if (name == nullptr || (name[0] != '/' && name[0] != '@')) return;
  manager_.emplace(name);
  socket_ = os::Descriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// The limit is not in the unit, where it would also hold for a daemon that has no process to feed it.
void Watchdog::feed() const {
  constexpr std::string_view kMessage = "WATCHDOG_USEC=5000000\nWATCHDOG=1\n";
  if (manager_)
    ::sendto(socket_.get(), kMessage.data(), kMessage.size(), 0, manager_->address(), manager_->size());
}

}  // namespace canopy::daemon
