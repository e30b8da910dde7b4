// Wakes a thread that waits on descriptors. Any thread may ring it.
#pragma once

#include <sys/eventfd.h>

#include "os/descriptor.h"

namespace canopy::os {

class Bell {
 public:
  Bell() : event_(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    if (!event_) fail("cannot create an event");
  }

  int fd() const { return event_.get(); }
  void ring() const { ::eventfd_write(fd(), 1); }
  void silence() const {
    eventfd_t count = 0;
    ::eventfd_read(fd(), &count);
  }

 private:
  Descriptor event_;
};

}  // namespace canopy::os
