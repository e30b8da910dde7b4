// A port whose every client gets the same text. It never waits for one.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "daemon/ports/admission.h"
#include "daemon/ports/interfaces.h"
#include "daemon/ports/unread_datagrams.h"
#include "os/offered_window.h"
#include "os/socket.h"

namespace canopy::daemon {

struct ClientCounts {
  std::uint64_t connected = 0;
  std::uint64_t dropped = 0;      // for falling behind
  std::uint64_t send_errors = 0;  // datagrams that the kernel refused
};

// Whom a port lets in, and what it says to anyone else before it hangs up.
struct Door {
  Admission admission{};
  std::string refusal{};
};

class Broadcaster {
 public:
  static constexpr std::size_t kMaxClients = 32;
  // A client is disconnected if it has had text waiting for this long. That lets it poll once a second, and
  // leaves a stalled one with two epochs at most.
  static constexpr std::int64_t kMostLagNs = 1'500'000'000;

  // Throws InputError.
  explicit Broadcaster(const os::Endpoint& endpoint, Door door = {},
                       std::function<std::int64_t()> now_ns = os::boottime_ns);

  // Sends datagrams to one address, whether or not anyone reads them. A reader on this machine that falls
  // behind gets `last_words` in place of being disconnected, and no more until it has read them. Throws
  // InputError.
  explicit Broadcaster(const os::UdpAddress& reader, std::string last_words = {},
                       std::function<std::int64_t()> now_ns = os::boottime_ns);

  // Readable when accept() has something to do.
  int fd() const { return socket_.get(); }
  bool listens() const { return !destination_; }
  void accept();
  void send(std::string_view text);
  // A client that cannot be sent `text` by the deadline (os::boottime_ns) gets `late_text` in its place.
  // So does one on another machine that seems to have stalled. That sign is vague, so it is dropped only
  // later. False if the deadline kept it from all of them.
  bool send_by(std::int64_t deadline_ns, std::string_view text, std::string_view late_text);
  // Only to the clients whose first words were `request`.
  void send_to_askers(std::string_view request, std::string_view text);
  // Goes on with text that a client's socket had no room for.
  void flush();
  // Looks whether the last datagrams have been read. While it returns true, call it again within this time,
  // or a reader that other senders keep busy may seem to be behind.
  bool watch();
  static constexpr std::int64_t kWatchPeriodNs = 50'000'000;
  ClientCounts counts() const { return {clients_.size(), dropped_, send_errors_}; }

 private:
  struct Lag {
    // Call before each sending.
    bool is_too_long(bool has_unread, std::int64_t now_ns);

    std::int64_t since_ns = 0;  // when the reader was last sent text with none unread
  };
  struct Client {
    os::Descriptor socket;
    Lag lag{};
    std::string unsent{};
    os::OfferedWindow window{};
  };
  struct Destination {
    os::UdpAddress given;
    os::SocketAddress address;  // behind the interface that now has the given one's name
    std::string last_words;
    Interfaces interfaces{};
    UnreadDatagrams unread{};
    bool is_behind = false;
  };

  bool admits(const os::Descriptor& socket) const;
  bool keeps_up(Destination& reader);
  void send_datagram(Destination& reader, std::string_view text);
  // `send_to` returns false if the client must go.
  void serve(const std::function<bool(Client&)>& send_to);

  os::Descriptor socket_;
  std::optional<Destination> destination_;  // if it sends datagrams, and does not listen
  Door door_;
  bool is_public_ = false;  // other machines can reach it
  std::function<std::int64_t()> now_ns_;
  std::vector<Client> clients_;
  std::uint64_t dropped_ = 0;
  std::uint64_t send_errors_ = 0;
};

}  // namespace canopy::daemon
