// Keeps a fast slew of the wall clock out of the assistance's time until it has ended, and then gives it as
// one step. A device would take a step in every second for samples that keep being lost.
#pragma once

#include <cstdlib>

#include "hal/hardware.h"

namespace canopy::frontend {

// A slower one passes for the wander of a clock.
inline bool is_fast_slew(std::int64_t slew_ns, std::int64_t elapsed_ns) {
  constexpr std::int64_t kOneIn = 250;
  return std::abs(slew_ns) > std::abs(elapsed_ns) / kOneIn;
}

inline bool follows_fast_slew(std::int64_t moved_ns, std::int64_t slew_ns, std::int64_t elapsed_ns) {
  return is_fast_slew(slew_ns, elapsed_ns) && std::abs(moved_ns - slew_ns) < std::abs(slew_ns) / 2;
}

class SlewFilter {
 public:
  // Call it with every poll's assistance. `slewed_ns` is as os::slewed_ns() gives it at `now`.
  void apply(std::optional<hal::Assistance>& assistance, LocalNs now, std::int64_t slewed_ns);

 private:
  struct Reading {
    LocalNs at = 0;
    std::int64_t slewed_ns = 0;
    gnss::GpsTime time{};  // of an assistance
  };

  std::optional<Reading> polled_;
  std::optional<Reading> renewed_;
  bool has_followed_ = false;  // the last renewal moved with a fast slew
  double withheld_s_ = 0;
};

}  // namespace canopy::frontend
