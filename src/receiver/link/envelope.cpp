#include "link/envelope.h"

#include <sodium.h>

#include "hal/network.h"
#include "link/identity/card.h"
#include "link/sections.h"

namespace canopy::link {
namespace {

// The first byte, a zero by which a reader knows that it has the right key, the session, counter and second.
// A one in place of the zero says that a card follows.
constexpr std::size_t kHeadBytesBesideId = 1 + 1 + 4 + 3 + 4;

std::size_t head_bytes(DeviceId from) { return kHeadBytesBesideId + (std::bit_width(from | 1) + 6) / 7; }
std::size_t proof_bytes(Cast cast) { return cast == Cast::kUnicast ? kTagBytes : kSignatureBytes; }

// The sample stops short of the proof's end, because the last byte of a signature is not random.
void apply_veil(ByteView datagram, const Secret& key, std::span<std::uint8_t> head) {
  static_assert(crypto_stream_chacha20_ietf_NONCEBYTES < kTagBytes);
  crypto_stream_chacha20_ietf_xor(&head[1], &head[1], head.size() - 1, datagram.last(kTagBytes).data(),
                                  key.data());
}

}  // namespace

std::optional<DatagramType> type_of(ByteView datagram) {
  if (version_of(datagram) != kWireVersion) return std::nullopt;
  return static_cast<DatagramType>(datagram.front() & 0xFU);
}

void put_head(Bytes& datagram, const Header& header, bool has_body, bool has_card) {
  using enum DatagramType;
  const bool is_beacon = header.is_beacon || (!has_body && header.handshake_bytes() == 0);
  ByteWriter out(datagram);
  out.put(first_byte(header.cast == Cast::kUnicast ? kUnicast : is_beacon ? kBeacon : kMulticast));
  out.put(static_cast<std::uint8_t>(has_card));
  put_varint(out, header.from);
  out.put(header.session);
  out.put(static_cast<std::uint16_t>(header.counter));
  out.put(static_cast<std::uint8_t>((header.counter & kCounterMask) >> 16U));
  out.put(header.second);
}

Header get_sender(ByteReader& in) {
  Header header;
  header.from = get_varint(in);
  header.session = in.get<std::uint32_t>();
  header.counter = in.get<std::uint16_t>();
  header.counter |= std::uint32_t{in.get<std::uint8_t>()} << 16U;
  header.second = in.get<std::uint32_t>();
  return header;
}

void veil_preamble(Bytes& datagram, const Secret& key) {
  ByteReader in(ByteView(datagram).subspan(2));
  apply_veil(datagram, key, std::span(datagram).first(head_bytes(get_varint(in))));
}

std::optional<Sealed> unveil_preamble(ByteView datagram, const Secret& key, bool may_have_card) {
  if (datagram.size() < Sealed::kMostHeadBytes + kTagBytes || datagram.size() > hal::kMaxDatagramBytes)
    return std::nullopt;
  Sealed sealed;
  std::copy_n(datagram.begin(), sealed.unveiled.size(), sealed.unveiled.begin());
  apply_veil(datagram, key, sealed.unveiled);
  ByteReader in(ByteView(sealed.unveiled).subspan(1));
  const std::size_t cards = in.get<std::uint8_t>();
  if (cards > (may_have_card ? 1 : 0)) return std::nullopt;
  Header& header = sealed.header = get_sender(in);
  header.is_beacon = type_of(datagram) == DatagramType::kBeacon;
  if (header.is_beacon || type_of(datagram) == DatagramType::kMulticast) header.cast = Cast::kMulticast;
  sealed.head_bytes = sealed.unveiled.size() - in.remaining();
  const ByteView rest = datagram.subspan(sealed.head_bytes);
  const std::size_t proof = proof_bytes(header.cast);
  const std::size_t card = cards * kCardBytes;
  if (header.from == 0 || header.counter > kCounterMask || rest.size() < card + proof) return std::nullopt;
  sealed.card = rest.first(card);
  sealed.secret = rest.subspan(card, rest.size() - card - proof);
  sealed.proof = rest.last(proof);
  return sealed;
}

int datagram_bytes(Cast cast, DeviceId from, std::size_t body_bytes) {
  return static_cast<int>(head_bytes(from) + terms_bytes(cast) + body_bytes + proof_bytes(cast));
}

}  // namespace canopy::link
