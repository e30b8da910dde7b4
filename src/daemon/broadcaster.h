// A port whose every client gets the same text. It never waits for one.
#pragma once

#include <string_view>
#include <vector>

#include "os/socket.h"

namespace canopy::daemon {

class Broadcaster {
 public:
  static constexpr std::size_t kMaxClients = 32;

  // Throws InputError.
  explicit Broadcaster(const os::Endpoint& endpoint) : listener_(os::listen_stream(endpoint)) {}

  // Readable when accept() has something to do.
  int fd() const { return listener_.get(); }
  void accept();
  // A client whose socket has no room is so far behind that all it holds is stale, and is disconnected.
  void send(std::string_view text);
  std::size_t clients() const { return clients_.size(); }

 private:
  os::Descriptor listener_;
  std::vector<os::Descriptor> clients_;
};

}  // namespace canopy::daemon
