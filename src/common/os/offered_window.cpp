#include "os/offered_window.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace canopy::os {
namespace {

// A receiver rounds its window, and by RFC 1122 opens it only by a whole segment.
constexpr std::int64_t kSegmentBytes = 1460;

}  // namespace

bool OfferedWindow::shows_backlog(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;
  const std::int64_t arrived = static_cast<std::int64_t>(info.tcpi_bytes_acked) - acknowledged_;
  const std::int64_t fall = window_ - info.tcpi_snd_wnd;
  if (arrived < kSegmentBytes && fall >= 0) return shows_backlog_;
  acknowledged_ += arrived;
  window_ -= fall;
  fallen_ = 4 * fall > arrived ? fallen_ + fall : 0;
  return shows_backlog_ = fallen_ > arrived + kSegmentBytes;
}

}  // namespace canopy::os
