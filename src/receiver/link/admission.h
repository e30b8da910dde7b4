// Opens each datagram that arrives, refuses those that are not authentic, new and asked for, and hands the
// terms of the rest to the part of the link that they are for.
#pragma once

#include "link/greeter.h"
#include "link/guest_desk.h"
#include "link/guest_link.h"
#include "link/multicast.h"

namespace canopy::link {

// The hardware's list of neighbours is at most this old.
inline constexpr LocalNs kOldestListNs = 2 * kNsPerSecond;

class Admission {
 public:
  Admission(Endpoint& endpoint, Unicast& unicast, Greeter& greeter, Multicast& multicast, GuestDesk& desk,
            GuestLink& guest)
      : end_(endpoint),
        unicast_(unicast),
        greeter_(greeter),
        multicast_(multicast),
        desk_(desk),
        guest_(guest) {}

  // The datagram's message, if it has one that may be used. It has waited up to `waited_s` to be read.
  std::optional<Received> accept(ByteView datagram, double waited_s, const LinkTime& now);

  // How many devices that are not in the neighbour list have just been heard: none, one, or two for any more.
  std::size_t strangers(LocalNs now) const;
  // Whether a peer has just said that it has met a crowd.
  bool is_warned(LocalNs now) const { return now - warned_at_ < kOldestListNs; }
  std::vector<Voice> take_voices() { return std::exchange(voices_, {}); }

 private:
  std::optional<Received> take(const Sealed& sealed, std::size_t datagram_bytes, double waited_s,
                               const LinkTime& now);
  bool is_of_interest(const Sealed& sealed, LocalNs now);
  Contact* admit(const Header& header, double waited_s, const LinkTime& now);
  void note_voice(const Header& header, double waited_s, const LinkTime& now, bool is_fresh);
  void note_undated(Contact& contact, const Header& header, double waited_s, const LinkTime& now);
  void note_heard(Contact& contact, const Header& header, LocalNs now);
  bool is_usable(Contact& contact, const Opened& opened, LocalNs now);

  Endpoint& end_;
  Unicast& unicast_;
  Greeter& greeter_;
  Multicast& multicast_;
  GuestDesk& desk_;
  GuestLink& guest_;  // used only by a guest
  std::vector<Voice> voices_;
  std::array<std::pair<DeviceId, LocalNs>, 2> strangers_{{{0, kLongAgo}, {0, kLongAgo}}};  // the latest first
  LocalNs warned_at_ = kLongAgo;
};

}  // namespace canopy::link
