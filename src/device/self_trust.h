// Whether this device's own signal can be believed without its peers' word. Under a repeater it cannot.
#pragma once

#include <cstddef>
#include <optional>

namespace canopy::device {

class SelfTrust {
 public:
  // `loudness` is that of the device's own grid, and `heard` counts the peers whose messages came this epoch.
  bool assess(std::optional<double> loudness, std::size_t neighbours, std::size_t heard);
  // The grid was part of a fix, so its power is that of a true signal.
  void vouch(double loudness);

 private:
  std::optional<double> level_;
  int lonely_epochs_ = 0;
};

}  // namespace canopy::device
