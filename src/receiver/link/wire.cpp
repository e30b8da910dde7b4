#include "link/wire.h"

#include <utility>

#include "base/bits.h"
#include "link/sections.h"

namespace canopy::link {
namespace {

constexpr std::size_t kUnicastTermsBytes = 5;
constexpr std::size_t kMulticastTermsBytes = 4;
constexpr std::size_t kMaxFieldBytes = 255;

constexpr unsigned kRankBits = 3;
constexpr unsigned kRangingBits = 5;
constexpr unsigned kRateBits = 8;
constexpr unsigned kPartnersBits = 8;
constexpr unsigned kCitedCountBits = 7;

// What a datagram's stamp is worth.
enum Stamp : std::uint8_t { kAssisted, kFromSignal, kLagging, kAlwaysRight };
constexpr unsigned kStampBits = 2;

// A grid's section starts with the number of its part, and with how far its epoch lies before the datagram's
// second. After kOtherEpoch the epoch itself follows.
constexpr unsigned kPartBits = 4;
constexpr char kLastPart = 'n';
constexpr unsigned kLagBits = 4;
constexpr unsigned kOtherEpoch = 15;

// The shares of ranging that a datagram can state: every step up to 16, and then a fifth more each time.
constexpr std::array<int, 1U << kRangingBits> kRangingShares = {
    0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11,  12,  13,  14,  15,
    16, 19, 23, 27, 32, 39, 47, 56, 64, 78, 96, 112, 128, 160, 208, 256};

void put_rate(BitWriter& out, int bytes_s) {
  out.put(std::clamp(bytes_s, 0, kMaxRateBytes) / kRateStepBytes, kRateBits);
}
int get_rate(BitReader& in) { return static_cast<int>(in.get(kRateBits)) * kRateStepBytes; }

void put_ranging(BitWriter& out, int share) {
  const auto* at_least = std::ranges::lower_bound(kRangingShares, std::min(share, kRangingShares.back()));
  out.put(at_least - kRangingShares.begin(), kRangingBits);
}

ByteView within_limit(ByteView field) {
  if (field.size() > kMaxFieldBytes)
    throw std::length_error("a field of a peer message is longer than 255 bytes");
  return field;
}

void put_field(Bytes& body, SectionType type, ByteView field) {
  if (!field.empty()) put_section(body, type, within_limit(field));
}

// The parsers of a field take no more than this release can send, so a longer one counts as absent.
Bytes get_field(ByteView content) {
  return content.size() <= kMaxFieldBytes ? Bytes(content.begin(), content.end()) : Bytes();
}

void put_grid(Bytes& body, SectionType type, const SharedGrid& grid, std::uint32_t second) {
  if (grid.part < 'a' || grid.part > kLastPart)
    throw std::out_of_range("the part of a grid that is sent must be a letter from a to n");
  const auto epoch = static_cast<std::uint32_t>(grid.epoch);
  const unsigned lag = std::min(second - epoch, kOtherEpoch);
  Bytes content;
  BitWriter head(content);
  head.put(grid.part - 'a', kPartBits);
  head.put(lag, kLagBits);
  if (lag == kOtherEpoch) head.put(epoch, 32);
  ByteWriter(content).put_bytes(within_limit(grid.payload));
  put_section(body, type, content);
}

SharedGrid get_grid(ByteView content, std::uint32_t second) {
  BitReader in(content);
  const auto part = static_cast<char>('a' + in.get(kPartBits));
  const auto lag = static_cast<unsigned>(in.get(kLagBits));
  const auto epoch = lag == kOtherEpoch ? static_cast<std::uint32_t>(in.get(32)) : second - lag;
  return {epoch, std::min(part, kLastPart), get_field(in.rest())};
}

void put_requests(Bytes& body, const Requests& requests) {
  if (requests == Requests{}) return;
  Bytes content;
  BitWriter out(content);
  out.put_flag(requests.searches);
  out.put_flag(requests.predictions);
  out.put(std::min(requests.head_start_blocks, (1U << Requests::kHeadStartBits) - 1),
          Requests::kHeadStartBits);
  if (requests.signal_blocks > 0 || requests.rounds) {
    out.put(std::min(requests.signal_blocks, (1U << Requests::kSignalBits) - 1), Requests::kSignalBits);
    out.put_flag(requests.rounds);
  }
  put_section(body, SectionType::kRequests, content);
}

Requests get_requests(ByteView content) {
  BitReader in(content);
  return {in.get_flag(), in.get_flag(), static_cast<unsigned>(in.get(Requests::kHeadStartBits)),
          content.size() > 1 ? static_cast<unsigned>(in.get(Requests::kSignalBits)) : 0,
          content.size() > 1 && in.get_flag()};
}

// False if the section does not by itself make a message that this release knows.
bool take_section(Message& message, const Section& section, std::uint32_t second) {
  switch (section.type) {
    case SectionType::kGrid:
      message.grid = get_grid(section.content, second);
      return true;
    case SectionType::kReport:
      message.report = get_field(section.content);
      return true;
    case SectionType::kTimeVote:
      message.time_vote = get_field(section.content);
      return true;
    case SectionType::kRequests:
      message.requests = get_requests(section.content);
      return true;
    case SectionType::kShortlist:
      message.shortlist = get_field(section.content);
      return true;
    case SectionType::kProvisionalGrid:
      message.provisional_grid = get_grid(section.content, second);
      return true;
    case SectionType::kGridWithheld:
      message.withholds_grid = true;
      return true;
    case SectionType::kRangings:
      if (!section.content.empty()) message.rangings = section.content.front();
      return false;
    case SectionType::kRideReach:
      if (!section.content.empty()) message.ride_reach_m = section.content.front();
      return false;
    case SectionType::kDatum:
      if (section.content.size() <= kMaxFieldBytes) message.datum = get_field(section.content);
      return false;
    case SectionType::kCalm:
      if (!section.content.empty()) message.calm = section.content.front();
      return false;
    default:
      return false;
  }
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
  using enum SectionType;
  Bytes body;
  if (message.grid) put_grid(body, kGrid, *message.grid, second);
  put_field(body, kReport, message.report);
  put_field(body, kTimeVote, message.time_vote);
  put_requests(body, message.requests);
  put_field(body, kShortlist, message.shortlist);
  if (message.provisional_grid) put_grid(body, kProvisionalGrid, *message.provisional_grid, second);
  if (message.withholds_grid) put_section(body, kGridWithheld, {});
  // A message with nothing in it still shows that its sender has no grid, which a greeting does not.
  if (body.empty()) put_section(body, kReport, {});
  if (message.rangings) put_section(body, kRangings, {&*message.rangings, 1});
  if (message.grid && message.ride_reach_m) put_section(body, kRideReach, {&*message.ride_reach_m, 1});
  if (!message.report.empty() && message.datum) put_section(body, kDatum, within_limit(*message.datum));
  if (!message.report.empty() && message.calm) put_section(body, kCalm, {&*message.calm, 1});
  return body;
}

std::vector<Bytes> encode_variants(Message message, std::uint32_t second) {
  std::vector<Bytes> bodies = {encode_message(message, second)};
  if (message.grid || !message.report.empty()) {
    message.shortlist.clear();
    message.provisional_grid.reset();
    if (!message.grid) message.time_vote.clear();
    bodies.push_back(encode_message(message, second));
  }
  if (message.grid) {
    message.report.clear();
    bodies.push_back(encode_message(message, second));
  }
  return bodies;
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

std::optional<Opened> decode(const Header& preamble, ByteView secret) {
  Opened opened{preamble, std::nullopt};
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
  Message message;
  bool has_message = false;
  ByteReader sections(in.rest());
  while (sections.remaining() > 0) {
    const Section section = get_section(sections);
    has_message |= take_section(message, section, header.second);
    if (section.type == SectionType::kGuestRequest) opened.guest_request = decode_request(section.content);
    opened.is_thronged |= section.type == SectionType::kThronged;
    if (section.type == SectionType::kGuestPass) opened.guest_pass = decode_pass(section.content);
  }
  if (!sections.ok()) return std::nullopt;
  if (has_message) opened.message = std::move(message);
  return opened;
}

std::size_t terms_bytes(Cast cast) {
  return cast == Cast::kUnicast ? kUnicastTermsBytes : kMulticastTermsBytes;
}

}  // namespace canopy::link
