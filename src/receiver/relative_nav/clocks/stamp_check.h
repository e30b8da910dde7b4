// Holds the clocks that timestamps give against those that the satellites give. Only this shows a ranging
// radio whose clock runs close to the samples' without being the same.
#pragma once

#include "relative_nav/clocks/clocks.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {

class StampCheck {
 public:
  // Marks the survey's devices. A verdict stands until the device's signal says otherwise.
  void run(Survey& survey, const Clocks& clocks, const SlotSet& renewed, std::span<const SkyPosition> sky);

 private:
  SlotSet disagreed_;  // when last checked
};

}  // namespace canopy::relative_nav
