// A request comes from anyone, and an answer, a ledger or an enrolment key may be damaged. Each is refused or
// read whole. What the operator has signed is safe to use.
#include <sodium.h>

#include <cstdlib>

#include "daemon/keys/enroller.h"
#include "daemon/keys/ledger_file.h"

namespace canopy::daemon {
namespace {

constexpr link::NetworkKey kKey = {1};

template <typename Use>
void unless_refused(Use use) {
  try {
    use();
  } catch (const InputError&) {
    return;
  }
}

// So that the fuzzer gets past the signature.
link::Seal seal_of(ByteView entries) {
  static const link::Signer issuer = link::issuer_of(kKey);
  Bytes seal;
  ByteWriter out(seal);
  out.put_bytes(bytes_of("LDG1"));
  out.put(static_cast<std::uint32_t>(entries.size()));
  out.put_bytes(link::digest_of(entries));
  out.put_bytes(decltype(link::Seal::key_check){});
  out.put(std::uint8_t{1});
  out.put_bytes(issuer.public_key());
  out.put_bytes(issuer.sign(seal));
  ByteReader in(seal);
  return link::get_seal(in).value_or(link::Seal{});
}

void use_entries(ByteView entries) {
  const auto ledger =
      std::make_shared<const link::Ledger>(seal_of(entries), Bytes(entries.begin(), entries.end()));
  for (const link::Delegation& delegation : ledger->delegations()) {
    for (const DeviceId id : {delegation.receivers.first, delegation.guests.last}) {
      if (ledger->grantor_of(id, {delegation.first_day}, {}) != nullptr) std::abort();
    }
  }
  link::with_ledger(link::shared_keyring(kKey, 1), 1, {ledger});
  link::LedgerDraft draft;
  draft.revoke(std::array<DeviceId, 1>{7});
  draft.merge(*ledger);
  const link::HeldLedger merged = draft.sign({&kKey, 1});
  const std::array reader{link::DeviceKey{1}};
  const link::HeldLedger read = parse_ledger(ledger_text(merged, reader), "ledger", reader);
  if (!read.ledger->includes(*ledger) || read.key != merged.key) std::abort();
}

// Anyone can seal a box for a rider.
void use_answer(ByteView secret_part) {
  static const link::Signer rider = link::identity_of(kKey, 0);
  Answer answer{1, {{0, rider.public_key()}}, {}, {{{}, 1}}, {}, seal_of({})};
  answer.enrolment.group_keys = enrolment_in(secret_part).value_or(link::Enrolment{}).group_keys;
  Bytes bytes = from_base64(answer_word(answer)).value_or(Bytes());
  if (parse_answer(to_base64(bytes), rider).enrolment.group_keys != answer.enrolment.group_keys) std::abort();
  std::array<std::uint8_t, crypto_box_PUBLICKEYBYTES> reader;
  crypto_scalarmult_base(reader.data(), rider.exchange_secret().data());
  Bytes box(secret_part.size() + crypto_box_SEALBYTES);
  if (secret_part.empty() ||
      crypto_box_seal(box.data(), secret_part.data(), secret_part.size(), reader.data()) != 0)
    return;
  Bytes forged(bytes.begin(), bytes.begin() + 3);
  ByteReader in(ByteView(bytes).subspan(forged.size()));
  in.get_bytes(in.get<std::uint32_t>());
  ByteWriter out(forged);
  out.put(static_cast<std::uint32_t>(box.size()));
  out.put_bytes(box);
  out.put_bytes(in.get_bytes(in.remaining()));
  parse_answer(to_base64(forged), rider);
}

}  // namespace
}  // namespace canopy::daemon

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::daemon;
  const std::string text(data, data + size);
  const std::string word = to_base64({data, size});
  unless_refused([&] { parse_request(text); });
  unless_refused([&] { parse_request(word); });
  unless_refused([&] { parse_answer(word, canopy::link::identity_of(kKey, 0)); });
  unless_refused([&] { parse_ledger(text, "ledger", std::array{canopy::link::DeviceKey{1}}); });
  unless_refused([&] { parse_day_key(text, "day"); });
  unless_refused([&] { use_entries({data, size}); });
  unless_refused([&] { use_answer({data, size}); });
  return 0;
}
