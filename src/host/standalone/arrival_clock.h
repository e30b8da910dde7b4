// Places a live stream of frames on the host's clock. A frame may be delayed but is never early, so the
// earliest arrivals tell the truth.
#pragma once

#include <array>
#include <deque>

#include "standalone/slew_follower.h"

namespace canopy::standalone {

class ArrivalClock {
 public:
  static constexpr std::int64_t kWindowNs = 2 * kNsPerSecond;

  // The next frame has arrived whole. Returns its index, which jumps over samples that were lost on the way.
  // Throws InputError once frames have gained more on real time than any backlog holds.
  // `slewed_ns` is as os::slewed_ns() gives it. What a slew explains is no fault of the samples.
  std::int64_t arrive(std::int64_t host_ns, std::int64_t slewed_ns = 0);
  // When frame 0 began.
  std::int64_t origin_ns() const { return origin_ns_ + slew_.followed_ns(); }
  // By which all of the latest frames have been late, if that is enough for a loss. A backlog looks the same
  // until it drains, so the index jumps only some seconds later.
  std::int64_t overdue_ms() const { return overdue_ms_; }
  // Losses that are too small to tell from jitter at once show as a lasting delay, some windows later. They
  // are counted here, and frame 0 moves by as much.
  std::uint64_t slipped_ms() const { return slipped_ms_; }

 private:
  void end_window(std::int64_t host_ns, std::int64_t slewed_ns);
  bool is_stall(std::int64_t gap_ns);
  void count_slip();
  void note_overdue(std::int64_t host_ns, std::int64_t slewed_ns);

  SlewFollower slew_;  // every time and slew below is less what it has followed
  std::int64_t next_ = 0;
  std::int64_t origin_ns_ = 0;
  std::int64_t last_ns_ = 0;
  std::int64_t window_start_ns_ = 0;
  std::int64_t least_delay_ns_ = 0;
  std::int64_t early_delay_ns_ = 0;                // the least in the window's first half
  std::int64_t gained_ns_ = 0;                     // on real time, by all the frames that have come
  std::array<std::int64_t, 2> longest_gaps_ns_{};  // between buffers, in this window and the last
  std::array<std::int64_t, 2> slews_ns_{};         // at the ends of the last two windows, the later first
  std::int64_t excused_ns_ = 0;                    // by which slews have moved the origin on
  std::deque<std::int64_t> origins_ns_;            // at the ends of the last windows, less that
  std::uint64_t slipped_ms_ = 0;
  // The origins that the latest frames' arrivals imply, each with its frame. They increase along it.
  std::deque<std::pair<std::int64_t, std::int64_t>> latest_origins_;
  std::int64_t overdue_ms_ = 0;
};

}  // namespace canopy::standalone
