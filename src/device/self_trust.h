// Whether this device's own signal can be believed without its peers' word. Under a repeater it cannot.
#pragma once

#include "device/inbox.h"

namespace canopy::device {

class SelfTrust {
 public:
  // `own` may be null. `heard` counts the peers whose messages came this epoch, with a grid or without.
  bool assess(const NamedGrid* own, std::span<const NamedGrid* const> peers, std::size_t neighbours,
              std::size_t heard);
  // The grid was part of a fix, so its signal is true.
  void vouch(const NamedGrid& own);

 private:
  std::optional<double> level_;
  bool suspect_ = false;  // until peers vouch again: a fade can hide a repeater that is still there
  int lonely_epochs_ = 0;
};

}  // namespace canopy::device
