// Says when a grid or an output may go out under the name of an epoch. Assistance can be wrong by any amount,
// so only the signal names one, and no name is then used twice, whatever became of an earlier run's disk.
#pragma once

#include "steering/tracker.h"

namespace canopy::device {

class EpochGuard {
 public:
  EpochGuard(const Tracker& tracker, LocalNs started) : tracker_(tracker), started_(started) {}

  // Takes in a reading of the oscillator, and returns it. A leap can come during a step as well as between
  // two.
  LocalNs watch(LocalNs now, std::optional<std::int64_t> host_ns = std::nullopt);
  // The same for the present reading.
  LocalNs read(hal::Hardware& hardware);
  // A device that is short of CPU often waits for a core for as long as a leap. The host's clock tells them
  // apart.
  void expect_waits(bool is_so) { expects_waits_ = is_so; }
  // The device asks to sleep until then. Returns that time.
  LocalNs plan(LocalNs next) { return expected_ = next; }

  // Whether the grid of a window that was placed by `clock` may be logged.
  bool can_log(const Reference& clock) const;
  // Whether its epoch has surely begun. Needs can_log().
  bool has_begun(const Reference& clock, LocalNs now) const;
  // The first epoch that an earlier run of this device cannot have logged. Needs can_log().
  Epoch oldest_unused(LocalNs now);

  // Why an epoch's fix may not go out, if it may not.
  hal::Reason objection(Epoch epoch) const;
  // How much sooner than the clock says the timetable should take the deadline to come. It is zero where no
  // haste could make an output surely timely, and negative if peers' timestamps are known to put the clock
  // ahead.
  double lead_s() const;
  // The latest time for an epoch's output, and how much later the true deadline may be.
  LocalNs deadline(Epoch epoch) const;
  // When the epoch's second is surely over. No output leaves before then.
  LocalNs window_end(Epoch epoch) const;
  LocalNs deadline_doubt_ns() const;
  // Whether that is not before the epoch's own start. A client would give up epochs that are yet to come.
  bool can_place_deadline() const;
  // The deadline, or nothing if the device cannot tell whether the window has ended or the deadline passed.
  // It then leaves the epoch to its client.
  std::optional<LocalNs> due(Epoch epoch, LocalNs now) const;
  // Where the present GPS time lies from the clock, if the device can vouch for that to others.
  std::optional<TimeRange> sure_present() const {
    return tracker_.knows_time() && tracker_.sample_range() && !may_have_leapt() ? std::optional(present())
                                                                                 : std::nullopt;
  }
  // As in Health.
  std::optional<double> assisted_time_error_s() const;
  LocalNs time_shown_at() const { return tracker_.time_shown_at(); }

 private:
  // A long pause and a leap of the oscillator look alike until newer assistance comes.
  bool may_have_leapt() const { return tracker_.assistance().at < leapt_at_; }

  // Where the present GPS time lies from the clock. It is the one interval that every deadline comes from.
  TimeRange present() const;

  const Tracker& tracker_;
  LocalNs started_;
  LocalNs expected_ = started_;
  bool expects_waits_ = false;
  std::optional<std::int64_t> ahead_of_host_ns_;  // the oscillator, at its last reading
  LocalNs leapt_at_ = 0;
  std::optional<std::int64_t> last_ahead_ns_;  // the same, whether or not waits are expected
  LocalNs outran_host_at_ = 0;                 // a leap that was no pause
  std::optional<Epoch> oldest_unused_;
};

}  // namespace canopy::device
