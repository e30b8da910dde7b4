// Notices when partners that the layout has within reach stop answering.
//
// A short ride takes a device out of reach of the very partners whose ranges would show it. Their silence is
// no proof of a ride, since a wall can silence a pair too. It is a reason not to take the old place on trust.
#pragma once

#include "relative_nav/measurements/partners.h"

namespace canopy::relative_nav {

class Silences {
 public:
  void note_request(DeviceId peer, LocalNs now);
  void note_answer(DeviceId peer, LocalNs now) { partners_[peer] = {now}; }
  // Whether more have lately fallen silent than lost exchanges explain. Also forgets the old ones.
  bool is_deserted(const ReachShare& reach_share, LocalNs now);

 private:
  struct Partner {
    LocalNs answered_at;
    std::optional<LocalNs> unanswered_since{};
  };

  std::map<DeviceId, Partner> partners_;
};

}  // namespace canopy::relative_nav
