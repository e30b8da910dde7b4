#include "link/wire.h"

#include <sodium.h>

#include "base/bytes.h"
#include "hal/network.h"

namespace canopy::link {
namespace {

using Nonce = std::array<std::uint8_t, crypto_aead_xchacha20poly1305_ietf_NPUBBYTES>;

// Part of the nonce, so that a datagram of another version is simply not authentic.
constexpr std::uint32_t kProtocolVersion = 1;
constexpr std::size_t kTagBytes = crypto_aead_xchacha20poly1305_ietf_ABYTES;
constexpr std::size_t kSessionBytes = 6;
constexpr std::size_t kCounterBytes = 3;
constexpr std::size_t kEchoBytes = 3;
constexpr std::size_t kSealedHeaderBytes = 4 + kEchoBytes + 4;
constexpr std::size_t kMaxFieldBytes = 255;
constexpr std::uint8_t kWantedBit = 0x80;
constexpr std::uint8_t kHearingBit = 0x40;

void put_low_bytes(ByteWriter& out, std::uint64_t value, std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) out.put(static_cast<std::uint8_t>(value >> 8 * i));
}

std::uint64_t get_low_bytes(ByteReader& in, std::size_t count) {
  std::uint64_t value = 0;
  for (std::size_t i = 0; i < count; ++i) value |= std::uint64_t{in.get<std::uint8_t>()} << 8 * i;
  return value;
}

void put_varint(ByteWriter& out, std::uint32_t value) {
  for (; value >= 0x80; value >>= 7) out.put(static_cast<std::uint8_t>(value | 0x80));
  out.put(static_cast<std::uint8_t>(value));
}

std::uint32_t get_varint(ByteReader& in) {
  std::uint32_t value = 0;
  for (int shift = 0; shift < 32; shift += 7) {
    const auto byte = in.get<std::uint8_t>();
    value |= (byte & 0x7fU) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

std::uint32_t zigzag(std::uint32_t difference) { return difference << 1 ^ (0U - (difference >> 31)); }
std::uint32_t unzigzag(std::uint32_t code) { return code >> 1 ^ (0U - (code & 1)); }

void put_field(ByteWriter& out, ByteView field) {
  out.put(static_cast<std::uint8_t>(field.size()));
  out.put_bytes(field);
}

Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }
Bytes get_field(ByteReader& in) { return copy_of(in.get_bytes(in.get<std::uint8_t>())); }

std::optional<Message> decode_message(ByteReader& in, std::uint32_t second) {
  Message message;
  if (const auto part = in.get<char>(); part != 0) {
    const std::uint32_t epoch = second + unzigzag(get_varint(in));
    message.grid = SharedGrid{epoch, part, get_field(in)};
  }
  message.report = get_field(in);
  if (!in.ok() || in.remaining() > kMaxFieldBytes) return std::nullopt;
  message.votes = copy_of(in.get_bytes(in.remaining()));
  return message;
}

void put_terms(ByteWriter& out, const Terms& terms) {
  const int flags = (terms.wanted ? kWantedBit : 0) | (terms.hearing ? kHearingBit : 0);
  out.put(static_cast<std::uint8_t>(flags | std::min(terms.rank, kMaxRank)));
  for (const int value : {terms.demand / kRateStepBytes, terms.grant / kRateStepBytes, terms.ranging}) {
    out.put(saturate<std::uint8_t>(value));
  }
}

Terms get_terms(ByteReader& in) {
  const auto flags = in.get<std::uint8_t>();
  return {.wanted = (flags & kWantedBit) != 0,
          .hearing = (flags & kHearingBit) != 0,
          .rank = flags & kMaxRank,
          .demand = in.get<std::uint8_t>() * kRateStepBytes,
          .grant = in.get<std::uint8_t>() * kRateStepBytes,
          .ranging = in.get<std::uint8_t>()};
}

Nonce make_nonce(DeviceId to, const Envelope& envelope) {
  const std::array<std::uint32_t, 6> words = {kProtocolVersion,
                                              envelope.from,
                                              to,
                                              static_cast<std::uint32_t>(envelope.session),
                                              static_cast<std::uint32_t>(envelope.session >> 32),
                                              envelope.counter};
  return std::bit_cast<Nonce>(words);
}

// Lets libsodium choose its vector code.
void start_sodium() {
  static const bool started = sodium_init() >= 0;
  if (!started) throw std::runtime_error("libsodium could not start");
}

}  // namespace

Bytes encode_message(const Message& message, std::uint32_t second) {
  const std::size_t grid_bytes = message.grid ? message.grid->payload.size() : 0;
  if (std::max({grid_bytes, message.report.size(), message.votes.size()}) > kMaxFieldBytes) {
    throw std::length_error("a field of a peer message is longer than 255 bytes");
  }
  Bytes body;
  ByteWriter out(body);
  out.put(message.grid ? message.grid->part : '\0');
  if (message.grid) {
    put_varint(out, zigzag(static_cast<std::uint32_t>(message.grid->epoch) - second));
    put_field(out, message.grid->payload);
  }
  put_field(out, message.report);
  out.put_bytes(message.votes);
  return body;
}

Bytes seal(const NetworkKey& key, DeviceId to, const Envelope& envelope, ByteView body) {
  start_sodium();
  Bytes datagram;
  datagram.reserve(wire_bytes(envelope.from, body.size()));
  ByteWriter out(datagram);
  put_varint(out, envelope.from);
  put_low_bytes(out, envelope.session, kSessionBytes);
  put_low_bytes(out, envelope.counter, kCounterBytes);
  const std::size_t clear_bytes = datagram.size();
  out.put(envelope.second);
  put_low_bytes(out, envelope.echo, kEchoBytes);
  put_terms(out, envelope.terms);
  out.put_bytes(body);

  const std::size_t secret_bytes = datagram.size() - clear_bytes;
  datagram.resize(datagram.size() + kTagBytes);
  std::uint8_t* secret = datagram.data() + clear_bytes;
  crypto_aead_xchacha20poly1305_ietf_encrypt(secret, nullptr, secret, secret_bytes, datagram.data(),
                                             clear_bytes, nullptr, make_nonce(to, envelope).data(),
                                             key.data());
  return datagram;
}

std::optional<Opened> unseal(const NetworkKey& key, DeviceId to, ByteView datagram) {
  start_sodium();
  if (datagram.size() > hal::kMaxDatagramBytes) return std::nullopt;
  Opened opened;
  Envelope& envelope = opened.envelope;
  ByteReader clear(datagram);
  envelope.from = get_varint(clear);
  envelope.session = get_low_bytes(clear, kSessionBytes);
  envelope.counter = static_cast<std::uint32_t>(get_low_bytes(clear, kCounterBytes));
  if (envelope.from == 0 || envelope.from == to || clear.remaining() < kSealedHeaderBytes + kTagBytes) {
    return std::nullopt;
  }

  const ByteView secret = datagram.last(clear.remaining());
  std::array<std::uint8_t, hal::kMaxDatagramBytes> plain;
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(plain.data(), nullptr, nullptr, secret.data(), secret.size(),
                                                 datagram.data(), datagram.size() - secret.size(),
                                                 make_nonce(to, envelope).data(), key.data()) != 0) {
    return std::nullopt;
  }
  ByteReader in(ByteView(plain).first(secret.size() - kTagBytes));
  envelope.second = in.get<std::uint32_t>();
  envelope.echo = static_cast<std::uint32_t>(get_low_bytes(in, kEchoBytes));
  envelope.terms = get_terms(in);
  if (in.remaining() > 0) {
    opened.message = decode_message(in, envelope.second);
    if (!opened.message) return std::nullopt;
  }
  return opened;
}

int wire_bytes(DeviceId from, std::size_t body_bytes) {
  const std::size_t id_bytes = (std::bit_width(from | 1) + 6) / 7;
  return static_cast<int>(hal::kIpUdpHeaderBytes + id_bytes + kSessionBytes + kCounterBytes +
                          kSealedHeaderBytes + body_bytes + kTagBytes);
}

std::optional<Received> open_datagram(const NetworkKey& key, DeviceId to, ByteView datagram) {
  std::optional<Opened> opened = unseal(key, to, datagram);
  if (!opened) return std::nullopt;
  return Received{opened->envelope.from, std::move(opened->message).value_or(Message{})};
}

}  // namespace canopy::link
