#include "bulletin/note.h"

namespace canopy::bulletin {
namespace {

enum Type : std::uint8_t { kQuery, kAnswer, kRequest, kRefusal, kOpening, kPiece };

// No release gives this kind a meaning, so readers pass over the lot.
constexpr Lot kPadding{{static_cast<Kind>(255)}};

void put_lot(ByteWriter& out, const Lot& lot) {
  put_label(out, lot.label);
  out.put(lot.parts);
}

std::optional<Lot> get_lot(ByteReader& in) {
  const std::optional<Label> label = get_label(in);
  const auto parts = in.get<Parts>();
  return label ? std::optional(Lot{*label, parts}) : std::nullopt;
}

Bytes get_rest(ByteReader& in) {
  const ByteView rest = in.get_bytes(in.remaining());
  return {rest.begin(), rest.end()};
}

void put(ByteWriter& out, const Stock& stock) {
  out.put<std::uint8_t>(stock.is_query ? kQuery : kAnswer);
  out.put(stock.ticket);
  for (const Lot& lot : stock.lots) put_lot(out, lot);
  for (std::size_t place = stock.lots.size(); place < stock.places; ++place) put_lot(out, kPadding);
}

void put(ByteWriter& out, const Request& request) {
  out.put<std::uint8_t>(kRequest);
  out.put(request.ticket);
  put_lot(out, request.lot);
}

void put(ByteWriter& out, const Refusal& refusal) {
  out.put<std::uint8_t>(kRefusal);
  out.put(refusal.ticket);
  out.put(refusal.parts);
}

void put(ByteWriter& out, const Opening& opening) {
  out.put<std::uint8_t>(kOpening);
  out.put_bytes(opening.head.bytes());
  out.put_bytes(opening.content);
}

void put(ByteWriter& out, const Piece& piece) {
  out.put<std::uint8_t>(kPiece);
  put_lot(out, piece.held);
  out.put(piece.index);
  out.put_bytes(piece.bytes);
}

Stock get_stock(ByteReader& in, bool is_query) {
  Stock stock{is_query, in.get<std::uint32_t>()};
  for (; in.remaining() > 0; ++stock.places) {
    if (const std::optional<Lot> lot = get_lot(in); lot && stock.lots.size() < kMostLots)
      stock.lots.push_back(*lot);
  }
  return stock;
}

std::optional<Note> get_note(ByteReader& in) {
  switch (const auto type = in.get<std::uint8_t>()) {
    case kQuery:
    case kAnswer:
      return get_stock(in, type == kQuery);
    case kRequest: {
      const auto ticket = in.get<std::uint32_t>();
      if (const std::optional<Lot> lot = get_lot(in)) return Request{ticket, *lot};
      break;
    }
    case kRefusal:
      return Refusal{in.get<std::uint32_t>(), in.get<Parts>()};
    case kOpening:
      if (std::optional<Head> head = Head::read(in)) return Opening{std::move(*head), get_rest(in)};
      break;
    case kPiece:
      if (const std::optional<Lot> lot = get_lot(in))
        return Piece{*lot, in.get<std::uint8_t>(), get_rest(in)};
      break;
    default:
      break;
  }
  return std::nullopt;
}

}  // namespace

Bytes write_note(const Note& note) {
  Bytes body;
  ByteWriter out(body);
  std::visit([&](const auto& typed) { put(out, typed); }, note);
  return body;
}

std::optional<Note> read_note(ByteView body) {
  ByteReader in(body);
  std::optional<Note> note = get_note(in);
  if (!in.ok() || in.remaining() > 0) note.reset();
  return note;
}

}  // namespace canopy::bulletin
