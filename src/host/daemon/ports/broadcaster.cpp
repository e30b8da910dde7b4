#include "daemon/ports/broadcaster.h"

#include <netinet/tcp.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "os/backlog.h"
#include "os/deadline_message.h"

namespace canopy::daemon {
namespace {

// An hour of `missed` lines fits.
constexpr std::size_t kMostUnsentBytes = 2 << 20;
// Linux enlarges the buffer of a reader that reads a long backlog, and its window then hides the next stall.
constexpr int kMostBacklogEpochs = 10;

// Sends what the socket takes of `unsent` and then `text`, and leaves the rest in `unsent`.
bool send_after(const os::Descriptor& socket, std::string& unsent, std::string_view text) {
  unsent += text;
  if (unsent.empty()) return true;
  const ssize_t sent = ::send(socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) return false;
  unsent.erase(0, std::max<ssize_t>(sent, 0));
  return unsent.size() <= kMostUnsentBytes;
}

// An IPv4 address in IPv6's form reaches IPv4 sockets, whose queues are found only under the plain one.
os::UdpAddress unmapped(const os::UdpAddress& address) {
  const auto bytes = std::bit_cast<in6_addr>(address.ipv6.value_or(std::array<std::uint8_t, 16>{}));
  return IN6_IS_ADDR_V4MAPPED(&bytes) ? os::UdpAddress{ntohl(bytes.s6_addr32[3]), address.port} : address;
}

}  // namespace

Broadcaster::Broadcaster(const os::Endpoint& endpoint, Door door, std::function<std::int64_t()> now_ns)
    : socket_(os::listen_stream(endpoint)),
      door_(std::move(door)),
      is_public_(!endpoint.is_local()),
      now_ns_(std::move(now_ns)) {
  // The umask would keep the group out. Who is let in is decided by accept().
  if (door_.admission.has_group() && os::Endpoint::is_path(endpoint.text()) &&
      ::chmod(endpoint.text().c_str(), 0666) != 0)
    os::fail("cannot open " + endpoint.text() + " to its readers");
}

// The socket is not connected, which would tie it to the address that this machine has now.
Broadcaster::Broadcaster(const os::UdpAddress& reader, std::string last_words,
                         std::function<std::int64_t()> now_ns)
    : socket_(
          ::socket(unmapped(reader).ipv6 ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      destination_({unmapped(reader), os::SocketAddress(unmapped(reader)), std::move(last_words)}),
      now_ns_(std::move(now_ns)) {
  if (!socket_) os::fail("cannot send to " + os::to_text(reader));
  destination_->interfaces.present(reader);
  const int on = 1;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_BROADCAST, &on, sizeof on);
}

void Broadcaster::accept() {
  os::Descriptor socket = os::accept_stream(socket_);
  if (!socket) return;
  if (!admits(socket)) {
    ::send(socket.get(), door_.refusal.data(), door_.refusal.size(), MSG_NOSIGNAL);
    return;
  }
  if (clients_.size() == kMaxClients)
    std::erase_if(clients_, [](const Client& c) { return os::has_reader_gone(c.socket); });
  if (clients_.size() == kMaxClients) return;
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  clients_.push_back({std::move(socket)});
}

// A reader on another machine has no user here. It can connect only to an address that the operator chose for
// it.
bool Broadcaster::admits(const os::Descriptor& socket) const {
  const std::optional<os::Reader> reader = os::reader_of(socket);
  return reader ? door_.admission.admits(*reader) : is_public_;
}

bool Broadcaster::Lag::is_too_long(bool has_unread, std::int64_t now_ns) {
  if (!has_unread) since_ns = now_ns;
  return now_ns - since_ns > kMostLagNs;
}

bool Broadcaster::watch() {
  if (!destination_ || !destination_->unread.oldest_ns()) return false;
  destination_->unread.look(os::datagram_queues(socket_, destination_->address));
  return destination_->unread.oldest_ns().has_value();
}

// A reader that is behind must read all, up to the last words.
bool Broadcaster::keeps_up(Destination& reader) {
  reader.interfaces.renew();
  reader.address = os::SocketAddress(reader.interfaces.present(reader.given));
  reader.unread.look(os::datagram_queues(socket_, reader.address));
  const std::optional<std::int64_t> oldest_ns = reader.unread.oldest_ns();
  const bool is_behind = oldest_ns && (reader.is_behind || now_ns_() - *oldest_ns > kMostLagNs);
  if (!std::exchange(reader.is_behind, is_behind) && is_behind) {
    ++dropped_;
    send_datagram(reader, reader.last_words);
  }
  return !is_behind;
}

// Notes the queues, and sends no empty text: gpsd would read no more after it.
void Broadcaster::send_datagram(Destination& reader, std::string_view text) {
  const os::SocketAddress& to = reader.address;
  if (!text.empty() && ::sendto(socket_.get(), text.data(), text.size(), 0, to.get(), to.size()) < 0)
    ++send_errors_;
  reader.unread.note_sent(os::datagram_queues(socket_, to), now_ns_());
}

void Broadcaster::send(std::string_view text) {
  if (destination_) {
    if (keeps_up(*destination_)) send_datagram(*destination_, text);
    return;
  }
  serve([&](Client& client) { return send_after(client.socket, client.unsent, text); });
}

bool Broadcaster::send_by(std::int64_t deadline_ns, std::string_view text, std::string_view late_text) {
  if (listens() && clients_.empty()) return true;
  os::DeadlineMessage message(text, deadline_ns);
  if (destination_) {
    if (!keeps_up(*destination_)) return true;
    const ssize_t sent = message.send(socket_, &destination_->address);
    if (sent < 0) ++send_errors_;
    send_datagram(*destination_, sent == 0 ? late_text : "");
    return sent != 0;
  }
  bool any_sent = false;
  serve([&](Client& client) {
    if (!send_after(client.socket, client.unsent, "")) return false;
    // What a reader on this machine has left unread can be seen, and its window may shrink for other reasons.
    const bool is_remote = is_public_ && !os::reader_of(client.socket);
    if (const int backlog = is_remote ? client.window.count_backlog(client.socket) : 0; backlog > 0)
      return backlog <= kMostBacklogEpochs && send_after(client.socket, client.unsent, late_text);
    // `text` cannot wait here, where nothing would hold it to its deadline.
    const ssize_t sent = client.unsent.empty() ? message.send(client.socket) : 0;
    const bool none_sent = sent == 0 || (sent < 0 && errno == EAGAIN);
    any_sent |= sent > 0;
    return none_sent ? send_after(client.socket, client.unsent, late_text) : sent == std::ssize(text);
  });
  return any_sent || os::boottime_ns() < deadline_ns;
}

// The request stays in the socket, which thereby remembers it.
void Broadcaster::send_to_askers(std::string_view request, std::string_view text) {
  serve([&](Client& client) {
    std::string said(request.size(), '\0');
    ::recv(client.socket.get(), said.data(), said.size(), MSG_PEEK | MSG_DONTWAIT);
    return said != request || send_after(client.socket, client.unsent, text);
  });
}

void Broadcaster::flush() {
  if (std::ranges::any_of(clients_, [](const Client& client) { return !client.unsent.empty(); })) send("");
}

void Broadcaster::serve(const std::function<bool(Client&)>& send_to) {
  std::erase_if(clients_, [&](Client& client) {
    const bool has_waiting = os::has_unread_bytes(client.socket);
    if (!client.lag.is_too_long(has_waiting, now_ns_()) && send_to(client)) {
      // This process may have been paused before it sent.
      if (!has_waiting) client.lag.since_ns = now_ns_();
      return false;
    }
    if (!os::has_reader_gone(client.socket)) ++dropped_;
    os::discard_unsent_on_close(client.socket);
    return true;
  });
}

}  // namespace canopy::daemon
