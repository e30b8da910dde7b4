// When to end each part of an epoch and when to fuse. Times are in seconds from the start of the window.
#pragma once

#include <vector>

#include "device/budget.h"
#include "device/situation.h"

namespace canopy::device {

inline constexpr double kDeadlineS = 1.25;
// The usual answer begins this long before.
inline constexpr double kLeastMarginS = 0.07;
// A grid sent by then crosses a link of 300 ms before peers fuse.
inline constexpr double kSendByS = 0.88;
inline constexpr double kLatestSendS = 1.05;
// A peer whose links are this much slower than the device's own gets a part of its own.
inline constexpr double kLeastRequestS = 0.07;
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
  bool is_lone = false;              // it takes a lone device's one part, which is too late for peers
  double head_start_s = 0;           // that the device asks of its peers
  double given_head_start_s = 0;     // by which its own message is early, for its links and its peers'
  double crowded_lead_s = 0;         // and for a crowded core
  // The end of a last part for the device's own fix, and whether the log should have it in time for that.
  // There is none if it ends with the last sent part.
  double own_s = 0;
  bool logs_own_part = false;
  // The end of the window. Signal that is in no part still shows whether a ride has begun.
  double end_s = 0;
  double send_by_s = 0;  // a message leaves by then, with or without a grid
  double fuse_s = 0;
  // A device whose core is scarce takes in what has come at these times, so that little is left for its
  // answer.
  std::vector<double> intakes_s;
  bool is_hurried = false;
  bool is_crowded = false;  // its core
  // A grid that arrives by then asks for no head start, even if it has missed an early answer.
  double grids_by_s = 0;
  // A device that answers early solves its neighbourhood while its last part is being synced, and then waits
  // so long for it.
  double sync_wait_s = 0;
  bool skips_start = false;  // for lack of CPU, the window begins after its gap
};

Timetable make_timetable(const Situation& situation, const Budget& budget);
// The longest lateness that can still move an answer earlier.
double most_lateness_s(bool is_hurried, bool is_guest);

}  // namespace canopy::device
