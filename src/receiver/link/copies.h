// Nothing acknowledges a multicast, and a second is too short to ask for one again. So on a lossy link with
// room to spare, a device sends each message twice. Its listeners then lose the square of their share, and
// check only one of the two signatures.
#pragma once

#include "link/roster.h"

namespace canopy::link {

class Copies {
 public:
  // Whether a multicast repeats the last one that was taken from its group. It need not be authentic.
  static bool is_copy(Subscription& group, const Header& header);
  // An authentic multicast with a message. `beacons` are those that its sender numbers in each second.
  void hear(Subscription& group, const Header& header, int beacons, LocalNs now);

  struct Link {
    DeviceId self = 0;
    int room_bytes_s = 0;  // for all multicasts, sent and received
    int message_bytes = 0;
    std::size_t devices = 0;  // that share that room, this one included
    int rangings = 0;         // that this device's budget has room for
    std::span<Contact* const> joined{};
  };
  // Once for each message. Returns whether to state the rate of two.
  bool plan(const Link& link, LocalNs now);
  // Whether that rate has been stated so often that even lossy listeners have made room.
  bool are_due(LocalNs now) const;
  bool are_planned() const { return planned_since_.has_value(); }

 private:
  struct Tally {
    double sent = 0;
    double lost = 0;
  };
  double loss() const;

  Tally single_;
  Tally doubled_;            // of messages that follow one that came twice
  double room_bytes_s_ = 0;  // the least of late, since calls for beacons come and go
  std::optional<LocalNs> planned_since_;
};

}  // namespace canopy::link
