// The NMEA port. A process of its own serves it: NMEA carries no deadline, so its readers keep the last
// position until they are told otherwise, and a daemon that is paused or killed can tell them nothing.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>

#include "daemon/ports/broadcaster.h"
#include "formats/stated_bound.h"

namespace canopy::daemon {

class NmeaPort {
 public:
  // `address` is an os::Endpoint to listen at, or "udp://" and an address to send to. It forks, so call it
  // before any thread starts. Throws InputError.
  explicit NmeaPort(std::string address, Admission admission = {},
                    formats::StatedBound bound = formats::StatedBound::kStrict);
  NmeaPort(const NmeaPort&) = delete;
  NmeaPort& operator=(const NmeaPort&) = delete;
  // The readers are told that the next epoch has no fix, as they are if either process dies.
  ~NmeaPort();

  // One line as the JSON port sends it, with its deadline. Never waits.
  void forward(std::string_view json_line);
  // Call at every step. While the port's process is frozen, this tells a reader of datagrams once a second
  // that there is no fix. It replaces one that has died, so that process must need no lock of the daemon's
  // threads but those of malloc, which fork() frees.
  void stand_in(std::int64_t monotonic_ns);
  ClientCounts counts() const;
  pid_t process() const { return process_; }

 private:
  struct Shared {
    std::atomic<std::uint64_t> connected;
    std::atomic<std::uint64_t> dropped;
    std::atomic<std::uint64_t> send_errors;
    std::atomic<std::int64_t> turned_ns;  // os::monotonic_ns
  };

  void start();
  [[noreturn]] void serve(Broadcaster& port, const os::Descriptor& daemon);
  Shared& shared() const { return *static_cast<Shared*>(shared_.data()); }

  std::string address_;
  Admission admission_;
  formats::StatedBound bound_;
  os::SharedMapping shared_;
  std::optional<Broadcaster> datagrams_;  // to speak for a port's process that is killed or frozen
  os::Descriptor channel_;
  pid_t process_ = 0;
  std::int64_t stood_in_ = 0;
  std::int64_t stand_in_due_ns_ = 0;
};

// Keeps the port's address, or that there is none, in the data folder. Throws InputError.
void record_nmea_address(const std::filesystem::path& data, const std::string& address);
// For a daemon and a port that were killed together: says that there is no fix, to the address in the data
// folder and to `address`. A reader of a stream has seen its end. Throws InputError.
void retract_nmea(const std::filesystem::path& data, const std::string& address);

}  // namespace canopy::daemon
