// What a datagram holds inside its seal: the terms, and then sections. docs/formats.md lists them.
#pragma once

#include "base/bytes.h"
#include "link/guest_terms.h"
#include "link/message.h"

namespace canopy::link {

// A datagram states a rank rounded down to this step.
inline constexpr int kRankStep = 8;
inline constexpr int kMaxRank = 7 * kRankStep;
inline constexpr int kRateStepBytes = 4;
inline constexpr int kMaxRateBytes = 255 * kRateStepBytes;
inline constexpr int kRangingSteps = 32;  // in one exchange a second
inline constexpr std::uint32_t kCounterMask = (1U << 23) - 1;
inline constexpr unsigned kFractionBits = 6;
inline constexpr double kFractionStepS = 1.0 / (1U << kFractionBits);
inline constexpr std::size_t kChallengeBytes = 3;
inline constexpr std::uint32_t kChallengeMask = (1U << 8 * kChallengeBytes) - 1;
inline constexpr std::size_t kDigestBytes = 4;
inline constexpr std::size_t kMostCited = 12;
inline constexpr std::size_t kTagBytes = 16;
inline constexpr std::size_t kSignatureBytes = 64;

enum class Cast : std::uint8_t { kUnicast, kMulticast };

// What the sender says of its link with the receiver. Rates are in bytes a second, headers included. A
// multicast carries only `demand`, `ranging`, `partners`, `has_signal` and `warns`.
struct Terms {
  bool wanted = false;   // it wants the link; false is a refusal
  bool hearing = false;  // it has heard the receiver lately
  int rank = kMaxRank;   // the receiver's place among its neighbours, nearest on the ring first
  int demand = 0;        // what it would like to send; by multicast, what it will send at most
  int grant = 0;         // what the receiver may send
  // The receiver's share of the exchanges that it can answer, in kRangingSteps. By multicast, their whole
  // number.
  int ranging = 0;
  int partners = 0;           // by multicast alone: the devices among which it spreads its own exchanges
  bool multicasting = false;  // multicast works for it
  bool rotates = false;       // it serves its peers in rotation, so these terms hold longer
  bool has_signal = false;    // its own grids show signal
  // To a peer: it was in a small group, and may just have met a crowd. To one that it does not hear: it is in
  // a crowd.
  bool warns = false;
};

// Everything in a datagram but the message. The first four fields are its preamble, and make the nonce.
struct Header {
  DeviceId from = 0;
  std::uint32_t session = 0;  // random for each start of the sender
  std::uint32_t counter = 0;
  std::uint32_t second = 0;  // the sender's idea of GPS time
  Terms terms;
  Cast cast = Cast::kUnicast;
  double fraction = 0;  // of that second, rounded down to kFractionStepS
  // In a unicast: a number that the receiver is to send back, and the receiver's own number sent back.
  std::optional<std::uint32_t> challenge{};
  std::optional<std::uint32_t> echo{};
  // Whether the stamp is from the satellites' signal, and whether that has shown the session's earlier stamps
  // to be right within kRightStampS.
  bool is_signal_time = false;
  bool were_stamps_right = false;
  // The stamp is from the signal, and may be as old as hal::kMostSampleDelayS. Earlier ones then prove
  // nothing.
  bool may_lag = false;
  // In a multicast: the digests of multicasts that the sender has just heard, and whether it needs its own to
  // be cited. link/citations.h explains both.
  std::vector<std::uint32_t> cited{};
  bool asks_citation = false;
  bool is_beacon = false;  // a multicast that only announces its sender

  std::size_t handshake_bytes() const {
    return (challenge ? kChallengeBytes : 0) + (echo ? kChallengeBytes : 0) +
           (asks_citation || !cited.empty() ? 1 + kDigestBytes * cited.size() : 0);
  }
};

struct Opened {
  Header header;
  std::optional<Message> message;  // none in a greeting or a beacon
  std::optional<GuestRequest> guest_request{};
  std::optional<GuestPass> guest_pass{};
  bool is_thronged = false;  // guests ask the message's sender more often than its budget allows
};

// Its sections, of which there is at least one. Throws std::logic_error if a field is longer than 255 bytes,
// or the part is not one of a to n.
Bytes encode_message(const Message& message, std::uint32_t second);
// The message whole, and then ever less of it for a budget that is used up.
std::vector<Bytes> encode_variants(Message message, std::uint32_t second);

// `body` is from encode_message with the header's second, or empty.
void put_secret_part(Bytes& datagram, const Header& header, ByteView body);
// From the decrypted secret part. Nothing if it is malformed.
std::optional<Opened> decode(const Header& preamble, ByteView secret);
// Without a challenge, an echo or a citation.
std::size_t terms_bytes(Cast cast);

}  // namespace canopy::link
