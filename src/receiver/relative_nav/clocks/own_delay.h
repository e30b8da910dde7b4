// How much later than its peers this device gets the satellites' signals, by the ranging timestamps.
//
// A repeater's signal comes late by at least the device's distance from the repeater, and shows a ride only
// as a change of that distance. A short delay thus keeps the device beside any repeater, where every ride
// shows. A long one lets it ride across the line to the repeater unseen.
#pragma once

#include <deque>

#include "relative_nav/clocks/stamp_check.h"

namespace canopy::relative_nav {

// What holds if the own signal is a repeater's.
struct IfRepeated {
  std::optional<double> distance_m{};  // from the repeater, at most; none if no timestamps measure it
  // How far the device can have gone since the time in question.
  double way_m = std::numeric_limits<double>::infinity();

  // How far a ride can have gone that the own window, taken for the sky's, limits to `window_m`.
  static double ride_m(double window_m, double distance_m);
};

class OwnDelay {
 public:
  // Starts an epoch.
  void observe(std::span<const SignalTime> times, LocalNs instant);
  // Enters that epoch in the history, with the most that can be wrong in it.
  void note(const Faults& faults);

  IfRepeated if_repeated(int wrong_peers, LocalNs since) const;

 private:
  struct Epoch {
    LocalNs instant;
    double delay_m;
    double window_m;  // the reach of a ride by the own window
  };

  std::optional<double> delay_m(int wrong_peers) const;

  LocalNs instant_ = kLongAgo;
  std::vector<double> delays_m_;  // behind each peer, with noise, in rising order
  std::deque<Epoch> history_;     // without a gap, the latest first
};

}  // namespace canopy::relative_nav
