// The fields of a datagram, before and after sealing. docs/link.md lists them.
#pragma once

#include "base/bytes.h"
#include "link/message.h"

namespace canopy::link {

inline constexpr int kMaxRank = 63;
inline constexpr int kRateStepBytes = 4;
inline constexpr int kMaxRateBytes = 255 * kRateStepBytes;
inline constexpr int kRangingSteps = 32;  // in one exchange a second
inline constexpr std::uint32_t kCounterMask = (1U << 23) - 1;
inline constexpr std::uint32_t kEchoMask = (1U << 23) - 1;
inline constexpr std::size_t kTagBytes = 16;
inline constexpr std::size_t kSignatureBytes = 64;

enum class Cast : std::uint8_t { kUnicast, kMulticast };

// What the sender says of its link with the receiver. Rates are in bytes a second, headers included. A
// multicast carries only `demand` and `ranging`.
struct Terms {
  bool wanted = false;   // it wants the link; false is a refusal
  bool hearing = false;  // it has heard the receiver lately
  int rank = kMaxRank;   // the receiver's place among its neighbours, nearest on the ring first
  int demand = 0;        // what it would like to send; by multicast, what it will send at most
  int grant = 0;         // what the receiver may send
  // The receiver's share of the exchanges that it can answer, in kRangingSteps. By multicast, their whole
  // number.
  int ranging = 0;
  bool multicasting = false;  // multicast works for it
};

// Everything in a datagram but the message. All but `echo` and `terms` travel in the clear, and make the
// nonce.
struct Header {
  DeviceId from = 0;
  std::uint32_t session = 0;  // random for each start of the sender
  std::uint32_t counter = 0;
  std::uint32_t second = 0;  // the sender's idea of GPS time
  std::uint32_t echo = 0;    // the low bits of the receiver's session
  Terms terms;
  Cast cast = Cast::kUnicast;
};

struct Opened {
  Header header;
  std::optional<Message> message;  // none in a greeting or a beacon
};

// Throws std::length_error if a field is longer than 255 bytes.
Bytes encode_message(const Message& message, std::uint32_t second);
// The message whole, and then ever less of it for a budget that is used up.
std::vector<Bytes> encode_variants(Message message, std::uint32_t second);

void put_clear_part(ByteWriter& out, const Header& header);
// `body` is from encode_message with the header's second, or empty.
void put_secret_part(ByteWriter& out, const Header& header, ByteView body);

// A datagram's clear fields, which nothing has vouched for yet, and the bytes of its three parts.
struct Sealed {
  Header header;
  ByteView clear;
  ByteView secret;
  ByteView proof;  // a tag or a signature

  bool has_message() const;
};

// Nothing if the datagram is too short, too long, or from no device.
std::optional<Sealed> split(ByteView datagram);
// From the decrypted secret part. Nothing if it is malformed.
std::optional<Opened> decode(const Header& clear, ByteView secret);

// The size of a datagram with this body, without IP and UDP headers.
int datagram_bytes(Cast cast, DeviceId from, std::size_t body_bytes);

}  // namespace canopy::link
