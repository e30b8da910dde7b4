// What a guest asks of a receiver, and the pass that answers it. A receiver that serves a guest is its
// *host*. Each is the only section of a unicast, with these fields, whose bits are in brackets:
//
// - The request, section 7: a nonce (32); the ranging exchanges that the guest would like in 256 s (12);
//   whether it wants messages by unicast (1), and predictions (1).
// - The pass, section 8: that nonce (32); the exchanges allowed (12); whether messages will come in the
//   guest's turns (1); the wait until its next request and the pass's life, in tenths of a second (10 each).
//   Then a flag (1) for the least and the most that GPS time was when the request was read (12 each), in
//   milliseconds from a second before the preamble's.
#pragma once

#include <optional>

#include "base/types.h"

namespace canopy::link {

// Rates of ranging are counted in exchanges in this many seconds.
inline constexpr int kRangingPeriodS = 256;
inline constexpr LocalNs kLongestPassNs = 60 * kNsPerSecond;

struct GuestRequest {
  static constexpr std::size_t kBodyBytes = 7;

  std::uint32_t nonce = 0;
  int rangings = 0;
  bool wants_messages = false;  // by unicast, since it hears no multicast
  bool wants_predictions = false;

  friend bool operator==(const GuestRequest&, const GuestRequest&) = default;
};

struct GuestPass {
  static constexpr std::size_t kBodyBytes = 13;

  // GPS time when the host read the request, in milliseconds from the whole second of the datagram's stamp.
  struct Time {
    int least_ms = 0;
    int most_ms = 0;

    friend bool operator==(const Time&, const Time&) = default;
  };

  std::uint32_t nonce = 0;     // of the request
  std::optional<Time> time{};  // none unless the host has it from the signal
  int rangings = 0;
  bool sends_messages = false;  // in the guest's turns. It may then range only while they come
  LocalNs wait_ns = 0;          // from this request to the next, at least
  LocalNs lease_ns = 0;         // from this request to the end of the pass

  friend bool operator==(const GuestPass&, const GuestPass&) = default;
};

// The body of a datagram. Times are rounded up to tenths of a second.
Bytes encode_request(const GuestRequest& request);
Bytes encode_pass(const GuestPass& pass);
// From a section's content. Nothing if it is malformed.
std::optional<GuestRequest> decode_request(ByteView content);
std::optional<GuestPass> decode_pass(ByteView content);

}  // namespace canopy::link
