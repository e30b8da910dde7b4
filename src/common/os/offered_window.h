// What the window of a TCP connection shows of a reader on another machine.
#pragma once

#include <cstdint>

#include "os/descriptor.h"

namespace canopy::os {

// The reader's kernel acknowledges text that its program has not read, but offers that much less room. Linux
// does so only once it has no spare room left, which short texts take long to fill.
class OfferedWindow {
 public:
  // Whether the kernel shows the window at all, which Linux does from 5.4.
  static bool can_be_seen();

  // Call before each sending. For how many calls the window has shown a backlog, or zero. A backlog begins
  // when a text finds an earlier one unread, and ends when the room that they took is back.
  int count_backlog(const Descriptor& socket);

 private:
  std::int64_t acknowledged_ = 0;
  std::int64_t window_ = 0;
  std::int64_t fallen_ = 0;  // over the latest texts that each took room
  int backlog_calls_ = 0;
};

}  // namespace canopy::os
