// The datagram format. docs/link.md lists its fields.
#pragma once

#include "link/message.h"

namespace canopy::link {

inline constexpr int kMaxRank = 63;
inline constexpr int kRateStepBytes = 4;
inline constexpr int kMaxRateBytes = 255 * kRateStepBytes;
inline constexpr int kRangingSteps = 32;  // in one exchange a second
inline constexpr std::uint64_t kSessionMask = (std::uint64_t{1} << 48) - 1;
inline constexpr std::uint32_t kCounterMask = (1U << 24) - 1;
inline constexpr std::uint32_t kEchoMask = (1U << 24) - 1;

// What the sender says of its link with the receiver. Rates are in bytes a second, headers included.
struct Terms {
  bool wanted = false;   // it wants the link; false is a refusal
  bool hearing = false;  // it has heard the receiver lately
  int rank = kMaxRank;   // the receiver's place among its neighbours, nearest on the ring first
  int demand = 0;        // what it would like to send
  int grant = 0;         // what the receiver may send
  int ranging = 0;       // the receiver's share of the exchanges that it can answer, in kRangingSteps
};

// Everything in a datagram but the message. The first three fields travel in the clear, and make the nonce.
struct Envelope {
  DeviceId from = 0;
  std::uint64_t session = 0;  // random for each start of the sender
  std::uint32_t counter = 0;
  std::uint32_t second = 0;  // the sender's idea of GPS time
  std::uint32_t echo = 0;    // the low bits of the receiver's session
  Terms terms;
};

struct Opened {
  Envelope envelope;
  std::optional<Message> message;  // none in a greeting
};

// Throws std::length_error if a field is longer than 255 bytes.
Bytes encode_message(const Message& message, std::uint32_t second);

// `body` is from encode_message with the envelope's second, or empty for a greeting.
Bytes seal(const NetworkKey& key, DeviceId to, const Envelope& envelope, ByteView body);
std::optional<Opened> unseal(const NetworkKey& key, DeviceId to, ByteView datagram);

// What a datagram with this body costs, IP and UDP headers included.
int wire_bytes(DeviceId from, std::size_t body_bytes);

}  // namespace canopy::link
