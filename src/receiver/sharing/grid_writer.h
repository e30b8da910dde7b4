// Takes each part of the device's epoch through the log. Only a part that comes out may be published or
// named.
#pragma once

#include <array>

#include "hal/grid_log.h"
#include "link/message.h"

namespace canopy::device {

class GridWriter {
 public:
  explicit GridWriter(hal::GridLog& log) : log_(log) {}

  // Starts an epoch, which has no parts yet.
  void begin();
  // Logs a part and returns true. It refuses a first part whose epoch has been used, and a later one that
  // does not follow the last. `oldest` is the first epoch that an earlier run of this device cannot have
  // used, whatever has become of its disk.
  bool submit(const hal::GridRecord& record, Epoch oldest, LocalNs now);
  // Logs a grid whose epoch is only a guess, which leaves that epoch unused.
  void submit_provisional(hal::GridRecord record, LocalNs now);
  // Asks the log what has become of the parts. Called at every step.
  // A look that comes only after other work says nothing of how long a sync takes.
  void poll(LocalNs now, bool is_prompt = true);

  // The number of the epoch's parts that are durable, with all before them.
  std::size_t durable_parts() const { return durable_; }
  // What peers may be sent: the sum of those parts.
  std::optional<link::SharedGrid> durable() const;
  // Whether another part may yet become durable.
  bool pending() const { return durable_ < parts_.size() && !has_failed_; }
  bool has_failed() const { return has_failed_; }
  // The longest that a part has waited for its sync in the last few epochs.
  double lag_s() const;

 private:
  struct Part {
    link::SharedGrid sum;
    hal::GridLog::Ticket ticket;
    LocalNs waiting_since;  // it was submitted, and the part before it was durable
  };
  // A part of the last epoch whose sync had not returned when this one began.
  struct Overdue {
    hal::GridLog::Ticket ticket;
    LocalNs waiting_since;
    bool was_seen_pending;
  };

  void append(const hal::GridRecord& record, LocalNs now);
  void note_wait(LocalNs wait_ns);
  void time_overdue(LocalNs now);

  hal::GridLog& log_;
  std::optional<Epoch> last_used_;
  std::vector<Part> parts_;
  std::size_t durable_ = 0;
  bool has_failed_ = false;
  std::optional<Overdue> overdue_;
  std::array<double, 3> lags_s_{};  // of the last epochs that had a part, the latest first
};

}  // namespace canopy::device
