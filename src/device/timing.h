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
  // Two subframes.
  static constexpr Epoch kConfirmedForS = 12;

  void observe(std::span<const Track> tracks, const Grid& grid);
  // In the epoch after a subframe starts, a vote holds that start alone, so that old evidence cannot outweigh
  // a step of the oscillators. In the others it holds all that has been seen.
  TimeVote vote(const TimeRange& range, Epoch epoch) const;

  // Pools the evidence and returns the milliseconds to add to the reference's time. The caller must add them.
  std::int64_t decide(std::span<const PeerTime> peers, const TimeRange& range, Epoch epoch);

  // Set once the evidence leaves no doubt of the bit: the error that remains is under this.
  std::optional<double> certain_within_s() const;

  // Whether the start of a subframe has fitted this time while the device kept it. Until then a certainty may
  // be peers' word from before a step of their oscillators, which this device's host never saw.
  bool is_confirmed() const { return confirmed_at_.has_value(); }
  std::optional<Epoch> confirmed_at() const { return confirmed_at_; }
  void doubt() { confirmed_at_.reset(); }
  // Doubts a confirmation that has not been renewed in time.
  void expire(Epoch epoch);

 private:
  using Scores = std::array<double, 2 * kReachBits + 1>;  // log-likelihood of each error in whole bits

  double pool_edges(std::span<const PeerTime> votes);
  int pool_frames(std::span<const PeerTime> votes, const TimeRange& range, double edge_ms, Epoch epoch);
  bool edge_settled() const { return edge_sigma_ms_ < 1.2; }
  void restart_frame(const Scores& scores);
  void observe_edges(const Track& track, double level);
  void observe_frame(const Track& track, double level, Epoch epoch);
  void shift(std::int64_t ms);

  std::complex<double> edge_;
  double edge_sigma_ms_ = 1e3;  // of the pooled edge
  Scores frame_{};
  Scores latest_{};  // from the last start of a subframe
  Epoch frame_epochs_ = 0;
  Epoch latest_at_ = 0;
  std::optional<Epoch> confirmed_at_;
  bool frame_checked_ = false;  // since the last shift by whole bits
  bool frame_certain_ = false;
};

// +1 if the data bit with this number, counted from the start of GPS time, is known to equal the one before
// it, -1 if known to differ, and 0 if that depends on the message.
int known_bit_change(std::int64_t bit);

}  // namespace canopy::device
