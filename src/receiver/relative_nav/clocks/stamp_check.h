// Holds the clocks that timestamps give against those that the satellites give. Only this shows a ranging
// radio whose clock runs close to the samples' without being the same.
#pragma once

#include "relative_nav/clocks/clocks.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {

// When one device's signal had one GPS time.
struct SignalTime {
  int slot;
  LocalNs middle;  // on this device's oscillator, by the timestamps
  double variance_m2;
  bool is_confirmed = true;  // as in SkyPosition
};

// Of the devices that have both a sky position and a known clock.
std::vector<SignalTime> signal_times(const Survey& survey, const Clocks& clocks,
                                     std::span<const SkyPosition> sky);
double apart_m(const SignalTime& a, const SignalTime& b);

class StampCheck {
 public:
  // Marks the survey's devices. A verdict stands until the device's signal says otherwise. One that rests on
  // a mere find also ends with that find, which may have been false.
  void run(Survey& survey, const SlotSet& renewed, std::span<const SignalTime> times);

 private:
  void lift_unfounded(Survey& survey, const SlotSet& renewed, std::span<const SignalTime> times);

  SlotSet disagreed_;  // when last checked
  // For a device that only a find has refuted, the epochs since its signal last gave a time.
  BySlot<std::optional<int>> unseen_epochs_{};
};

}  // namespace canopy::relative_nav
