// Turns what a device sends into exactly one output an epoch, in order, with no late fix. It is pure: times
// are passed in, in nanoseconds on any one clock.
#pragma once

#include <functional>
#include <optional>

#include "hal/output.h"

namespace canopy::client {

using Handler = std::function<void(const hal::Output&)>;
using Clock = std::function<std::int64_t()>;

// Stands for whichever device is heard first.
inline constexpr DeviceId kAnyDevice = 0;

// The true deadline is no earlier than `earliest_ns`, and at most `doubt_ns` later.
struct Due {
  std::int64_t earliest_ns = 0;
  std::int64_t doubt_ns = 0;
};

class Sequencer {
 public:
  Sequencer(DeviceId device, Handler handler);

  // Optional, before any output: the first epoch that must have a line, and roughly when it is due. Without
  // it, lines start with the device's first output. The device's own deadlines replace this one.
  void expect(Epoch epoch, std::int64_t due_ns);

  // An output has arrived, with the deadline that the device gave it. The clock is read after the handler
  // has had any skipped epochs, which takes time.
  void receive(const hal::Output& output, Due due, const Clock& now_ns);
  // Writes `missed` for each epoch whose deadline has passed.
  void advance(std::int64_t now_ns);
  // The first instant at which advance() has something to do.
  std::optional<std::int64_t> next_deadline_ns() const;

  // As os::slewed_ns() gives it, if the clock is the machine's. Call it before each of the above.
  void note_slew(std::int64_t slewed_ns) { slewed_ns_ = slewed_ns; }
  // Likewise for os::suspended_ns(). Epochs are then awaited for as long as the clock may have overcounted.
  void note_suspends(std::int64_t suspended_ns);

  // For kAnyDevice, the one that was heard first.
  DeviceId device() const { return device_; }

  // Decides the reason of a `missed`. True at first.
  void set_connected(bool connected) { connected_ = connected; }

 private:
  void miss(hal::Reason reason);
  hal::Reason why_silent(std::int64_t now_ns) const;
  std::int64_t due_ns(Epoch epoch) const;

  DeviceId device_;
  Handler handler_;
  bool connected_ = true;
  int unlisted_leap_seconds_ = 0;                   // of the latest output, for the lines that are made here
  std::optional<std::int64_t> samples_late_at_ns_;  // when the latest output came, if that was its reason
  std::optional<Epoch> next_;
  bool guessing_ = false;  // next_ is from expect(), and no line has been written
  Epoch anchor_epoch_ = 0;
  std::int64_t anchor_due_ns_ = 0;
  std::int64_t wait_ns_ = 0;  // by which its true deadline may be later
  bool is_anchor_a_fix_ = false;
  std::int64_t slewed_ns_ = 0;
  std::int64_t anchor_slewed_ns_ = 0;
  std::optional<std::int64_t> suspended_ns_;
  std::int64_t overcount_ns_ = 0;  // of the suspends since the anchor, at most
};

}  // namespace canopy::client
