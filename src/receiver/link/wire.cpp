#include "link/wire.h"

#include <utility>

#include "base/bits.h"
#include "hal/network.h"

namespace canopy::link {
namespace {

constexpr std::size_t kClearBytesAfterSender = 4 + 3 + 4;
constexpr std::size_t kUnicastTermsBytes = 5;
constexpr std::size_t kMulticastTermsBytes = 4;
constexpr std::size_t kMaxFieldBytes = 255;

constexpr unsigned kCounterBits = 23;
constexpr unsigned kRankBits = 3;
constexpr unsigned kRangingBits = 5;
constexpr unsigned kRateBits = 8;
constexpr unsigned kPartnersBits = 8;
constexpr unsigned kCitedCountBits = 7;

// What a datagram's stamp is worth.
enum Stamp : std::uint8_t { kAssisted, kFromSignal, kLagging, kAlwaysRight };
constexpr unsigned kStampBits = 2;

// A message's first byte starts with one of these, or with the number of its grid's part after them.
constexpr unsigned kPartBits = 4;
constexpr unsigned kNoGrid = 0;
constexpr unsigned kWithheld = 1;
constexpr unsigned kFirstPart = 2;
// It goes on with how far the grid's epoch lies before the datagram's second, or with kOtherEpoch.
constexpr unsigned kLagBits = 3;
constexpr unsigned kOtherEpoch = 7;

// The shares of ranging that a datagram can state: every step up to 16, and then a fifth more each time.
constexpr std::array<int, 1U << kRangingBits> kRangingShares = {
    0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11,  12,  13,  14,  15,
    16, 19, 23, 27, 32, 39, 47, 56, 64, 78, 96, 112, 128, 160, 208, 256};

std::size_t terms_bytes(Cast cast) {
  return cast == Cast::kUnicast ? kUnicastTermsBytes : kMulticastTermsBytes;
}
std::size_t proof_bytes(Cast cast) { return cast == Cast::kUnicast ? kTagBytes : kSignatureBytes; }

void put_varint(BitWriter& out, std::uint32_t value) {
  for (; value >= 0x80; value >>= 7U) out.put(value | 0x80U, 8);
  out.put(value, 8);
}

std::uint32_t get_varint(BitReader& in) {
  std::uint32_t value = 0;
  for (unsigned shift = 0; shift < 32; shift += 7) {
    value |= static_cast<std::uint32_t>(in.get(7)) << shift;
    if (!in.get_flag()) break;
  }
  return value;
}

void put_rate(BitWriter& out, int bytes_s) {
  out.put(std::clamp(bytes_s, 0, kMaxRateBytes) / kRateStepBytes, kRateBits);
}
int get_rate(BitReader& in) { return static_cast<int>(in.get(kRateBits)) * kRateStepBytes; }

void put_ranging(BitWriter& out, int share) {
  const auto* at_least = std::ranges::lower_bound(kRangingShares, std::min(share, kRangingShares.back()));
  out.put(at_least - kRangingShares.begin(), kRangingBits);
}

void put_field(ByteWriter& out, ByteView field) {
  out.put(static_cast<std::uint8_t>(field.size()));
  out.put_bytes(field);
}

Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }
Bytes get_field(ByteReader& in) { return copy_of(in.get_bytes(in.get<std::uint8_t>())); }

std::optional<Message> decode_message(ByteView body, std::uint32_t second) {
  BitReader head(body);
  const auto part = static_cast<unsigned>(head.get(kPartBits));
  const auto lag = static_cast<unsigned>(head.get(kLagBits));
  const bool has_votes = head.get_flag();
  ByteReader in(head.rest());
  Message message;
  message.withholds_grid = part == kWithheld;
  if (part >= kFirstPart) {
    const std::uint32_t epoch = lag == kOtherEpoch ? in.get<std::uint32_t>() : second - lag;
    message.grid = SharedGrid{epoch, static_cast<char>('a' + part - kFirstPart), get_field(in)};
  }
  if (has_votes) message.votes = get_field(in);
  if (!in.ok() || in.remaining() > kMaxFieldBytes) return std::nullopt;
  message.report = copy_of(in.get_bytes(in.remaining()));
  return message;
}

void put_unicast_terms(BitWriter& out, const Header& header) {
  const Terms& terms = header.terms;
  for (const bool flag : {terms.wanted, terms.hearing, terms.multicasting, terms.rotates,
                          header.challenge.has_value(), header.echo.has_value()}) {
    out.put_flag(flag);
  }
  out.put(std::clamp(terms.rank, 0, kMaxRank) / kRankStep, kRankBits);
  put_rate(out, terms.grant);
  if (header.challenge) out.put(*header.challenge, 8 * kChallengeBytes);
  if (header.echo) out.put(*header.echo, 8 * kChallengeBytes);
}

void get_unicast_terms(BitReader& in, Header& header) {
  Terms& terms = header.terms;
  for (bool* flag : {&terms.wanted, &terms.hearing, &terms.multicasting, &terms.rotates})
    *flag = in.get_flag();
  const bool has_challenge = in.get_flag();
  const bool has_echo = in.get_flag();
  terms.rank = static_cast<int>(in.get(kRankBits)) * kRankStep;
  terms.grant = get_rate(in);
  if (has_challenge) header.challenge = in.get(8 * kChallengeBytes);
  if (has_echo) header.echo = in.get(8 * kChallengeBytes);
}

void put_multicast_terms(BitWriter& out, const Header& header) {
  const bool has_citations = header.asks_citation || !header.cited.empty();
  out.put(saturate<std::uint8_t>(header.terms.partners), kPartnersBits);
  out.put_flag(has_citations);
  if (!has_citations) return;
  out.put_flag(header.asks_citation);
  out.put(header.cited.size(), kCitedCountBits);
  for (const std::uint32_t digest : header.cited) out.put(digest, 8 * kDigestBytes);
}

void get_multicast_terms(BitReader& in, Header& header) {
  header.terms.partners = static_cast<int>(in.get(kPartnersBits));
  if (!in.get_flag()) return;
  header.asks_citation = in.get_flag();
  const std::uint64_t count = in.get(kCitedCountBits);
  if (count > kMostCited) return in.fail();
  header.cited.resize(count);
  for (std::uint32_t& digest : header.cited) digest = static_cast<std::uint32_t>(in.get(8 * kDigestBytes));
}

}  // namespace

Bytes encode_message(const Message& message, std::uint32_t second) {
  const std::size_t grid_bytes = message.grid ? message.grid->payload.size() : 0;
  if (std::max({grid_bytes, message.report.size(), message.votes.size()}) > kMaxFieldBytes) {
    throw std::length_error("a field of a peer message is longer than 255 bytes");
  }
  const unsigned without_grid = message.withholds_grid ? kWithheld : kNoGrid;
  const unsigned part = message.grid ? kFirstPart + message.grid->part - 'a' : without_grid;
  if (message.grid && (part < kFirstPart || part >= 1U << kPartBits)) {
    throw std::out_of_range("the part of a grid that is sent must be a letter from a to n");
  }
  const std::uint32_t epoch = message.grid ? static_cast<std::uint32_t>(message.grid->epoch) : second;
  const unsigned lag = std::min(second - epoch, kOtherEpoch);
  Bytes body;
  BitWriter head(body);
  head.put(part, kPartBits);
  head.put(lag, kLagBits);
  head.put_flag(!message.votes.empty());
  ByteWriter out(body);
  if (lag == kOtherEpoch) out.put(epoch);
  if (message.grid) put_field(out, message.grid->payload);
  if (!message.votes.empty()) put_field(out, message.votes);
  out.put_bytes(message.report);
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

void put_clear_part(Bytes& datagram, const Header& header) {
  BitWriter out(datagram);
  put_varint(out, header.from);
  out.put(header.session, 32);
  out.put(header.counter, kCounterBits);
  out.put_flag(header.cast == Cast::kMulticast);
  out.put(header.second, 32);
}

void put_secret_part(Bytes& datagram, const Header& header, ByteView body) {
  BitWriter out(datagram);
  out.put_flag(header.terms.has_signal);
  out.put_flag(header.terms.warns);
  put_rate(out, header.terms.demand);
  put_ranging(out, header.terms.ranging);
  out.put(saturate<std::uint8_t>(std::floor(header.fraction / kFractionStepS)), kFractionBits);
  const Stamp from_signal = header.may_lag ? kLagging : header.were_stamps_right ? kAlwaysRight : kFromSignal;
  out.put(header.is_signal_time ? from_signal : kAssisted, kStampBits);
  if (header.cast == Cast::kUnicast) {
    put_unicast_terms(out, header);
  } else {
    put_multicast_terms(out, header);
  }
  ByteWriter(datagram).put_bytes(body);
}

bool Sealed::is_beacon() const {
  return header.cast == Cast::kMulticast && secret.size() == kMulticastTermsBytes;
}

std::optional<Sealed> split(ByteView datagram) {
  BitReader in(datagram);
  Header header;
  header.from = get_varint(in);
  header.session = static_cast<std::uint32_t>(in.get(32));
  header.counter = static_cast<std::uint32_t>(in.get(kCounterBits));
  header.cast = in.get_flag() ? Cast::kMulticast : Cast::kUnicast;
  header.second = static_cast<std::uint32_t>(in.get(32));
  const ByteView rest = in.rest();
  const std::size_t proof = proof_bytes(header.cast);
  if (header.from == 0 || datagram.size() > hal::kMaxDatagramBytes ||
      rest.size() < terms_bytes(header.cast) + proof) {
    return std::nullopt;
  }
  return Sealed{header, datagram.first(datagram.size() - rest.size()), rest.first(rest.size() - proof),
                rest.last(proof)};
}

std::optional<Opened> decode(const Header& clear, ByteView secret) {
  Opened opened{clear, std::nullopt};
  Header& header = opened.header;
  BitReader in(secret);
  header.terms.has_signal = in.get_flag();
  header.terms.warns = in.get_flag();
  header.terms.demand = get_rate(in);
  header.terms.ranging = kRangingShares[in.get(kRangingBits)];
  header.fraction = static_cast<double>(in.get(kFractionBits)) * kFractionStepS;
  const std::uint64_t stamp = in.get(kStampBits);
  header.is_signal_time = stamp != kAssisted;
  header.may_lag = stamp == kLagging;
  header.were_stamps_right = stamp == kAlwaysRight;
  if (header.cast == Cast::kUnicast) {
    get_unicast_terms(in, header);
  } else {
    get_multicast_terms(in, header);
  }
  if (!in.ok()) return std::nullopt;
  if (in.rest().empty()) return opened;
  opened.message = decode_message(in.rest(), header.second);
  return opened.message ? std::optional(std::move(opened)) : std::nullopt;
}

int datagram_bytes(Cast cast, DeviceId from, std::size_t body_bytes) {
  const std::size_t id_bytes = (std::bit_width(from | 1) + 6) / 7;
  return static_cast<int>(id_bytes + kClearBytesAfterSender + terms_bytes(cast) + body_bytes +
                          proof_bytes(cast));
}

}  // namespace canopy::link
