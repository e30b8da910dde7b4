#include "bulletin/item.h"

#include <sodium.h>

#include <string>

#include "base/safeguard.h"
#include "link/identity/member_list.h"

namespace canopy::bulletin {
namespace {

// The magic, the label and the content's length.
constexpr std::size_t kHashesAt = kMagic.size() + kLabelBytes + 4;

// Only the signer chooses what is hashed, so a forger needs a second preimage, and 128 bits are enough.
using Hash = std::array<std::uint8_t, 16>;

Hash hash_of(ByteView piece) {
  link::start_sodium();
  Hash hash;
  crypto_generichash(hash.data(), hash.size(), piece.data(), piece.size(), nullptr, 0);
  return hash;
}

ByteView piece_of(ByteView content, std::size_t index) {
  const ByteView rest = content.subspan(std::min(index * kPieceBytes, content.size()));
  return rest.first(std::min(rest.size(), kPieceBytes));
}

std::optional<link::PublicKey> signers_key(const link::Credentials& keys, DeviceId signer, Kind kind) {
  if (!keys.roles) return std::nullopt;
  const auto role = keys.roles->find(signer);
  if (role == keys.roles->end() || role->second != rules_of(kind).role) return std::nullopt;
  return keys.public_key_of(signer);
}

}  // namespace

void put_label(ByteWriter& out, const Label& label) {
  out.put(static_cast<std::uint8_t>(label.kind));
  out.put(label.signer);
  out.put(label.issued);
  out.put(label.expires);
}

std::optional<Label> get_label(ByteReader& in) {
  const auto kind = in.get<std::uint8_t>();
  const Label label{static_cast<Kind>(kind), in.get<DeviceId>(), in.get<std::uint32_t>(),
                    in.get<std::uint32_t>()};
  return in.ok() && kind < kKinds.size() ? std::optional(label) : std::nullopt;
}

std::optional<Head> Head::read(ByteReader& in) {
  ByteReader start = in;
  if (!std::ranges::equal(in.get_bytes(kMagic.size()), kMagic)) return std::nullopt;
  const std::optional<Label> label = get_label(in);
  if (!label) return std::nullopt;
  Head head;
  head.label_ = *label;
  head.content_bytes_ = in.get<std::uint32_t>();
  if (head.content_bytes_ > rules_of(label->kind).most_pieces * kPieceBytes) return std::nullopt;
  in.get_bytes(head.pieces() * sizeof(Hash));
  head.generations_.resize(in.get<std::uint8_t>());
  for (std::uint32_t& number : head.generations_) number = in.get<std::uint32_t>();
  in.get_bytes(head.generations_.size() * sizeof(link::Signature));
  if (!in.ok() || head.generations_.size() > link::kMaxGenerations) return std::nullopt;
  ByteWriter(head.bytes_).put_bytes(start.get_bytes(start.remaining() - in.remaining()));
  return head;
}

bool Head::matches(std::size_t index, ByteView piece) const {
  return index < pieces() && piece.size() == std::min(kPieceBytes, content_bytes_ - index * kPieceBytes) &&
         std::ranges::equal(hash_of(piece),
                            ByteView(bytes_).subspan(kHashesAt + index * sizeof(Hash), sizeof(Hash)));
}

// Every signature that this device can check must hold. Otherwise a peer could damage the one for the keys
// after a roll, and its copy would end at the roll while it kept the sound copy out.
std::optional<Epoch> Head::verify(const link::Keyring& keyring) const {
  ByteReader in(bytes_);
  const ByteView signed_part = in.get_bytes(bytes_.size() - generations_.size() * sizeof(link::Signature));
  std::optional<Epoch> keys_end;
  for (const std::uint32_t number : generations_) {
    const ByteView signature = in.get_bytes(sizeof(link::Signature));
    const auto keys = std::ranges::find(keyring, number, &link::Credentials::number);
    const auto key = keys == keyring.end() ? std::nullopt : signers_key(*keys, label_.signer, label_.kind);
    if (!key) continue;
    if (CANOPY_SAFEGUARD(check_bulletin_signature, !link::is_signed(*key, signed_part, signature)))
      return std::nullopt;
    keys_end = std::max(keys_end.value_or(0), Epoch{keys->until_second} + link::kGraceS);
  }
  return keys_end;
}

ByteView Item::piece(std::size_t index) const { return piece_of(content, index); }

void Item::append_to(Bytes& file) const {
  ByteWriter out(file);
  out.put_bytes(head.bytes());
  out.put_bytes(content);
}

bool may_sign(const link::Keyring& keyring, DeviceId signer, Kind kind) {
  return std::ranges::any_of(
      keyring, [&](const link::Credentials& keys) { return signers_key(keys, signer, kind).has_value(); });
}

bool names_signers(const link::Keyring& keyring, Kind kind) {
  return std::ranges::any_of(keyring, [&](const link::Credentials& keys) {
    return keys.roles && std::ranges::any_of(*keys.roles, [&](const auto& member) {
             return member.second == rules_of(kind).role && keys.public_key_of(member.first);
           });
  });
}

bool names_signers(const link::Keyring& keyring) {
  return names_signers(keyring, Kind::kOrbits) || names_signers(keyring, Kind::kAllClear);
}

Bytes sign_item(Kind kind, std::uint32_t issued, std::uint32_t expires, ByteView content,
                const link::SigningKey& key) {
  const KindRules& rules = rules_of(kind);
  if (key.role != rules.role) {
    throw InputError("the key of id " + std::to_string(key.id) + " has the role " +
                     link::role_name(key.role) + ". Certify a new id with `canopy keys certify --role " +
                     link::role_name(rules.role) + "`");
  }
  if (content.size() > rules.most_pieces * kPieceBytes) {
    throw InputError("the " + std::string(rules.name) + " take " + std::to_string(content.size()) +
                     " bytes, and a bulletin has room for " +
                     std::to_string(rules.most_pieces * kPieceBytes));
  }
  Bytes file;
  ByteWriter out(file);
  for (const char letter : kMagic) out.put(letter);
  put_label(out, {kind, key.id, issued, expires});
  out.put(static_cast<std::uint32_t>(content.size()));
  for (std::size_t index = 0; index * kPieceBytes < content.size(); ++index)
    out.put_bytes(hash_of(piece_of(content, index)));
  out.put(static_cast<std::uint8_t>(key.identities.size()));
  for (const auto& [generation, signer] : key.identities) out.put(generation);
  const std::size_t signed_bytes = file.size();
  for (const auto& [generation, signer] : key.identities)
    out.put_bytes(signer.sign(ByteView(file).first(signed_bytes)));
  out.put_bytes(content);
  return file;
}

std::vector<Item> split_items(ByteView file) {
  std::vector<Item> items;
  for (ByteReader in(file); in.remaining() > 0;) {
    const std::optional<Head> head = Head::read(in);
    if (!head) throw InputError("it is not a whole bulletin, or is one of a later release");
    const ByteView content = in.get_bytes(head->content_bytes());
    if (!in.ok()) throw InputError("the bulletin is cut short");
    for (std::size_t index = 0; index < head->pieces(); ++index) {
      if (!head->matches(index, piece_of(content, index))) throw InputError("the bulletin is damaged");
    }
    items.push_back({head->label(), *head, {content.begin(), content.end()}});
  }
  return items;
}

}  // namespace canopy::bulletin
