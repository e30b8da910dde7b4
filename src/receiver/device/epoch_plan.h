// Decides what a device correlates, searches and ranges in one epoch, and when. It keeps no state: what the
// device has learnt comes in as its situation and its budget. Times are in seconds from the start of the
// window.
#pragma once

#include "device/timetable.h"

namespace canopy::device {

// A range limits an unnoticed ride only from its own time on, and peers learn of it from the next message. A
// device that needs ranges for that makes them all together, just early enough for that message.
struct RangingPlan {
  // The end of a burst, or the start of a round. Without one the requests are spread evenly.
  std::optional<double> at_s;
  // A *round* has single requests this far apart. A *burst* has two at each step of the device.
  std::optional<LocalNs> round_step_ns;
};

struct EpochPlan {
  State state = State::kCold;
  Timetable table;
  bool takes_signal = true;  // it has a front end, and that still holds the window's samples
  double spare_s = 0;        // of the start of the window, which no bound needs
  double gap_s = 0;          // that it sleeps through, unless a search needs the samples
  bool may_search = true;
  bool may_begin_rounds = true;  // as in SearchContext
  double search_from_s = 0;      // a front end that has only just started has no earlier samples
  // As in Situation.
  bool awaits_beacons = false;
  bool hears_signal = false;
  RangingPlan ranging;
  bool expects_waits = false;  // for a core, at any step
  // It steers by its answer only once the other answers on its core have left too.
  bool closes_after_deadline = false;
};

EpochPlan plan_epoch(Situation situation, Budget budget);

}  // namespace canopy::device
