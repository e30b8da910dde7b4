#include "bulletin/assembly.h"

namespace canopy::bulletin {
namespace {

// Two editions of each item of a bulletin, and an all-clear. A peer may send the head of a newer edition and
// withhold its pieces, so that head must not end the work on an older one.
constexpr std::size_t kMostPartials = 5;

}  // namespace

void Assembly::set_epoch(Epoch epoch) {
  epoch_ = epoch;
  std::erase_if(partials_, [&](const Partial& partial) { return !is_wanted(partial.item.label); });
}

std::vector<Lot> Assembly::stock() const {
  std::vector<Lot> lots;
  for (const std::shared_ptr<const Item>& item : shelf_.items()) {
    if (item->label.holds_in(epoch_)) lots.push_back({item->head.label(), kAllParts});
  }
  for (const Partial& partial : partials_) {
    if (is_wanted(partial.item.label)) lots.push_back({partial.item.label, kHeadPart | partial.pieces});
  }
  lots.resize(std::min(lots.size(), kMostLots));
  return lots;
}

const Assembly::Partial* Assembly::find_partial(const Label& label) const {
  const auto found = std::ranges::find(partials_, label, [](const Partial& p) { return p.item.label; });
  return found == partials_.end() ? nullptr : &*found;
}

const Item* Assembly::find(const Label& label) const {
  for (const std::shared_ptr<const Item>& item : shelf_.items()) {
    if (item->head.label() == label) return item.get();
  }
  const Partial* const partial = find_partial(label);
  return partial == nullptr ? nullptr : &partial->item;
}

Parts Assembly::parts_of(const Label& label) const {
  const std::vector<Lot> lots = stock();
  const auto lot = std::ranges::find(lots, label, &Lot::label);
  return lot == lots.end() ? 0 : lot->parts;
}

Parts Assembly::wanted(const Label& label) const {
  if (!is_wanted(label)) return 0;
  const Partial* const partial = find_partial(label);
  return partial == nullptr ? kHeadPart : first_pieces(partial->item.head.pieces()) & ~partial->pieces;
}

bool Assembly::fill(Partial& partial, std::size_t index, ByteView piece) {
  if (!partial.item.head.matches(index, piece)) return false;
  std::ranges::copy(piece, std::span(partial.item.content).subspan(index * kPieceBytes).begin());
  partial.pieces |= Parts{1} << index;
  return true;
}

// The venues seldom change, so most editions of them cost only a head. A venue that grows or shrinks shifts
// all later ones, so a piece is also sought near where the last one was found.
void Assembly::reuse(Partial& partial, ByteView earlier) {
  constexpr std::ptrdiff_t kMostShift = 400;
  const Item& item = partial.item;
  int tries_left = item.label.kind == Kind::kVenues ? 6000 : 0;  // each is a hash of about 1 µs
  std::ptrdiff_t shift = 0;
  for (std::size_t index = 0; index < item.head.pieces(); ++index) {
    const auto is_at = [&](std::ptrdiff_t tried) {
      const std::ptrdiff_t start = static_cast<std::ptrdiff_t>(index * kPieceBytes) + tried;
      const std::ptrdiff_t bytes = std::ssize(item.piece(index));
      const bool is_so = start >= 0 && start + bytes <= std::ssize(earlier) &&
                         fill(partial, index, earlier.subspan(start, bytes));
      if (is_so) shift = tried;
      return is_so;
    };
    if (is_at(shift) || is_at(std::ssize(earlier) - std::ssize(item.content))) continue;
    for (std::ptrdiff_t step = 1; step <= kMostShift && tries_left > 0; ++step, tries_left -= 2) {
      if (is_at(shift + step) || is_at(shift - step)) break;
    }
  }
}

// An item that the shelf cannot read stays here whole, so that it is not fetched again.
Assembly::Result Assembly::finish(const Partial& partial) {
  if (partial.pieces != first_pieces(partial.item.head.pieces())) return Result::kAdded;
  return shelf_.offer(partial.item) == Shelf::Verdict::kTaken ? Result::kCompleted : Result::kAdded;
}

Assembly::Result Assembly::add(const Opening& opening) {
  const Head& head = opening.head;
  if (wanted(head.label()) != kHeadPart) return Result::kUseless;
  Partial partial{{head.label(), head, Bytes(head.content_bytes())}};
  if (!opening.content.empty() && !fill(partial, 0, opening.content)) return Result::kFalse;
  // A peer with an old list passes on an ended key's item in good faith.
  if (const Shelf::Verdict verdict = shelf_.vouch_for(head); verdict != Shelf::Verdict::kTaken)
    return verdict == Shelf::Verdict::kEnded ? Result::kEnded : Result::kFalse;
  for (const std::shared_ptr<const Item>& held : shelf_.items()) {
    if (held->label.kind == head.label().kind) reuse(partial, held->content);
  }
  set_epoch(epoch_);
  // The one with the fewest pieces gives way, since a peer can replay any number of heads.
  if (partials_.size() >= kMostPartials)
    partials_.erase(
        std::ranges::min_element(partials_, {}, [](const Partial& p) { return std::popcount(p.pieces); }));
  return finish(partials_.emplace_back(std::move(partial)));
}

Assembly::Result Assembly::add(const Piece& piece) {
  if (piece.index >= kMostPieces) return Result::kFalse;
  if ((wanted(piece.held.label) >> piece.index & 1) == 0) return Result::kUseless;
  Partial& partial = partials_[find_partial(piece.held.label) - partials_.data()];
  return fill(partial, piece.index, piece.bytes) ? finish(partial) : Result::kFalse;
}

}  // namespace canopy::bulletin
