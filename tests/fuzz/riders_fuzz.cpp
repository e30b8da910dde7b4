// Riders send a link any cards, introductions and notes on the ledger. It takes no ledger but the operator's,
// and gives the key to none whom that revokes.
#include <cstdlib>

#include "link/bulk.h"
#include "link/identity/member_list.h"

namespace canopy::link {
namespace {

constexpr NetworkKey kKey = {1};
constexpr std::uint32_t kStartSecond = 1'400'000'000;
constexpr DeviceId kRiders = 6;
constexpr DeviceId kRevoked = 3;

// The first is the senders', the second the link's, and the last takes several pieces.
const std::array<HeldLedger, 4>& ledgers() {
  static const auto all = [] {
    std::array<HeldLedger, 4> made;
    LedgerDraft draft;
    draft.delegate({99, {1, kRiders}, {}, 30, day_of(kStartSecond), {day_signer(kKey).public_key()}});
    std::vector<DeviceId> ids;
    for (std::size_t k = 0; k < made.size(); ++k) {
      draft.revoke(ids);
      made[k] = draft.sign({&kKey, 1});
      while (ids.size() <= 200 * k * k) ids.push_back(ids.empty() ? kRevoked : ids.back() + 10);
    }
    return made;
  }();
  return all;
}

Keyring keyring_of(DeviceId id, const HeldLedger& held) {
  static const PublicKey issuer = issuer_of(kKey).public_key();
  static const MemberList list(sign_member_list({1, {{.issuer = issuer}}, {}, {}}, {&kKey, 1}));
  const DeviceKey key{id, issuer, device_secret(kKey, id)};
  const Card card =
      sign_card(day_signer(kKey), id, day_of(kStartSecond), identity_of(key.secret, 0).public_key());
  return with_ledger(list.keyring({&key, 1}, Enrolment{card, {{0, group_key(kKey, 0)}}}), id, held);
}

// Each knows the card of rider 1, whose link is driven.
Sealer& sealer_of(DeviceId id) {
  static std::map<DeviceId, Sealer> sealers;
  if (!sealers.contains(id)) {
    sealers.try_emplace(id, id, keyring_of(id, ledgers()[0]))
        .first->second.open_introduction(Sealer(1, keyring_of(1, ledgers()[0])).seal_introduction(false, 0));
  }
  return sealers.at(id);
}

struct Port : hal::Network {
  bool discovers = false;
  Bytes arriving;
  Bytes current;

  void send(DeviceId to, ByteView datagram) override {
    const std::vector<Section> sections = bulk_sections(datagram);
    if (to == kRevoked && !sections.empty() && sections[0].type == SectionType::kLedgerNote) std::abort();
  }
  hal::LinkOffer offer() override { return {.multicast = discovers, .needs_discovery = discovers}; }
  void flush() override {}
  ByteView receive() override {
    current = std::exchange(arriving, {});
    return current;
  }
};

Bytes piece_of(ByteReader& in) {
  const HeldLedger& held = ledgers()[in.get<std::uint8_t>() % ledgers().size()];
  const ByteView entries = held.ledger->entries();
  const std::size_t offset = in.get<std::uint16_t>() % (entries.size() + 1);
  Bytes note{2};
  ByteWriter out(note);
  out.put_bytes(held.ledger->seal().bytes);
  out.put_bytes(held.key.value_or(Secret{}));
  out.put(static_cast<std::uint32_t>(offset));
  out.put_bytes(entries.subspan(offset, std::min<std::size_t>(entries.size() - offset, 640)));
  return note;
}

void spoil(Bytes& bytes, ByteReader& in) {
  if (!bytes.empty()) bytes[in.get<std::uint16_t>() % bytes.size()] ^= in.get<std::uint8_t>();
}

Bytes datagram_of(ByteReader& in, std::uint32_t counter) {
  const auto kind = in.get<std::uint8_t>();
  const DeviceId from = 2 + in.get<std::uint8_t>() % (kRiders - 1);
  Sealer& sealer = sealer_of(from);
  Bytes bytes;
  if (kind % 4 == 0) bytes = sealer.seal(0, {from, 1, counter, kStartSecond, {}, Cast::kMulticast}, {});
  if (kind % 4 == 1) bytes = sealer.seal_introduction((kind & 4) != 0, kStartSecond);
  if (kind % 4 == 2) bytes = piece_of(in);
  if (kind % 4 == 3) ByteWriter(bytes).put_bytes(in.get_bytes(in.get<std::uint8_t>()));
  if ((kind & 8) != 0) spoil(bytes, in);
  if ((kind & 16) != 0) bytes.resize(in.get<std::uint8_t>());
  if (kind % 4 == 0) return bytes;
  if (kind % 4 == 1) return bulk_datagram(SectionType::kIntroduction, bytes);
  if (bytes.empty()) return {};
  return bulk_datagram(SectionType::kLedgerNote,
                       sealer.seal_parcel(1, bytes, kStartSecond, ParcelKind::kLedger));
}

void drive(ByteView input) {
  ByteReader in(input);
  Port port;
  port.discovers = in.get<std::uint8_t>() % 2 == 1;
  static const Keyring keyring = keyring_of(1, ledgers()[1]);
  PeerLink link(1, keyring, 0, port);
  link.set_budget(2.0 * in.get<std::uint8_t>());
  link.set_neighbours(std::array<DeviceId, 4>{2, 3, 4, 5});
  std::uint32_t counter = 0;
  for (int ms = 0; in.remaining() > 0; ms += 8 * in.get<std::uint8_t>()) {
    port.arriving = datagram_of(in, ++counter);
    link.poll({ms * kNsPerMs, gnss::GpsTime{kStartSecond, 0} + ms * 1e-3, 0.02, true});
    for (const Notice& notice : link.take_notices()) {
      const HeldLedger& held = notice.ledger;
      const auto is_same = [&](const HeldLedger& signed_one) {
        return std::ranges::equal(signed_one.ledger->entries(), held.ledger->entries()) &&
               (!held.key || held.key == signed_one.key);
      };
      if (std::ranges::none_of(ledgers(), is_same)) std::abort();
      link.set_keyring(keyring_of(1, held.ledger->includes(*ledgers()[1].ledger) ? held : ledgers()[1]));
    }
  }
}

}  // namespace
}  // namespace canopy::link

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  canopy::link::drive({data, size});
  return 0;
}
