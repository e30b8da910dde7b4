// How long datagrams have waited in the queues of their readers on this machine.
//
// Only a queue's size can be seen, and other senders may keep it from ever being empty. But it is read in
// order: what it held at one time has gone once it has fallen by as much since.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "os/backlog.h"

namespace canopy::daemon {

class UnreadDatagrams {
 public:
  // Takes in the queues as they are now. Another sender can hide a fall between two looks.
  void look(const os::DatagramQueues& queues);
  // The same, straight after a sending.
  void note_sent(const os::DatagramQueues& queues, std::int64_t now_ns);
  // When the oldest datagram was sent that may be unread.
  std::optional<std::int64_t> oldest_ns() const;

 private:
  struct Sent {
    std::int64_t at_ns;
    std::size_t unread_bytes;  // of it and all before it
  };
  struct Queue {
    std::size_t bytes = 0;
    std::deque<Sent> sent;
  };

  std::map<os::DatagramQueues::key_type, Queue> queues_;
};

}  // namespace canopy::daemon
