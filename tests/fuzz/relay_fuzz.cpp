// A member may send any notes, and a relay still holds only what was signed, and never goes back. The input
// is a script: each step takes a sound note or raw bytes, changes some of it, and hands it in.
#include <cstdlib>

#include "link/identity/sealer.h"
#include "support/bulletins.h"

namespace canopy::bulletin {
namespace {

const std::vector<Item>& editions() {
  static const std::vector<Item> all = [] {
    std::vector<Item> items;
    for (std::uint32_t k = 0; k < 8; ++k)
      items.push_back(split_items(testing::Operator().venues(100 + k, 1 + 8 * k)).front());
    return items;
  }();
  return all;
}

Bytes next_note(ByteReader& script, std::uint32_t ticket) {
  const auto choice = script.get<std::uint8_t>();
  const Item& item = editions()[choice % editions().size()];
  const Lot lot{item.label, kAllParts};
  const auto index = static_cast<std::uint8_t>(choice / 64);
  switch (choice / 8 % 8) {
    case 0:
      return write_note(Stock{true, 0, {lot}, index});
    case 1:
      return write_note(Request{ticket, lot});
    case 2:
      return write_note(Refusal{index, kAllParts});
    case 3:
      return write_note(opening_of(item, kAllParts));
    case 4: {
      const ByteView raw = script.get_bytes(script.get<std::uint8_t>());
      return {raw.begin(), raw.end()};
    }
    default:
      return write_note(Piece{lot, index, {item.piece(index).begin(), item.piece(index).end()}});
  }
}

void play(ByteReader script) {
  static const link::Keyring keyring = testing::Operator().keyring();
  Shelf shelf(keyring);
  testing::OpenPort port;
  port.peers = {2, 3};
  Relay relay(shelf, port, 1);
  std::uint32_t ticket = 0;
  std::uint32_t newest = 0;
  for (LocalNs now = 0; script.remaining() > 0;) {
    const auto how = script.get<std::uint8_t>();
    Bytes note = next_note(script, ticket);
    if (how % 4 == 0 && !note.empty()) {
      const std::size_t at = script.get<std::uint8_t>() % note.size();
      note[at] = script.get<std::uint8_t>();
    }
    port.arrived.push_back({2U + how / 4 % 4, note});
    now += how / 16 * 200 * kNsPerMs;
    relay.step(now, 100, how % 2 == 0);
    for (const link::Parcel& sent : std::exchange(port.sent, {})) {
      const std::optional<Note> own = read_note(sent.body);
      if (!own || sent.body.size() > link::kMostParcelBytes) std::abort();
      if (const auto* stock = std::get_if<Stock>(&*own)) ticket = stock->ticket;
    }
    for (const std::shared_ptr<const Item>& held : shelf.items()) {
      if (held->label.issued < newest || held->content != editions().at(held->label.issued - 100).content)
        std::abort();
      newest = held->label.issued;
    }
  }
}

}  // namespace
}  // namespace canopy::bulletin

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  canopy::bulletin::read_note({data, size});
  canopy::bulletin::play(canopy::ByteReader({data, size}));
  static canopy::link::Sealer sealer(1, canopy::testing::Operator().keyring());
  if (sealer.open_parcel({data, size}, 0)) std::abort();
  return 0;
}
