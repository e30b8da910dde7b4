// Chooses the listeners for which a multicast carries a tag, as link/identity/tags.h describes them. Tags
// only save CPU, so they take just the room that nothing else wants, and give it up at once.
#pragma once

#include "link/roster.h"

namespace canopy::link {

class TagPlan {
 public:
  struct Link {
    int room_bytes_s = 0;  // for all multicasts, sent and received
    int message_bytes = 0;
    std::size_t devices = 0;  // that share that room, this one included
    int rangings = 0;         // that this device's budget has room for
    bool is_allowed = false;  // this device may send tags. Its neighbours may do so in any case
    std::span<Contact* const> joined{};
  };
  // Once for each message.
  void plan(const Link& link, LocalNs now);
  // What the tags add to the rate that this device states.
  int bytes_s() const;
  // Whether the neighbours' messages may be longer than this device's by their tags.
  bool is_room() const { return is_room_; }
  // The listeners of a message that leaves now, if its receivers have allowed so many bytes a second for
  // tags. The budget's window began at `window_start`.
  std::span<const DeviceId> take(int notified_bytes_s, LocalNs window_start, LocalNs now);

 private:
  std::vector<DeviceId> listeners_;
  bool is_room_ = false;
  double room_bytes_s_ = 0;  // the least of late, since calls for beacons come and go
  std::size_t devices_ = 0;
  LocalNs rushed_at_ = kLongAgo;
  LocalNs crowded_out_at_ = kLongAgo;
  ByteMeter<16> used_;
};

}  // namespace canopy::link
