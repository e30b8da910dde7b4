#include "daemon/ports/kernel_lacks.h"

#include <netinet/in.h>

#include "os/backlog.h"
#include "os/offered_window.h"

namespace canopy::daemon {

std::vector<std::string> kernel_lacks(const std::string& address) {
  std::vector<std::string> warnings;
  if (address.starts_with("udp://")) {
    if (!os::can_see_readers(IPPROTO_UDP))
      warnings.push_back(address +
                         ": the kernel has neither socket diagnostics (CONFIG_INET_UDP_DIAG) nor "
                         "/proc/net/udp, so a reader that stalls will find old fixes");
  } else if (!address.empty() && !os::Endpoint::is_path(address)) {
    if (!os::can_see_readers(IPPROTO_TCP))
      warnings.push_back(address +
                         ": the kernel has neither socket diagnostics (CONFIG_INET_DIAG) nor /proc/net/tcp, "
                         "so every reader counts as one on another machine. Use a Unix socket");
    if (!os::Endpoint(address).is_local() && !os::OfferedWindow::can_be_seen())
      warnings.push_back(address +
                         ": the kernel does not show a reader's TCP window, as Linux 5.4 and later do, so a "
                         "reader on another machine that stalls will find old fixes");
  }
  return warnings;
}

}  // namespace canopy::daemon
