// Decides when a device sends a pulse: an empty datagram half way between two messages.
//
// Only a late datagram of the last 4 s shows that a neighbour is no witness. Where delays vary, one message a
// second leaves several neighbours without one by chance, and five of those cost a device its bound. A pulse
// squares that chance for each. Delays are alike both ways, so a device pulses by what it hears.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "link/sample.h"

namespace canopy::link {

// The longest that a witness's datagram takes.
inline constexpr double kWitnessDelayS = 0.7;

class Pulse {
 public:
  // Once an epoch.
  void note(const Sample& sample, std::size_t neighbours);
  bool is_wanted() const { return is_wanted_; }

  void note_message(LocalNs now);
  // True once after each message, if a pulse is wanted.
  bool take_due(LocalNs now);

 private:
  // When a sender was last heard so, by the age of this process.
  struct Heard {
    std::optional<double> timely_s;
    std::optional<double> late_s;
  };
  std::map<DeviceId, Heard> heard_;
  bool is_wanted_ = false;
  std::optional<LocalNs> due_;
};

}  // namespace canopy::link
