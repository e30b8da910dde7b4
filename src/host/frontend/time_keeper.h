// The keeper of time: it turns what a device knows of GPS time into a deadline on the host's clock.
//
// Three clocks take part: GPS time, the count of the samples, and the host's CLOCK_BOOTTIME, on which clients
// read deadlines. Each is tied to the next by an interval, which drift widens and evidence narrows.
//
//  1. GPS time against the count. The device holds this one, from the signal. With each output it says that
//     the deadline lies at a count from `due` to `due + due_doubt_ns`, which includes the stated delay of the
//     samples, provided that the count has not stepped since `time_shown_at`.
//  2. The count against the host. The driver's readings say when the count read zero: its origin. A loss of
//     samples moves the origin later, and the device may be unaware of that. So the interval is the range of
//     all origins since `time_shown_at`.
//
// Their sum is an interval for the deadline on the host's clock. True deadlines are a second apart, so the
// last output's interval, counted on and widened by the host's drift, is a second one. The keeper states the
// intersection. A device that has already allowed for a loss therefore does not pay for it twice.
//
// Two true intervals overlap. If the new one lies earlier, as when a recording lacks samples, it is taken. If
// it lies later and the samples are dated by their arrival, they are later than was stated, and the old one
// stands. Of two answers, the earlier deadline is thus always the one that is given.
//
// The stated delay may have been used up when the old interval was shown. So if the samples have grown later
// since, by however little, the deadline stays, and the device is told to allow for that much more.
//
// A suspend stops the count, and the host measures it only roughly, so it begins a new generation. Nothing
// is intersected across generations: the old interval's early end stands until the signal has shown the time
// in the new generation, and is then dropped.
//
// Samples that are dated by their arrival may have waited since before the start. An origin that keeps moving
// earlier shows such a backlog as it drains, and the first interval then reaches back by the longest one. A
// backlog that stays shows only against the old interval, so a run takes that over from the run before.
//
// A wall clock that a time service keeps gives a third interval, which no backlog can move. It narrows
// nothing, but it shows samples that have been late from the start, and an old interval from a false signal.
//
// The class is pure, so the daemon and the simulations run the same code.
#pragma once

#include <cmath>
#include <deque>
#include <optional>

#include "hal/output.h"

namespace canopy::frontend {

// More than any radio's driver buffers.
inline constexpr std::int64_t kMostBacklogNs = 5 * kNsPerSecond;
// In each second. No oscillator that a device can follow gains more on the host's clock.
inline constexpr std::int64_t kMostGainNs = 1'500'000;

// The count reads `local` at `monotonic_ns`, and runs `rate_ppm` fast.
struct ClockReading {
  std::int64_t monotonic_ns;
  LocalNs local;
  double rate_ppm;

  std::int64_t monotonic_ns_at(LocalNs time) const {
    return monotonic_ns + std::llround(static_cast<double>(time - local) / (1 + rate_ppm * 1e-6));
  }
};

// The host's clocks at one instant, as the functions of these names in os/descriptor.h give them.
struct HostTime {
  std::int64_t monotonic_ns = 0;
  std::int64_t suspended_ns = 0;
  std::int64_t slewed_ns = 0;
};

struct Deadline {
  std::int64_t monotonic_ns = 0;  // the true deadline is no earlier than this
  std::int64_t boottime_ns = 0;   // the same instant
  std::int64_t doubt_ns = 0;      // and it is at most this much later
  hal::Reason why_missed{};       // kNone if an output may still go out
  // If not, no line may go out at all. A client would count on from it, and give up epochs that are yet to
  // come.
  bool is_placed = true;
};

class TimeKeeper {
 public:
  struct Interval {
    std::int64_t least_ns;
    std::int64_t most_ns;

    Interval hull(const Interval& other) const;
  };
  // The deadline of an epoch on CLOCK_BOOTTIME, and the host's clocks when that was worked out.
  struct Held {
    Epoch epoch;
    Interval due;
    HostTime host;
  };

  explicit TimeKeeper(const HostTime& start = {}) : host_(start) {}

  // Takes in a driver's reading, at `monotonic_ns`.
  void follow(const ClockReading& reading, std::int64_t monotonic_ns);
  // Takes in the host's clocks. Call it at each step of the device, and before deadline().
  void watch(const HostTime& host);
  // The driver suspects that it has lost so many samples, which its readings do not show yet.
  void note_overdue(std::int64_t overdue_ns) { overdue_ns_ = overdue_ns; }
  void set_dated_by_arrival(bool is_so) { is_dated_by_arrival_ = is_so; }
  // The limit on the samples' delay, and what the device has been told to allow for beyond it.
  void set_delay(std::int64_t stated_ns, std::int64_t added_ns) {
    stated_delay_ns_ = stated_ns;
    added_delay_ns_ = added_ns;
  }
  // By how much the samples have grown later since an earlier fix, if a device can still answer in time.
  std::int64_t grown_delay_ns() const { return grown_delay_ns_; }
  // GPS time by the assistance, when the count read `at`.
  void note_assisted(double gps_s, LocalNs at) { assisted_ = {gps_s, at}; }
  // When GPS time was zero on CLOCK_BOOTTIME, by a synchronised wall clock. Call it before deadline(). One
  // that is not sure may have been put off by a suspend, so it refuses samples but never ends a refusal.
  void note_synchronised(std::optional<Interval> gps_zero_ns, bool is_sure = true) {
    gps_zero_ns_ = gps_zero_ns;
    is_wall_clock_sure_ = is_sure;
  }

  // The count. After a step back it stands still until it has caught up.
  LocalNs local(std::int64_t monotonic_ns);
  // When the count will read `local`.
  std::int64_t monotonic_ns_at(LocalNs local) const {
    return reading_.value_or(ClockReading{}).monotonic_ns_at(local);
  }
  // As hal::Readings::fell_behind_s, since the last call. What a slew of the host's clock explains is left
  // out.
  double take_fell_behind_s();
  // For how long the host had been suspended at the last watch(). It grows with each generation.
  std::int64_t suspended_ns() const { return host_.suspended_ns; }

  // Call once for each output, in their order.
  Deadline deadline(const hal::Output& output, LocalNs due);
  // For the next run in the same boot. Nothing unless samples are dated by their arrival.
  std::optional<Held> held() const { return is_dated_by_arrival_ ? held_ : std::nullopt; }
  // Takes that in, before the first deadline.
  void recall(const Held& held) { recalled_ = held; }

 private:
  // The origins of one second, which ended when the count read `until`.
  struct Second {
    LocalNs until;
    Interval origins;
    std::int64_t slewed_ns;  // at its start
  };
  struct Wake {
    std::int64_t monotonic_ns;
    LocalNs local;
  };

  struct Assisted {
    double gps_s;
    LocalNs at;
  };

  LocalNs extrapolated(std::int64_t monotonic_ns) const;
  void remember_origin(std::int64_t monotonic_ns);
  Interval origins_since(LocalNs since) const;
  // The least and the most by which the host's clock has been slewed since any second from then on.
  Interval slews_since(LocalNs since) const;
  // By how much a slow clock may put `due` sooner than the last reading does.
  std::int64_t slewed_sooner_ns(LocalNs due) const;
  bool is_catching_up() const;
  int gains_in_last(std::size_t seconds) const;
  // The most by which the origin has moved earlier in the seconds that are remembered.
  std::int64_t gained_ns() const;
  // Whether samples that seem so much later than `due` may be behind a backlog, and not of another signal.
  bool may_be_backlog(Epoch epoch, const Interval& due, const Interval& shown) const;
  void take_recalled(Epoch epoch, const Interval& shown);
  std::optional<Interval> by_wall_clock(Epoch epoch, const Interval& shown) const;
  Interval counted_on(const Held& held, Epoch epoch) const;
  // The intersection, which it then holds.
  Interval narrow(const Interval& old, const Interval& shown, std::int64_t by_count_ns,
                  const hal::Output& output);

  HostTime host_;
  std::optional<Wake> wake_;  // the start of this generation, unless it is the first
  std::optional<ClockReading> reading_;
  LocalNs latest_ = 0;
  std::int64_t origin_ns_ = 0;  // from that of the first reading
  std::int64_t told_origin_ns_ = -host_.slewed_ns;
  std::int64_t gain_slewed_ns_ = host_.slewed_ns;  // just before the origin last moved earlier
  std::int64_t overdue_ns_ = 0;
  bool is_dated_by_arrival_ = false;
  std::int64_t stated_delay_ns_ = 0;
  std::int64_t added_delay_ns_ = 0;
  std::int64_t grown_delay_ns_ = 0;
  std::optional<Assisted> assisted_;
  std::deque<Second> seconds_;
  std::optional<Held> held_;
  std::int64_t sleep_error_ns_ = 0;  // of the suspends since then, at most
  std::optional<Held> recalled_;
  std::optional<Interval> gps_zero_ns_;
  bool is_wall_clock_sure_ = false;
  bool is_placed_ = false;   // the last deadline
  bool is_vouched_ = false;  // a fix came while no backlog drained
};

}  // namespace canopy::frontend
