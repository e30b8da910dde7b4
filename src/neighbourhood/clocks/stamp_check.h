// Holds the clocks that timestamps give against those that the satellites give. Only this shows a ranging
// radio whose clock runs close to the samples' without being the same.
#pragma once

#include "neighbourhood/clocks/clocks.h"
#include "neighbourhood/neighbourhood.h"

namespace canopy::neighbourhood {

class StampCheck {
 public:
  // Marks the survey's devices. A verdict stands until the device's signal says otherwise.
  void run(Survey& survey, const Clocks& clocks, const SlotSet& renewed, std::span<const SkyPosition> sky);

 private:
  SlotSet disagreed_;  // when last checked
};

}  // namespace canopy::neighbourhood
