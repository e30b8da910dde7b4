// Runs one device on this machine's clock, network and disk.
#pragma once

#include <string_view>

#include "daemon/options.h"

namespace canopy::standalone {
class FrontEnd;
}

namespace canopy::daemon {

// Whoever has started a device: canopyd, or a program that links libcanopy. The device's thread calls it.
class Supervisor {
 public:
  enum class Order : std::uint8_t { kNone, kReload, kStop };

  virtual ~Supervisor() = default;
  // Readable while an order waits.
  virtual int fd() const = 0;
  virtual Order take_order() = 0;
  // The device has opened all that it needs. Its own front end, if it has one, lives until on_stop().
  virtual void on_start(standalone::FrontEnd* /*front_end*/) {}
  virtual void on_stop() {}
  // Whole lines of outputs, as the port of --listen gets them. It must not block.
  virtual void take_lines(std::string_view /*lines*/) {}
};

// Returns when it is told to stop, or when the front end closes. Throws InputError.
void run_device(const Options& options, Supervisor& supervisor);
// As canopyd does. SIGINT and SIGTERM stop it, and SIGHUP makes it read changed files at once.
void run_device(const Options& options);

}  // namespace canopy::daemon
