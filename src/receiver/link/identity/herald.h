// Passes the notices of this device's member list to its neighbours, and takes in theirs. A network that has
// revoked no one and replaced no operator's key has no notices, and pays nothing for them.
#pragma once

#include <deque>
#include <random>
#include <unordered_map>
#include <utility>

#include "link/endpoint.h"
#include "link/identity/notice.h"

namespace canopy::link {

class Herald {
 public:
  Herald(Endpoint& endpoint, const Keyring& keyring) : end_(endpoint), random_(endpoint.session) {
    set_keyring(keyring);
  }

  void set_keyring(const Keyring& keyring);
  // Call with every datagram that arrives. True if it is a notice, and so nothing else.
  bool hear(ByteView datagram, const LinkTime& now);
  // Call at every step.
  void tell(const LinkTime& now);
  // The genuine ones that have come since the last call.
  std::vector<Notice> take_notices() { return std::exchange(heard_, {}); }
  // Bytes a second, both directions together.
  int load() const;

 private:
  void note_near(DeviceId id);
  bool is_to_be_told(DeviceId id);
  void note_sender(const Header& header);
  // One of `indices`, or of all if that is empty.
  ByteView draw(std::span<const std::size_t> indices);
  ByteView draw_urgent(std::span<const std::size_t> otherwise);
  int notice_bytes() const;
  double period_s() const;
  int tellers() const;
  // To a neighbour, or to the group in which devices find each other.
  bool send(DeviceId to, ByteView notice, const LinkTime& now);
  void tell_newcomer(const LinkTime& now);
  void tell_in_turn(const LinkTime& now);

  Endpoint& end_;
  std::mt19937 random_;
  std::shared_ptr<const Notices> notices_;  // null if there are none
  std::vector<std::size_t> urgent_;         // those that name a device which is listed or has been heard
  std::unordered_map<DeviceId, std::uint32_t> sessions_;
  std::deque<DeviceId> newcomers_;
  TokenBucket newcomers_turns_;
  std::optional<LocalNs> turn_began_;
  double turn_share_ = 1;  // of the usual wait
  std::size_t turn_ = 0;
  std::vector<Notice> heard_;
};

}  // namespace canopy::link
