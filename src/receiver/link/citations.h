// Shows a multicast to be new without a clock, and without a round trip to its sender.
//
// A multicast may cite others that its sender has just heard, each by a digest that nobody could know before
// the cited one was sent. A multicast that cites one of this process's own is therefore new, and so is any
// that cites that one in turn. The proof spreads through a crowd in two or three seconds.
#pragma once

#include <deque>

#include "link/roster.h"

namespace canopy::link {

class Citations {
 public:
  // A multicast that this process has sent, or has received and knows to be new.
  void note_new(const Header& header, LocalNs now);
  // Whether the multicast cites one that was noted as new within the last seconds.
  bool cites_new(const Header& header, LocalNs now) const;

  // A multicast of a joined group, which this device may cite whether or not it is known to be new.
  static void note_heard(Subscription& group, const Header& header, LocalNs now);
  // The digests to send, at most `most`. Senders that ask to be cited come first, and take turns. The others
  // are cited only if `is_doubted`, that is, if listeners may not know this device's multicasts to be new.
  static std::vector<std::uint32_t> choose(std::span<Contact* const> joined, DeviceId self, bool is_doubted,
                                           std::size_t most, LocalNs now);

 private:
  std::deque<std::pair<LocalNs, std::uint32_t>> new_;  // when each was noted, and its digest; oldest first
};

}  // namespace canopy::link
