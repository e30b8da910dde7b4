// Peers give the time on the clock that stamps the ranging, and the deadline is counted on the samples'
// oscillator. The two may be any whole number of milliseconds apart, which no code phase shows: a radio's
// count may start elsewhere, and lost samples set the oscillator's back. The peers' own timestamps may lie
// off their samples too. This says where the time lies from the samples: it is the sum of the solver's range,
// the peers' interval from their votes, and this device's own from its requests. Without one of those, the
// own signal or the assistance must place it.
#pragma once

#include "relative_nav/measurements/stamp_bracket.h"
#include "timing/slice_time.h"
#include "timing/time_solver.h"

namespace canopy::device {

class StampOffset {
 public:
  struct Placement {
    TimeRange range;  // of GPS time, from the clock
    // The oldest evidence that it rests on besides the solver's: an epoch of the own signal, or a request.
    std::optional<Epoch> own_from{};
    std::optional<LocalNs> asked_at{};
  };

  // As in hal::Assistance.
  struct Assisted {
    TimeRange range;
    double sample_delay_s = 0;
    bool covers_present = false;
  };
  // A device waits for its window's end by up to this much, if its clock is known to be ahead.
  static constexpr double kMostWaitS = 0.1;

  void add(const hal::RangingResult& result, LocalNs now, double delay_s) { own_.add(result, now, delay_s); }
  // The clock has been advanced by this much, or else may have to be by any time.
  void note_move(std::optional<double> seconds = std::nullopt);
  // Takes in an own grid that was centred on the clock and the place.
  void observe(const Grid& own, const Sky& sky, const TimeSolver& time, const Assisted& assisted);
  // Takes in the votes of an epoch, after which the clock was advanced by `moved_ms`.
  void hear(PeerVotes peers, std::int64_t moved_ms);
  // As TimeVote::stamps. The ranging `gives_clocks` if an exchange with this device may have timestamps.
  TimeRange vote(const TimeSolver& time, const Assisted& assisted, bool gives_clocks) const;
  // Whether the time that the timestamps give may not be that of the samples.
  bool may_be_offset() const { return (own_.offset() && !own_.is_exact()) || peers_ != TimeRange{}; }

  // Nothing if no epoch can be named.
  std::optional<Placement> place(const TimeSolver& time, const Assisted& assisted) const;

  // Ends an epoch. `follows_peers` if the clock was taken from them. True if the assistance has ruled that
  // clock out for so long that the device should give it up, and search by itself.
  [[nodiscard]] bool close(const TimeSolver& time, const Assisted& assisted, bool follows_peers);
  // Whether the time is the peers', and neither requests nor the own signal have borne their clock out.
  bool is_unchecked(const TimeSolver& time) const {
    return time.rests_on_peers() && !time.own().range() && may_be_offset();
  }
  // Sets the timestamps aside until the own signal gives the time, or has long failed to.
  void ban();
  // The own signal has shown an offset.
  void refute() { is_shown_ = true; }
  // It has moved off them by part of a millisecond, which no request shows and no count mends.
  void note_slip() { has_slipped_ = true; }
  // The count of the samples has been mended, which may have ended the offset.
  void forgive() { is_shown_ = false; }
  // Whether the timestamps should be used only as distances.
  bool is_refuted() const { return has_slipped_ || ((is_shown_ || banned_epochs_ > 0) && may_be_offset()); }

 private:
  std::optional<Placement> place_by_requests(const TimeRange& range, const Assisted& assisted) const;
  // By the requests or the own signal.
  std::optional<Placement> place_by_evidence(const TimeSolver& time, const Assisted& assisted) const;
  bool allows_time(const TimeRange& range, const Assisted& assisted) const;
  void forgive_if_deaf(const TimeSolver& time);

  relative_nav::StampBracket own_;
  TimeRange peers_;  // as in the votes of those who gave the time
  SliceTime slices_;
  bool is_shown_ = false;
  bool has_slipped_ = false;
  std::optional<int> deaf_epochs_;  // without the time, since the own signal last gave it beside an offset
  int waited_epochs_ = 0;           // for the own signal, with the time from peers
  int doubted_epochs_ = 0;
  int banned_epochs_ = 0;
};

}  // namespace canopy::device
