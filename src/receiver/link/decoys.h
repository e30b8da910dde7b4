// An old datagram draws an answer, since its sender's clock may be wrong. But only its receiver can open a
// unicast, and no device challenges itself or a sender that it hears. An outsider that repeats the datagram
// would thus know that device at any address. So a device with no answer sends a decoy, which looks like one.
#pragma once

#include <map>

#include "link/endpoint.h"

namespace canopy::link {

// Between two answers to one sender.
inline constexpr LocalNs kRoundTripNs = 700 * kNsPerMs;

// Whether the allowance has room for an answer to an old datagram. True answers and decoys share it, or a
// flood would leave only the true ones. The caller takes it.
bool may_answer_old(Endpoint& end, std::size_t body_bytes, LocalNs now);

class Decoys {
 public:
  explicit Decoys(Endpoint& endpoint) : end_(endpoint) {}

  // Both are for the datagram that was received last. This stands for a guest's pass, which leaves at once.
  void send_pass(const LinkTime& now);
  // And this for a challenge to that sender, which would leave `at` that time.
  void owe(DeviceId sender, LocalNs at);
  bool are_owed() const { return !turns_.empty(); }
  // A true answer takes the place of any decoy. Returns when it may leave.
  LocalNs yield(DeviceId sender, LocalNs at);
  // Call at every step.
  void send_due(const LinkTime& now, const std::function<bool()>& may_send);

 private:
  struct Turn {
    std::optional<LocalNs> due_at;
    LocalNs free_at = kLongAgo;
  };

  bool send(std::size_t body_bytes, const LinkTime& now);

  Endpoint& end_;
  std::map<DeviceId, Turn> turns_;
};

}  // namespace canopy::link
