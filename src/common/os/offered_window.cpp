#include "os/offered_window.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstddef>

namespace canopy::os {
namespace {

// A receiver rounds its window, and by RFC 1122 opens it only by a whole segment.
constexpr std::int64_t kSegmentBytes = 1460;

// An older kernel fills less of the structure.
bool read_info(const Descriptor& socket, tcp_info& info) {
  socklen_t size = sizeof info;
  return ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         size >= offsetof(tcp_info, tcpi_snd_wnd) + sizeof info.tcpi_snd_wnd;
}

}  // namespace

bool OfferedWindow::can_be_seen() {
  tcp_info info{};
  return read_info(Descriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)), info);
}

int OfferedWindow::count_backlog(const Descriptor& socket) {
  tcp_info info{};
  if (!read_info(socket, info)) return 0;
  const std::int64_t arrived = static_cast<std::int64_t>(info.tcpi_bytes_acked) - acknowledged_;
  const std::int64_t fall = window_ - info.tcpi_snd_wnd;
  const bool had_backlog = backlog_calls_ > 0;
  if (!had_backlog && arrived < kSegmentBytes && fall >= 0) return 0;
  acknowledged_ += arrived;
  window_ -= fall;
  fallen_ = had_backlog || 4 * fall > arrived ? fallen_ + fall : 0;
  const bool has_backlog = fallen_ > kSegmentBytes + (had_backlog ? 0 : arrived);
  if (had_backlog && !has_backlog) fallen_ = 0;
  return backlog_calls_ = has_backlog ? backlog_calls_ + 1 : 0;
}

}  // namespace canopy::os
