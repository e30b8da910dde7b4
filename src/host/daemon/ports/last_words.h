// Has one datagram sent when this process dies.
//
// The sender is a shell that waits for a pipe to close. It has neither the daemon's name, nor its program,
// nor its memory, so it outlives a `pkill`, a `killall` and the kernel's choice of a process when memory is
// short.
#pragma once

#include <sys/types.h>

#include "daemon/ports/interfaces.h"
#include "os/socket.h"

namespace canopy::daemon {

class LastWords {
 public:
  LastWords(const os::UdpAddress& reader, std::string text)
      : reader_(interfaces_.present(reader)), text_(std::move(text)) {}
  LastWords(const LastWords&) = delete;
  LastWords& operator=(const LastWords&) = delete;

  // Starts the sender unless it runs. Call it again and again, since it may fail for a while.
  void arm();
  // For a process that has spoken for itself.
  void disarm();

 private:
  Interfaces interfaces_;
  os::UdpAddress reader_;
  os::UdpAddress source_;
  std::string text_;
  os::Descriptor pipe_;
  pid_t sender_ = 0;
};

}  // namespace canopy::daemon
