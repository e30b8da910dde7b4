// Answers GET /status and GET /metrics between the device's steps. It never waits for a client.
#pragma once

#include <deque>
#include <filesystem>

#include "daemon/ports/poller.h"
#include "daemon/status.h"
#include "os/socket.h"

namespace canopy::daemon {

class StatusPort {
 public:
  // Connections that have yet to finish their request. One more ends the oldest, which is told so.
  static constexpr std::size_t kMaxVisits = 128;

  // Throws InputError.
  StatusPort(const os::Endpoint& endpoint, Poller& poller, std::function<Status()> status);
  // The port that fetch_status finds by the daemon's data folder. Throws InputError.
  StatusPort(const std::filesystem::path& folder, Poller& poller, std::function<Status()> status);
  StatusPort(const StatusPort&) = delete;
  StatusPort& operator=(const StatusPort&) = delete;

 private:
  struct Visit {
    os::Descriptor socket;
    std::string request;
  };

  void accept();
  void read(int fd);
  std::string answer(std::string_view request) const;

  os::Descriptor listener_;
  os::Descriptor signpost_;  // the data folder, with a lock that names the listener's network namespace
  Poller& poller_;
  std::function<Status()> status_;
  std::deque<Visit> visits_;  // oldest first
};

// The status_json of the daemon that holds a data folder. Throws InputError if none runs, or it cannot be
// reached, or does not answer.
std::string fetch_status(const std::filesystem::path& folder);

}  // namespace canopy::daemon
