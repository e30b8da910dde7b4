// Finds the whole milliseconds of GPS time, which the code alone cannot tell, from the edges of the data bits
// and from the bits that every subframe starts with.
#pragma once

#include "device/window.h"

namespace canopy::device {

// A peer's vote, and how many milliseconds its reference's time is ahead of this device's.
struct PeerTime {
  TimeVote vote;
  std::int64_t ahead_ms = 0;
};

// GPS time is the reference's time plus something from `least_s` to `most_s`.
struct TimeRange {
  double least_s = 0;
  double most_s = 0;
  double limit_s() const { return std::max(std::abs(least_s), std::abs(most_s)); }
};

// Votes hold each device's own evidence only, so pooling them counts nothing twice.
class Timing {
 public:
  // The widest range in which the subframe is looked for.
  static constexpr int kReachBits = 20;

  void observe(std::span<const Track> tracks, const Grid& grid);
  TimeVote vote(const TimeRange& range) const;

  // Pools the evidence and returns the milliseconds to add to the reference's time. The caller must add them.
  std::int64_t decide(std::span<const PeerTime> peers, const TimeRange& range);

  // Set once the evidence leaves no doubt of the bit: the error that remains is under this.
  std::optional<double> certain_within_s() const;

  // A check against a subframe holds only until the next is due.
  void expire(Epoch epoch);
  bool is_checked() const { return frame_checked_; }

 private:
  void observe_edges(const Track& track, double level);
  void observe_frame(const Track& track, double level, Epoch epoch);
  void shift(std::int64_t ms);

  std::complex<double> edge_;
  std::array<double, 2 * kReachBits + 1> frame_{};  // log-likelihood of each error in whole bits
  Epoch frame_epochs_ = 0;
  Epoch checked_at_ = 0;
  bool edge_settled_ = false;
  bool frame_checked_ = false;  // since the last shift by whole bits
  bool frame_certain_ = false;
  double edge_limit_s_ = 0;
};

// +1 if the data bit with this number, counted from the start of GPS time, is known to equal the one before
// it, -1 if known to differ, and 0 if that depends on the message.
int known_bit_change(std::int64_t bit);

}  // namespace canopy::device
