#include "bulletin/server.h"

namespace canopy::bulletin {
namespace {

constexpr auto kService = link::ParcelPort::Account::kService;
constexpr std::size_t kShortContentBytes = 256;
// Past this many, all are forgotten, and each gets a new ticket with its next query.
constexpr std::size_t kMostClients = 2048;
// One member may have a whole bulletin at once, and then no more than a thin link would bring it. A member
// that asks without end so leaves room for the rest.
constexpr double kPartsAtOnce = 2 * (kMostPieces + 1);
constexpr double kPartsPerSecond = 0.25;
constexpr LocalNs kLeastAnswerGapNs = 400 * kNsPerMs;
constexpr LocalNs kWaitingNs = 5 * kNsPerSecond;
// A member that goes on saying so cannot keep the places of this device's peers set aside for longer.
constexpr LocalNs kLongestWaitNs = 60 * kNsPerSecond;

// Whether a device with these lots has no use for `own`.
bool supersedes(std::span<const Lot> theirs, const Lot& own, const Shelf& shelf) {
  return std::ranges::any_of(theirs, [&](const Lot& lot) {
    if (lot.label == own.label) return (own.parts & ~lot.parts) == 0;
    return lot.label.competes_with(own.label) && lot.label.issued >= own.label.issued &&
           lot.parts == kAllParts && !shelf.outranks(own.label, lot.label);
  });
}

}  // namespace

Opening opening_of(const Item& item, Parts held) {
  return {item.head, item.content.size() <= kShortContentBytes && (held & 1) != 0 ? item.content : Bytes()};
}

Server::Client& Server::client(DeviceId id) {
  if (const auto known = clients_.find(id); known != clients_.end()) return known->second;
  if (clients_.size() >= kMostClients) clients_.clear();
  return clients_[id] = {static_cast<std::uint32_t>(random_()), link::TokenBucket(kPartsAtOnce)};
}

void Server::answer(DeviceId from, const Stock& query, LocalNs now) {
  Stock answer{.lots = assembly_.stock()};
  std::erase_if(answer.lots, [&](const Lot& own) { return supersedes(query.lots, own, assembly_.shelf()); });
  Client& asker = client(from);
  const auto is_whole_orbits = [](const Lot& lot) {
    return lot.label.kind == Kind::kOrbits && lot.parts == kAllParts;
  };
  const bool lacks = std::ranges::none_of(query.lots, is_whole_orbits);
  asker.lacked_at = lacks ? now : link::kLongAgo;
  if (lacks && !answer.lots.empty()) asker.offered_at = asker.offered_at.value_or(now);
  // The asker may have no use for some of them, as when its list lacks their signer, so each gets its turn.
  std::ranges::shuffle(answer.lots, random_);
  answer.lots.resize(std::min(answer.lots.size(), query.places));
  answer.ticket = asker.ticket;
  if (!answer.lots.empty() && now - asker.answered_at >= kLeastAnswerGapNs &&
      port_.send(kService, from, write_note(answer)))
    asker.answered_at = now;
}

void Server::serve(DeviceId from, const Request& request, LocalNs now) {
  const auto known = clients_.find(from);
  if (known == clients_.end() || request.ticket - known->second.ticket >= kTicketsAhead) return;
  Client& asker = known->second;
  asker.ticket = request.ticket + 1;
  if (asker.lacked_at != link::kLongAgo && request.lot.label.kind == Kind::kOrbits) asker.lacked_at = now;
  asker.parts.refill(now, kPartsPerSecond, kPartsAtOnce);
  const Lot held{request.lot.label, assembly_.parts_of(request.lot.label)};
  const Item* const item = assembly_.find(held.label);
  Parts left = request.lot.parts;
  const auto give = [&](Parts part, const auto& make_note) {
    if ((left & held.parts & part) == 0 || asker.parts.available() == 0 ||
        !port_.send(kService, from, write_note(make_note())))
      return;
    asker.parts.take();
    left &= ~part;
  };
  give(kHeadPart, [&] { return opening_of(*item, held.parts); });
  for (std::uint8_t index = 0; item != nullptr && index < item->head.pieces(); ++index) {
    const ByteView piece = item->piece(index);
    give(Parts{1} << index, [&] { return Piece{held, index, {piece.begin(), piece.end()}}; });
  }
  if (left != 0) port_.send(kService, from, write_note(Refusal{request.ticket, left}));
}

int Server::waiting(LocalNs now) const {
  return static_cast<int>(std::ranges::count_if(clients_, [&](const auto& entry) {
    const Client& asker = entry.second;
    return now - asker.lacked_at < kWaitingNs && now - asker.offered_at.value_or(now) < kLongestWaitNs &&
           port_.is_neighbour(entry.first);
  }));
}

}  // namespace canopy::bulletin
