#include "daemon/keys/ledger_file.h"

#include "daemon/keys/key_file.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

// Applied again, it shows the key.
link::Secret veiled(const link::Secret& key, const link::DeviceKey& reader, const link::Ledger& ledger) {
  return link::veil_message_key(key, reader.secret, 0, ledger.seal().digest);
}

}  // namespace

std::string ledger_text(const link::HeldLedger& held, std::span<const link::DeviceKey> readers) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put_bytes(bytes_of(kLedgerMagic));
  out.put_bytes(held.ledger->seal().bytes);
  out.put_bytes(held.ledger->entries());
  for (const link::DeviceKey& reader : readers) {
    if (!held.key) break;
    out.put(reader.id);
    out.put_bytes(veiled(*held.key, reader, *held.ledger));
  }
  return {bytes.begin(), bytes.end()};
}

link::HeldLedger parse_ledger(std::string_view text, const std::filesystem::path& file,
                              std::span<const link::DeviceKey> keys) try {
  ByteReader in(bytes_of(text));
  in.get_bytes(kLedgerMagic.size());
  std::optional<link::Seal> seal = link::get_seal(in);
  const ByteView entries = in.get_bytes(seal ? seal->length : 0);
  if (!text.starts_with(kLedgerMagic) || !seal || !in.ok()) throw InputError("it is not a whole ledger");
  link::HeldLedger held{
      std::make_shared<const link::Ledger>(std::move(*seal), Bytes(entries.begin(), entries.end()))};
  while (in.remaining() > 0 && !held.key) {
    const auto id = in.get<DeviceId>();
    const link::Secret copy = link::get_fixed<sizeof(link::Secret)>(in);
    for (const link::DeviceKey& key : keys) {
      if (key.id == id && held.ledger->is_key(veiled(copy, key, *held.ledger)))
        held.key = veiled(copy, key, *held.ledger);
    }
  }
  return held;
} catch (const InputError& error) {
  throw InputError(file.string() + ": " + error.what());
}

link::HeldLedger read_ledger(const std::filesystem::path& file, std::span<const link::DeviceKey> keys) {
  return parse_ledger(os::read_file(file, kMaxLedgerFileBytes), file, keys);
}

}  // namespace canopy::daemon
