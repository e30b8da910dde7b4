// When to end each part of an epoch and when to fuse, from how long the log, the links and the CPU have
// lately taken. Times are in seconds from the start of the window.
#pragma once

#include <optional>
#include <vector>

#include "base/flat_map.h"
#include "base/types.h"
#include "device/lateness.h"

namespace canopy::device {

inline constexpr double kDeadlineS = 1.25;
inline constexpr double kLatestSendS = 1.05;
// No part is logged before this.
inline constexpr double kShortestWindowS = 0.20;
// A device that has no CPU for its whole window skips this much. What is left must reach peers that answer
// early too.
inline constexpr double kSkippedS = 0.26;
// On a shared channel, the time that one message to every peer may take.
inline constexpr double kLongestRoundS = 0.72;

struct Timetable {
  // The ends of the parts that peers are sent. There are several only for these two reasons.
  std::vector<double> sent_s;
  std::vector<DeviceId> slow_peers;  // whose links are slower than the rest. They get the first part alone
  bool takes_turns = false;          // peers share a channel, and get each sum as far as it has room
  double head_start_s = 0;           // that the device asks of its peers
  // The end of a last part for the device's own fix, and whether the log should have it in time for that.
  // There is none if it ends with the last sent part.
  double own_s = 0;
  bool logs_own_part = false;
  // The end of the window. Signal that is in no part still shows whether a ride has begun.
  double end_s = 0;
  // The end of a burst of ranging whose results the message should carry, if the device ranges in bursts.
  std::optional<double> ranging_s;
  double send_by_s = 0;  // a message leaves by then, with or without a grid
  double fuse_s = 0;
  double slot_delay_s = 0;  // by which that is later than the first slot
  bool shares_core = false;
  bool is_hurried = false;
  // A grid that arrives by then asks for no head start, even if it has missed an early answer.
  double grids_by_s = 0;
  // A device that answers early solves its neighbourhood while its last part is being synced, and then waits
  // so long for it.
  double sync_wait_s = 0;
  bool may_search = true;       // there is CPU for it
  bool awaits_beacons = false;  // a crowd may be searching too, and has yet to be heard
  bool skips_start = false;     // for lack of CPU, the window begins after its gap
};

class Schedule {
 public:
  explicit Schedule(bool is_guest = false) : is_guest_(is_guest), lateness_(is_guest) {}

  struct Conditions {
    double log_lag_s = 0;
    double round_s = 0;  // for which one message to every peer holds a shared channel
    double lead_s = 0;   // by which the deadline comes before kDeadlineS
    bool is_alone = false;
    // It has the signal and the time. Otherwise its searches need a long first part.
    bool is_tracking = true;
    bool needs_ranges = false;    // its own window is too weak to limit a ride well
    bool multicasts = false;      // so all peers get one message
    bool has_witnesses = true;    // its peers' signal makes up for what it gives up of its own
    bool is_hurried = false;      // its own computing makes its answers slow
    bool skips_start = false;     // it has no CPU for the start of its window
    bool sleeps = false;          // its crowd has signal to spare
    double air_wait_s = 0;        // for which its multicast waits for a shared channel
    bool skips_own_part = false;  // it has no CPU for the signal after the part that peers get
    bool has_guests = false;
    std::optional<double> result_delay_s{};  // within which a third of its ranging results have come back
    // Its place among the answers that share its core, from 0 for the first to 1 for the last.
    double slot = 0;
    double answer_s = 0;        // that its answer usually takes once it has begun
    double extra_margin_s = 0;  // of the first slot
  };
  Timetable plan(const Conditions& conditions) const;

  // A peer's grid has come: in time, or this long after the start of the next window. Its signal ended at
  // `end_s`.
  void note_timely_grid() { ++timely_; }
  void note_late_grid(double arrival_s, double end_s);
  // A peer's latest grid asks for this head start.
  void note_request(DeviceId peer, double head_start_s) { requests_[peer] = {head_start_s}; }
  // Ends an epoch whose output went out this long after the time set for fusing.
  void close(double late_s, bool is_hurried = false, bool shares_core = false);
  // The same for an epoch that followed `table`, whose answer may have had a late slot.
  void close_slot(const Timetable& table, double late_s, bool is_hurried = false);
  void forget_lateness() { lateness_.forget(); }

 private:
  struct Request {
    double head_start_s = 0;
    int age = 0;  // in epochs
  };

  Timetable lay_out(const Conditions& conditions) const;
  void place_answer(Timetable& table, const Conditions& conditions) const;
  double first_slot_s(const Conditions& conditions) const;
  double common_head_start_s(bool multicasts) const;

  bool is_guest_;
  FlatMap<DeviceId, Request> requests_;
  double timely_ = 0;
  double late_ = 0;
  double just_late_ = 0;  // of the late ones, those that a slightly shorter window would have saved
  double head_start_s_ = 0;
  Lateness lateness_;
};

}  // namespace canopy::device
