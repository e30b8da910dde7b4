// Holds a device's outputs and requests for ranging until another thread takes them.
#pragma once

#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>

#include "client/json.h"
#include "client/sequencer.h"
#include "frontend/feeder.h"

namespace canopy::library {

// Any thread may make any call. A wait without a timeout has no limit.
class Mailbox {
 public:
  using Timeout = std::optional<std::chrono::milliseconds>;
  struct Request {
    frontend::RangingRequest request;
    std::int64_t at_ns = 0;  // on os::boottime_ns
  };

  explicit Mailbox(DeviceId device);

  // As the daemon's port gives them.
  void add_lines(std::string_view lines);
  void add(const frontend::RangingRequest& request);
  // Once a device has failed, both waits throw its failure whenever they have nothing to give.
  void note_start();
  void note_stop(std::exception_ptr failure);

  // Exactly one for each epoch, and never a late fix. Only one that has a deadline has `due_boottime_ns`.
  std::optional<client::Line> next_output(Timeout timeout);
  std::optional<Request> next_request(Timeout timeout);

 private:
  void keep(client::Line line);
  void note_clocks();

  std::mutex mutex_;
  std::condition_variable has_output_;
  std::condition_variable has_request_;
  client::Sequencer sequencer_;
  client::Line arrived_;  // the line that the sequencer was last given
  std::deque<client::Line> outputs_;
  std::deque<Request> requests_;
  std::exception_ptr failure_;
};

}  // namespace canopy::library
