// Typed pieces with lengths, of which a reader skips those that it does not know. A later release can so add
// to a datagram and still be understood. docs/formats.md gives the rules.
#pragma once

#include "base/bytes.h"

namespace canopy::link {

// A number is never used again for anything else. Those below 15 save a byte.
enum class SectionType : std::uint32_t {
  kGrid = 0,
  kReport = 1,
  kTimeVote = 2,
  kRequests = 3,
  kShortlist = 4,
  kProvisionalGrid = 5,
  kGridWithheld = 6,
  kGuestRequest = 7,
  kGuestPass = 8,
  kRangings = 9,
  kRideReach = 10,
  kDatum = 11,
  kThronged = 12,
  kCalm = 13,
  kTags = 14,
  // In bulk datagrams.
  kNoticeToOne = 16,
  kNoticeToAll = 17,
  kQuestion = 18,
  kParcel = 19,
  kIntroduction = 20,
  kLedgerNote = 21,
  // No release gives this one a meaning, so tests can stand in for a later release with it.
  kNeverAssigned = 100,
};

struct Section {
  SectionType type{};
  ByteView content;
};

void put_section(Bytes& out, SectionType type, ByteView content);
// Fails the reader if the section is cut short.
Section get_section(ByteReader& in);

// Seven bits in each byte, the lowest first. The top bit says that another byte follows.
void put_varint(ByteWriter& out, std::uint32_t value);
std::uint32_t get_varint(ByteReader& in);

}  // namespace canopy::link
