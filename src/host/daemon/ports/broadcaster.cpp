#include "daemon/ports/broadcaster.h"

#include <netinet/tcp.h>
#include <poll.h>

#include "os/backlog.h"
#include "os/deadline_message.h"

namespace canopy::daemon {
namespace {

bool has_hung_up(const os::Descriptor& socket) {
  pollfd state{socket.get(), POLLRDHUP, 0};
  return ::poll(&state, 1, 0) > 0;
}

bool send_whole(const os::Descriptor& socket, std::string_view text) {
  return ::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text);
}

}  // namespace

Broadcaster::Broadcaster(const os::UdpAddress& reader) : listens_(false) {
  const os::SocketAddress address(reader);
  socket_ = os::Descriptor(::socket(address.get()->sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket_ || ::connect(socket_.get(), address.get(), address.size()) != 0)
    os::fail("cannot send to " + os::to_text(reader));
}

void Broadcaster::accept() {
  os::Descriptor socket = os::accept_stream(socket_);
  if (!socket) return;
  if (clients_.size() == kMaxClients)
    std::erase_if(clients_, [](const Client& c) { return has_hung_up(c.socket); });
  if (clients_.size() == kMaxClients) return;
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  clients_.push_back({std::move(socket)});
}

void Broadcaster::send(std::string_view text) {
  serve([&](const os::Descriptor& socket) { return send_whole(socket, text); });
}

void Broadcaster::send_by(std::int64_t deadline_ns, std::string_view text, std::string_view late_text) {
  if (listens_ && clients_.empty()) return;
  os::DeadlineMessage message(text, deadline_ns);
  serve([&](const os::Descriptor& socket) {
    const ssize_t sent = message.send(socket);
    return sent == 0 ? send_whole(socket, late_text) : sent == std::ssize(text);
  });
}

void Broadcaster::serve(const std::function<bool(const os::Descriptor&)>& send_to) {
  if (!listens_) {
    // A datagram that found no reader leaves an error on the socket, which fails the next send alone.
    if (!send_to(socket_)) send_to(socket_);
    return;
  }
  const std::int64_t now_ns = now_ns_();
  std::erase_if(clients_, [&](Client& client) {
    if (!os::has_unread_bytes(client.socket)) client.waiting_since_ns = now_ns;
    const bool behind = now_ns - client.waiting_since_ns > kMostLagNs;
    if (!behind && send_to(client.socket)) return false;
    if (!has_hung_up(client.socket)) ++dropped_;
    os::discard_unsent_on_close(client.socket);
    return true;
  });
}

}  // namespace canopy::daemon
