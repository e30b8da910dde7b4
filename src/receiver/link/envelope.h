// The outside of a datagram: a clear byte for its version and type, then the preamble that names its sender,
// and at the end its proof. Every version keeps this much, so that each can name a peer of any other.
//
// The preamble is veiled as QUIC protects its headers (RFC 9001, 5.4): by a key stream whose nonce is a
// sample of the proof. Proofs look random, so no two datagrams of a sender have anything in common to an
// outsider.
#pragma once

#include "link/identity/keys.h"
#include "link/wire.h"

namespace canopy::link {

// It rises only for a change that a new section or a new type cannot make.
inline constexpr unsigned kWireVersion = 6;

// A reader ignores a datagram of a type that it does not know.
enum class DatagramType : std::uint8_t { kUnicast, kMulticast, kBeacon, kBulk };

constexpr std::uint8_t first_byte(DatagramType type, unsigned version = kWireVersion) {
  return static_cast<std::uint8_t>(version << 4U | static_cast<unsigned>(type));
}
inline unsigned version_of(ByteView datagram) { return datagram.empty() ? 0 : datagram.front() >> 4U; }
// Nothing for a datagram of another version.
std::optional<DatagramType> type_of(ByteView datagram);

// A datagram whose preamble has been read. It has not been authenticated yet.
struct Sealed {
  static constexpr std::size_t kMostHeadBytes = 18;

  Header header;
  std::array<std::uint8_t, kMostHeadBytes> unveiled{};
  std::size_t head_bytes = 0;
  ByteView card{};  // a rider's, still veiled, or empty
  ByteView secret{};
  ByteView proof{};            // a tag or a signature
  std::size_t generation = 0;  // in the reader's keyring, of the key that unveiled it

  // The first byte and the preamble, as the proof covers them.
  ByteView head() const { return ByteView(unveiled).first(head_bytes); }
  bool is_beacon() const { return header.is_beacon; }
};

// The first byte and the preamble, not yet veiled. A multicast with nothing but its terms is a beacon.
// A rider's card may be about to follow it.
void put_head(Bytes& datagram, const Header& header, bool has_body, bool has_card = false);
// The sender's id, session, counter and second.
Header get_sender(ByteReader& in);

// For a whole datagram, with its proof.
void veil_preamble(Bytes& datagram, const Secret& key);
// Of any version. Nothing if the datagram is too short, too long or from no device. One that is veiled under
// another key passes once in 512 times, or twice if it may have a card.
std::optional<Sealed> unveil_preamble(ByteView datagram, const Secret& key, bool may_have_card = false);

// The size of a datagram with this body and no challenge, echo or citation, without IP and UDP headers.
int datagram_bytes(Cast cast, DeviceId from, std::size_t body_bytes);

}  // namespace canopy::link
