#include "daemon/broadcaster.h"

#include <netinet/tcp.h>
#include <poll.h>

namespace canopy::daemon {
namespace {

bool has_hung_up(const os::Descriptor& client) {
  pollfd state{client.get(), POLLRDHUP, 0};
  return ::poll(&state, 1, 0) > 0;
}

}  // namespace

void Broadcaster::accept() {
  os::Descriptor client = os::accept_stream(listener_);
  if (!client) return;
  if (clients_.size() == kMaxClients) std::erase_if(clients_, has_hung_up);
  if (clients_.size() == kMaxClients) return;
  const int on = 1;
  ::setsockopt(client.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  clients_.push_back(std::move(client));
}

void Broadcaster::send(std::string_view text) {
  std::erase_if(clients_, [&](const os::Descriptor& client) {
    return ::send(client.get(), text.data(), text.size(), MSG_NOSIGNAL) != std::ssize(text);
  });
}

}  // namespace canopy::daemon
