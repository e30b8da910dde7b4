// What two relays say to each other. Each note is one parcel, and its first byte is its type. A *lot* is an
// item's label and a mask of 64 bits, with bit n for piece n and bit 63 for the head.
//
// - 0, a query, and 1, its answer: a ticket (4 bytes), and the lots that the sender has. A query is answered
//   only with what its sender lacks, and never at greater length.
// - 2, a request: a ticket and a lot. It is served only with the ticket that its sender was given, or one
//   shortly after, and each serves once. So a replay draws nothing.
// - 3, a refusal: the request's ticket, and the mask of what will not come.
// - 4, a head, with the content if that is short. A new all-clear is pushed to a few peers unasked.
// - 5, a piece: the sender's lot, the piece's number (1 byte) and the piece. It is checked against the head,
//   and can be passed on at once.
#pragma once

#include <variant>

#include "bulletin/item.h"

namespace canopy::bulletin {

// A set of an item's parts. Bit n is piece n.
using Parts = std::uint64_t;
inline constexpr Parts kHeadPart = Parts{1} << 63;
inline constexpr Parts kAllParts = ~Parts{0};  // of an item that is whole
static_assert(kMostPieces < 63);
constexpr Parts first_pieces(std::size_t count) { return (Parts{1} << count) - 1; }

struct Lot {
  Label label;
  Parts parts = 0;
  friend bool operator==(const Lot&, const Lot&) = default;
};
inline constexpr std::size_t kMostLots = 10;

// What the sender has.
struct Stock {
  bool is_query = false;     // it asks for the lots that it lacks
  std::uint32_t ticket = 0;  // that the next request to its sender must have
  std::vector<Lot> lots{};
  // It is padded to hold this many lots. An answer is never longer than its query.
  std::size_t places = 0;
};

// Each request has the ticket after the last one's. So many may be lost in a row before a new one is needed.
inline constexpr std::uint32_t kTicketsAhead = 64;

struct Request {
  std::uint32_t ticket = 0;
  Lot lot;
};

// The parts of a request that will not come.
struct Refusal {
  std::uint32_t ticket = 0;
  Parts parts = 0;
};

// An item's head, and all its content if that is short.
struct Opening {
  Head head;
  Bytes content{};
};

struct Piece {
  Lot held;  // by the sender, of this item
  std::uint8_t index = 0;
  Bytes bytes{};
};
inline constexpr std::size_t kPieceNoteBytes = 23 + kPieceBytes;

using Note = std::variant<Stock, Request, Refusal, Opening, Piece>;

Bytes write_note(const Note& note);
// Nothing for a note that is damaged, or of a later release.
std::optional<Note> read_note(ByteView body);

}  // namespace canopy::bulletin
