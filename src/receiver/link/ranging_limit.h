// Keeps a device from asking a peer on a much thinner link for more ranging than that link can carry.
//
// Each peer offers a share of the exchanges that it can answer, and a device asks for the sum of those
// shares. Few sessions or a short reach can put that whole sum on one peer. Among equals that evens out, so
// only a thinner peer is held to its share.
#pragma once

#include <optional>

#include "link/meters.h"

namespace canopy::link {

class RangingLimit {
 public:
  // What a device that can answer `rangings` a second says of that in the message of this GPS second.
  static std::optional<std::uint8_t> statement(int rangings, std::uint32_t second);

  void hear(int rangings, LocalNs now);
  // `share` is what the peer offers this device, in kRangingSteps, and `own_rangings` what this device has.
  void note_request(int share, int own_rangings, LocalNs now);
  bool must_rest(LocalNs now) const { return now < rests_until_; }

 private:
  int rangings_ = 0;
  LocalNs stated_at_ = kLongAgo;
  LocalNs paid_until_ = kLongAgo;
  LocalNs rests_until_ = kLongAgo;
};

}  // namespace canopy::link
