// How much later than its peers this device gets the satellites' signals, by the ranging timestamps.
//
// A repeater's signal comes late by at least the device's distance from the repeater, and shows a ride only
// as a change of that distance. A short delay thus keeps the device beside any repeater, where every ride
// shows. A long one lets it ride across the line to the repeater unseen.
#pragma once

#include <deque>

#include "relative_nav/clocks/stamp_check.h"
#include "relative_nav/layout/layout.h"

namespace canopy::relative_nav {

// What holds if the own signal is a repeater's.
struct IfRepeated {
  std::optional<double> distance_m{};  // from the repeater, at most; none if no timestamps measure it
  // How far the device can have gone since the time in question.
  double way_m = std::numeric_limits<double>::infinity();

  // One of the last few epochs.
  struct Second {
    double reach_m = 0;  // of a ride of this device, by its window and its delay
    double gap_s = 0;    // before that window
    // How far the peers' signals can have moved against the own one, from the middle of the epoch before to
    // that of the latest.
    double crowd_m = 0;
  };
  std::vector<Second> seconds{};  // the latest first, with none missing

  // How far this device and the greater part of its peers can have parted, from `since_s` to the solved
  // instant. Infinite if that is not known.
  double parted_m(double since_s, double ride_m_s) const;

  // How far a ride can have gone that the own window, taken for the sky's, limits to `window_m`.
  static double ride_m(double window_m, double distance_m);
};

class OwnDelay {
 public:
  // Starts an epoch.
  void observe(std::span<const SignalTime> times, LocalNs instant);
  // Where the own sky position lies from this device's place, among those of its peers. None if there is no
  // such position, or if the place has leapt.
  void observe_residual(const std::optional<SkyPlace>& residual) { residual_ = residual; }
  // Enters that epoch in the history, with the most that can be wrong in it.
  void note(const Faults& faults);

  IfRepeated if_repeated(int wrong_peers, LocalNs since) const;

 private:
  struct Epoch {
    LocalNs instant;
    double delay_m;
    double window_m;  // the reach of a ride by the own window
    double gap_s;
    std::optional<SkyPlace> residual;
  };

  std::optional<double> delay_m(int wrong_peers) const;

  LocalNs instant_ = kLongAgo;
  std::vector<double> delays_m_;  // behind each peer, with noise, in rising order
  std::optional<SkyPlace> residual_;
  std::deque<Epoch> history_;  // without a gap, the latest first
};

}  // namespace canopy::relative_nav
