#include "link/wire.h"

#include <utility>

#include "hal/network.h"

namespace canopy::link {
namespace {

constexpr std::size_t kClearBytesAfterSender = 4 + 3 + 4;
constexpr std::size_t kMaxFieldBytes = 255;
// In place of a grid's part letter.
constexpr char kNoGrid = 0;
constexpr char kWithheld = 1;
constexpr std::uint8_t kWantedBit = 0x80;
constexpr std::uint8_t kHearingBit = 0x40;

std::size_t secret_header_bytes(Cast cast) { return cast == Cast::kUnicast ? 3 + 4 : 2; }
std::size_t proof_bytes(Cast cast) { return cast == Cast::kUnicast ? kTagBytes : kSignatureBytes; }

// 23 bits of a number, and a flag above them.
void put_flagged(ByteWriter& out, std::uint32_t value, bool flag) {
  out.put(static_cast<std::uint16_t>(value));
  out.put(static_cast<std::uint8_t>((value >> 16 & 0x7f) | (flag ? 0x80 : 0)));
}

std::pair<std::uint32_t, bool> get_flagged(ByteReader& in) {
  const std::uint32_t low = in.get<std::uint16_t>();
  const std::uint32_t high = in.get<std::uint8_t>();
  return {low | (high & 0x7f) << 16, high >= 0x80};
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
  if (const auto part = in.get<char>(); part == kWithheld) {
    message.withholds_grid = true;
  } else if (part != kNoGrid) {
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

}  // namespace

Bytes encode_message(const Message& message, std::uint32_t second) {
  const std::size_t grid_bytes = message.grid ? message.grid->payload.size() : 0;
  if (std::max({grid_bytes, message.report.size(), message.votes.size()}) > kMaxFieldBytes) {
    throw std::length_error("a field of a peer message is longer than 255 bytes");
  }
  Bytes body;
  ByteWriter out(body);
  out.put(message.grid ? message.grid->part : message.withholds_grid ? kWithheld : kNoGrid);
  if (message.grid) {
    put_varint(out, zigzag(static_cast<std::uint32_t>(message.grid->epoch) - second));
    put_field(out, message.grid->payload);
  }
  put_field(out, message.report);
  out.put_bytes(message.votes);
  return body;
}

std::vector<Bytes> encode_variants(Message message, std::uint32_t second) {
  std::vector<Bytes> bodies = {encode_message(message, second)};
  if (message.grid || !message.report.empty()) {
    message.votes.clear();
    bodies.push_back(encode_message(message, second));
  }
  if (message.grid) {
    message.report.clear();
    bodies.push_back(encode_message(message, second));
  }
  return bodies;
}

void put_clear_part(ByteWriter& out, const Header& header) {
  put_varint(out, header.from);
  out.put(header.session);
  put_flagged(out, header.counter, header.cast == Cast::kMulticast);
  out.put(header.second);
}

void put_secret_part(ByteWriter& out, const Header& header, ByteView body) {
  if (header.cast == Cast::kUnicast) {
    put_flagged(out, header.echo, header.terms.multicasting);
    put_terms(out, header.terms);
  } else {
    out.put(static_cast<std::uint8_t>(std::clamp(header.terms.demand, 0, kMaxRateBytes) / kRateStepBytes));
    out.put(saturate<std::uint8_t>(header.terms.ranging));
  }
  out.put_bytes(body);
}

bool Sealed::has_message() const { return secret.size() > secret_header_bytes(header.cast); }

std::optional<Sealed> split(ByteView datagram) {
  ByteReader in(datagram);
  Header header;
  header.from = get_varint(in);
  header.session = in.get<std::uint32_t>();
  const auto [counter, multicast] = get_flagged(in);
  header.counter = counter;
  header.cast = multicast ? Cast::kMulticast : Cast::kUnicast;
  header.second = in.get<std::uint32_t>();
  const std::size_t proof = proof_bytes(header.cast);
  if (header.from == 0 || datagram.size() > hal::kMaxDatagramBytes ||
      in.remaining() < secret_header_bytes(header.cast) + proof) {
    return std::nullopt;
  }
  const ByteView clear = datagram.first(datagram.size() - in.remaining());
  return Sealed{header, clear, in.get_bytes(in.remaining() - proof), datagram.last(proof)};
}

std::optional<Opened> decode(const Header& clear, ByteView secret) {
  Opened opened{clear, std::nullopt};
  Header& header = opened.header;
  ByteReader in(secret);
  if (header.cast == Cast::kUnicast) {
    const auto [echo, multicasting] = get_flagged(in);
    header.echo = echo;
    header.terms = get_terms(in);
    header.terms.multicasting = multicasting;
  } else {
    header.terms.demand = in.get<std::uint8_t>() * kRateStepBytes;
    header.terms.ranging = in.get<std::uint8_t>();
  }
  if (in.remaining() > 0) {
    opened.message = decode_message(in, header.second);
    if (!opened.message) return std::nullopt;
  }
  return opened;
}

int datagram_bytes(Cast cast, DeviceId from, std::size_t body_bytes) {
  const std::size_t id_bytes = (std::bit_width(from | 1) + 6) / 7;
  return static_cast<int>(id_bytes + kClearBytesAfterSender + secret_header_bytes(cast) + body_bytes +
                          proof_bytes(cast));
}

}  // namespace canopy::link
