// docs/formats.md gives the format.
#include "link/identity/member_list.h"

#include <sodium.h>

#include <string>

#include "base/bytes.h"

namespace canopy::link {
namespace {

// The digit of the format follows.
constexpr std::array<std::uint8_t, 7> kMagic = {'C', 'N', 'P', 'Y', 'M', 'E', 'M'};
constexpr std::uint8_t kFormat = '2';
constexpr std::uint8_t kEarlierFormat = '1';
constexpr std::uint16_t kNoticesSection = 1;
constexpr std::uint16_t kPastSection = 2;
constexpr std::uint16_t kTermsSection = 3;
constexpr std::uint16_t kDisputedSection = 4;
constexpr std::uint16_t kMessageKeysSection = 5;
// A reader passes over an unknown type below this one, and refuses a list with any other.
constexpr std::uint16_t kLeastVitalSection = 0x8000;
// Vital, since a reader that passed over it would take guests for witnesses.
constexpr std::uint16_t kRolesSection = kLeastVitalSection + 1;
// A wrapping key only ever hides one value.
constexpr std::array<std::uint8_t, crypto_secretbox_NONCEBYTES> kWrappingNonce{};

// Hashed once, however many issuers sign.
std::array<std::uint8_t, crypto_generichash_BYTES_MAX> digest(ByteView content) {
  start_sodium();
  std::array<std::uint8_t, crypto_generichash_BYTES_MAX> hash;
  crypto_generichash(hash.data(), hash.size(), content.data(), content.size(), nullptr, 0);
  return hash;
}

void require(bool condition) {
  if (!condition) throw InputError("it is not a whole member list");
}

[[noreturn]] void refuse_later_release() {
  throw InputError("a later release has signed this member list. Upgrade this one to read it");
}

void put_ids(ByteWriter& out, std::span<const DeviceId> ids) {
  out.put(static_cast<std::uint32_t>(ids.size()));
  for (const DeviceId id : ids) out.put(id);
}

// All that comes before the keys.
Bytes head_of(const Membership& membership) {
  Bytes bytes(kMagic.begin(), kMagic.end());
  ByteWriter out(bytes);
  out.put(kFormat);
  out.put(membership.revision);
  out.put(static_cast<std::uint8_t>(membership.generations.size()));
  for (const Generation& generation : membership.generations) {
    out.put(generation.number);
    out.put(generation.from_second);
    out.put_bytes(generation.issuer);
    out.put(static_cast<std::uint8_t>(generation.is_lost));
  }
  put_ids(out, membership.revoked);
  put_ids(out, membership.members);
  return bytes;
}

template <typename T>
std::vector<T> get_array(ByteReader& in, std::size_t count) {
  const ByteView bytes = in.get_bytes(count * sizeof(T));
  require(in.ok());
  std::vector<T> values(count);
  std::ranges::copy(bytes, reinterpret_cast<std::uint8_t*>(values.data()));
  return values;
}

std::vector<DeviceId> get_ids(ByteReader& in) {
  std::vector<DeviceId> ids = get_array<DeviceId>(in, in.get<std::uint32_t>());
  require(std::ranges::adjacent_find(ids, std::greater_equal()) == ids.end() && (ids.empty() || ids[0] != 0));
  return ids;
}

std::optional<std::size_t> index_of(const std::vector<DeviceId>& ids, DeviceId id) {
  const auto found = std::ranges::lower_bound(ids, id);
  if (found == ids.end() || *found != id) return std::nullopt;
  return found - ids.begin();
}

std::optional<Secret> group_key_in(const Enrolment& enrolment, std::uint32_t generation) {
  for (const auto& [number, key] : enrolment.group_keys) {
    if (number == generation) return key;
  }
  return std::nullopt;
}

void put_entries(ByteWriter& out, std::span<const DeviceId> members, const NetworkKey& key,
                 std::uint32_t generation) {
  for (const DeviceId id : members)
    out.put_bytes(identity_of(device_secret(key, id), generation).public_key());
  const Secret group = group_key(key, generation);
  for (const DeviceId id : members) {
    std::array<std::uint8_t, sizeof group + crypto_secretbox_MACBYTES> wrapped;
    crypto_secretbox_easy(wrapped.data(), group.data(), group.size(), kWrappingNonce.data(),
                          wrapping_key(device_secret(key, id), generation).data());
    out.put_bytes(wrapped);
  }
}

auto revoked_digest(const Membership& membership) {
  Bytes ids;
  ByteWriter out(ids);
  put_ids(out, membership.revoked);
  return digest(ids);
}

void put_message_keys(ByteWriter& out, const Membership& membership, std::span<const NetworkKey> keys) {
  const auto revoked = revoked_digest(membership);
  for (const Generation& generation : membership.generations) {
    if (generation.is_lost) continue;
    const NetworkKey& key = key_of(generation, keys);
    const Secret shared = message_key(key, generation.number, revoked);
    for (const DeviceId id : membership.members)
      out.put_bytes(veil_message_key(shared, device_secret(key, id), generation.number, revoked));
  }
}

// Each operator's key in use tells of the revocations, and each that is replaced of its end.
std::vector<Bytes> sign_notices(const Membership& membership, std::span<const NetworkKey> keys) {
  std::vector<Bytes> notices;
  const auto sign = [&](const Signer& issuer, std::uint32_t until_second, std::span<const DeviceId> ids,
                        const Signer* successor) {
    if (ids.empty() && until_second == kNever) return;
    do {
      const std::size_t count = std::min(ids.size(), kMostIdsInANotice);
      notices.push_back(sign_notice(issuer, membership.revision, until_second, ids.first(count), successor));
      ids = ids.subspan(count);
    } while (!ids.empty());
  };
  const Generation& last = membership.generations.back();
  const std::uint32_t first_second = membership.generations.front().from_second;
  const Generation& first = membership.generations.front().is_lost ? last : membership.generations.front();
  const Signer newest = issuer_of(key_of(last, keys));
  sign(newest, kNever, membership.revoked, nullptr);
  if (first.issuer != last.issuer)
    sign(issuer_of(key_of(first, keys)), last.from_second, membership.revoked, &newest);
  const NetworkKey* const in_use = std::min(&key_of(first, keys), &key_of(last, keys));
  for (auto count = in_use - keys.data(); count > 0; --count) {
    const Signer replaced = issuer_of(keys[count - 1]);
    const auto end = membership.ends.find(replaced.public_key());
    sign(replaced, end == membership.ends.end() ? first_second : end->second, {}, nullptr);
  }
  return notices;
}

std::shared_ptr<const Notices> get_notices(ByteReader& in, std::span<const Generation> generations) {
  std::vector<Bytes> notices;
  for (auto count = in.get<std::uint32_t>(); count > 0; --count) {
    notices.push_back(get_array<std::uint8_t>(in, in.get<std::uint16_t>()));
    require(is_notice(notices.back()));
  }
  std::vector<PublicKey> issuers;
  std::ranges::transform(generations, std::back_inserter(issuers), &Generation::issuer);
  return notices.empty() ? nullptr : std::make_shared<const Notices>(std::move(notices), issuers);
}

void put_sections(ByteWriter& list, const Membership& membership, std::span<const NetworkKey> keys) {
  Bytes section;
  ByteWriter out(section);
  const auto finish = [&](std::uint16_t type) {
    list.put(type);
    list.put(static_cast<std::uint32_t>(section.size()));
    list.put_bytes(section);
    section.clear();
  };
  const std::vector<Bytes> notices = sign_notices(membership, keys);
  out.put(static_cast<std::uint32_t>(notices.size()));
  for (const Bytes& notice : notices) {
    out.put(static_cast<std::uint16_t>(notice.size()));
    out.put_bytes(notice);
  }
  finish(kNoticesSection);
  out.put(membership.past.up_to);
  put_ids(out, membership.past.numbers);
  finish(kPastSection);
  for (const Term& term : membership.terms) {
    out.put_bytes(term.key);
    out.put(term.number);
  }
  finish(kTermsSection);
  if (membership.has_message_keys()) {
    put_message_keys(out, membership, keys);
    finish(kMessageKeysSection);
  }
  if (!membership.disputed.empty()) {
    put_ids(out, membership.disputed);
    finish(kDisputedSection);
  }
  for (const auto& [id, role] : membership.roles) {
    out.put(id);
    out.put(static_cast<std::uint8_t>(role));
  }
  if (!section.empty()) finish(kRolesSection);
}

}  // namespace

bool Membership::knows_generation(std::uint32_t number) const {
  return number <= past.up_to || std::ranges::binary_search(past.numbers, number) ||
         std::ranges::count(generations, number, &Generation::number) > 0;
}

const NetworkKey& key_of(const Generation& generation, std::span<const NetworkKey> keys) {
  const auto key =
      std::ranges::find(keys, generation.issuer, [](auto& k) { return issuer_of(k).public_key(); });
  if (key == keys.end()) throw InputError("the member list was signed with another operator's key");
  return *key;
}

Bytes sign_member_list(const Membership& membership, std::span<const NetworkKey> keys) {
  Bytes bytes = head_of(membership);
  ByteWriter out(bytes);
  for (const Generation& generation : membership.generations) {
    if (!generation.is_lost)
      put_entries(out, membership.members, key_of(generation, keys), generation.number);
  }
  put_sections(out, membership, keys);
  const auto hash = digest(bytes);
  for (const Generation& generation : membership.generations) {
    if (!generation.is_lost) out.put_bytes(issuer_of(key_of(generation, keys)).sign(hash));
  }
  return bytes;
}

MemberList::MemberList(ByteView bytes) {
  ByteReader in(bytes);
  require(std::ranges::equal(in.get_bytes(kMagic.size()), kMagic));
  const auto format = in.get<std::uint8_t>();
  if (format > kFormat && format <= '9') refuse_later_release();
  require(format == kFormat || format == kEarlierFormat);
  membership_.revision = in.get<std::uint32_t>();
  std::vector<Generation>& generations = membership_.generations;
  generations.resize(in.get<std::uint8_t>());
  require(!generations.empty() && generations.size() <= kMaxGenerations);
  for (Generation& generation : generations) {
    generation = {in.get<std::uint32_t>(), in.get<std::uint32_t>(), get_array<PublicKey>(in, 1).front(),
                  format == kFormat && in.get<std::uint8_t>() != 0};
  }
  require(!generations.back().is_lost);
  membership_.revoked = get_ids(in);
  membership_.members = get_ids(in);
  require(membership_.revoked.size() + membership_.members.size() <= kMaxMembers);
  ids_ = std::make_shared<const std::vector<DeviceId>>(membership_.members);
  for (const Generation& generation : generations) {
    const std::size_t count = generation.is_lost ? 0 : ids_->size();
    entries_.push_back({std::make_shared<const std::vector<PublicKey>>(get_array<PublicKey>(in, count)),
                        get_array<WrappedKey>(in, count)});
  }
  const std::size_t signature_bytes =
      std::ranges::count(generations, false, &Generation::is_lost) * sizeof(Signature);
  require(in.remaining() >= signature_bytes);
  const ByteView ending = in.get_bytes(in.remaining() - signature_bytes);
  if (format == kFormat) {
    read_sections(ending);
  } else {
    read_earlier_ending(ending);
  }
  require(membership_.past.numbers.size() <= kMaxPastGenerations);
  membership_.lacks_message_keys =
      entries_.back().message_keys.size() < ids_->size() && !membership_.revoked.empty();
  const auto hash = link::digest(bytes.first(bytes.size() - signature_bytes));
  std::copy_n(hash.begin(), digest_.size(), digest_.begin());
  for (const Generation& generation : generations) {
    if (!generation.is_lost && !is_signed(generation.issuer, hash, in.get_bytes(sizeof(Signature))))
      throw InputError("the member list does not match its signature");
  }
}

void MemberList::read_sections(ByteView sections) {
  for (ByteReader list(sections); list.remaining() > 0;) {
    const auto type = list.get<std::uint16_t>();
    ByteReader in(list.get_bytes(list.get<std::uint32_t>()));
    require(list.ok());
    if (type == kNoticesSection) {
      notices_ = get_notices(in, membership_.generations);
    } else if (type == kPastSection) {
      membership_.past = {in.get<std::uint32_t>(), get_ids(in)};
      require(membership_.past.up_to < kLeastDrawnNumber);
    } else if (type == kTermsSection) {
      while (in.remaining() > 0 && membership_.terms.size() < kMaxOperatorKeys)
        membership_.terms.push_back({get_array<PublicKey>(in, 1).front(), in.get<std::uint32_t>()});
    } else if (type == kMessageKeysSection) {
      for (Entries& entries : entries_)
        entries.message_keys = get_array<Secret>(in, entries.group_keys.size());
    } else if (type == kDisputedSection) {
      membership_.disputed = get_ids(in);
      require(membership_.disputed.size() <= kMaxPastGenerations);
    } else if (type == kRolesSection) {
      while (in.remaining() > 0) {
        const auto id = in.get<DeviceId>();
        const auto role = static_cast<Role>(in.get<std::uint8_t>());
        if (role != Role::kReceiver) membership_.roles[id] = role;
      }
    } else if (type < kLeastVitalSection) {
      has_unknown_sections_ = true;
      continue;
    } else {
      refuse_later_release();
    }
    require(in.ok() && in.remaining() == 0);
  }
}

// Earlier releases numbered their rolls in increasing order, so all before the first generation are past.
void MemberList::read_earlier_ending(ByteView ending) {
  // Any higher number is a date.
  constexpr std::uint32_t kMostCountedRolls = 100'000;
  const std::uint32_t first = membership_.generations.front().number;
  const std::uint32_t last = membership_.generations.back().number;
  History& past = membership_.past;
  past.up_to = std::min(first, kLeastDrawnNumber - 1);
  if (ByteReader in(ending); !ending.empty()) {
    past.numbers = get_ids(in);
    notices_ = get_notices(in, membership_.generations);
    require(in.ok() && in.remaining() == 0);
  }
  // Release 0.2.0 counted its rolls, and did not list those that it replaced.
  if (last < kMostCountedRolls) past.up_to = std::max(past.up_to, last);
}

bool MemberList::is_issued_by(const PublicKey& issuer) const {
  return std::ranges::any_of(membership_.generations, [&](const Generation& generation) {
    return generation.issuer == issuer && !generation.is_lost;
  });
}

std::optional<Notice> MemberList::end_of(const PublicKey& issuer) const {
  if (!notices_ || is_issued_by(issuer)) return std::nullopt;
  const auto found = std::ranges::find_if(notices_->all(),
                                          [&](const Bytes& notice) { return names_issuer(notice, issuer); });
  return found == notices_->all().end() ? std::nullopt : open_notice(*found, issuer);
}

std::function<std::optional<PublicKey>(DeviceId)> MemberList::directory(std::size_t generation) const {
  return [ids = ids_, public_keys = entries_[generation].public_keys](DeviceId id) {
    const std::optional<std::size_t> index = index_of(*ids, id);
    return index ? std::optional((*public_keys)[*index]) : std::nullopt;
  };
}

Keyring MemberList::public_keyring() const {
  Keyring keyring;
  for (std::size_t k = 0; k < entries_.size(); ++k) {
    if (membership_.generations[k].is_lost) continue;
    keyring.push_back({.identity = Signer(Secret{}),
                       .public_key_of = directory(k),
                       .number = membership_.generations[k].number,
                       .roles = std::make_shared<const Roles>(membership_.roles)});
    if (k + 1 < entries_.size()) keyring.back().until_second = membership_.generations[k + 1].from_second;
  }
  return keyring;
}

SigningKey MemberList::signing_key(std::span<const DeviceKey> keys) const {
  SigningKey signing{keys.empty() ? 0 : keys.front().id};
  const std::optional<std::size_t> own = index_of(*ids_, signing.id);
  const std::string name = "id " + std::to_string(signing.id);
  if (!own)
    throw InputError(
        name + (index_of(membership_.revoked, signing.id) ? " is revoked" : " is not in the member list"));
  if (const auto role = membership_.roles.find(signing.id); role != membership_.roles.end())
    signing.role = role->second;
  for (std::size_t k = 0; k < entries_.size(); ++k) {
    const Generation& generation = membership_.generations[k];
    const auto key = std::ranges::find(keys, generation.issuer, &DeviceKey::issuer);
    if (key == keys.end()) continue;
    const Signer identity = identity_of(key->secret, generation.number);
    if (generation.is_lost || identity.public_key() == (*entries_[k].public_keys)[*own])
      signing.identities.emplace_back(generation.number, identity);
  }
  if (signing.identities.empty()) throw InputError("the key is not the one that was certified for " + name);
  return signing;
}

std::optional<Secret> MemberList::unwrap_group_key(std::size_t generation, const DeviceKey& key) const {
  const std::optional<std::size_t> own = index_of(*ids_, key.id);
  if (!own) return std::nullopt;
  const WrappedKey& wrapped = entries_[generation].group_keys[*own];
  const Secret wrapping = wrapping_key(key.secret, membership_.generations[generation].number);
  Secret group;
  if (crypto_secretbox_open_easy(group.data(), wrapped.data(), wrapped.size(), kWrappingNonce.data(),
                                 wrapping.data()) != 0)
    throw InputError("the key is not the one that was certified for device " + std::to_string(key.id));
  return group;
}

std::vector<std::pair<std::uint32_t, Secret>> MemberList::group_keys(std::span<const DeviceKey> keys) const {
  std::vector<std::pair<std::uint32_t, Secret>> found;
  for (std::size_t k = 0; k < entries_.size(); ++k) {
    const Generation& generation = membership_.generations[k];
    const auto key = std::ranges::find(keys, generation.issuer, &DeviceKey::issuer);
    if (key == keys.end() || generation.is_lost) continue;
    if (const std::optional<Secret> group = unwrap_group_key(k, *key))
      found.emplace_back(generation.number, *group);
  }
  return found;
}

Keyring MemberList::keyring(std::span<const DeviceKey> keys,
                            const std::optional<Enrolment>& enrolment) const {
  Keyring keyring;
  const auto roles = membership_.roles.empty() ? nullptr : std::make_shared<const Roles>(membership_.roles);
  for (std::size_t k = 0; k < entries_.size(); ++k) {
    const Generation& generation = membership_.generations[k];
    const auto key = std::ranges::find(keys, generation.issuer, &DeviceKey::issuer);
    if (key == keys.end() || generation.is_lost) continue;
    // Only receivers and guests take part in the link.
    const auto role = membership_.roles.find(key->id);
    if (role != membership_.roles.end() && role->second != Role::kGuest) continue;
    const std::optional<Secret> group =
        enrolment ? group_key_in(*enrolment, generation.number) : unwrap_group_key(k, *key);
    if (!group) continue;
    // A rider's card names one identity for all generations.
    Credentials credentials{.from_second = generation.from_second,
                            .identity = identity_of(key->secret, enrolment ? 0 : generation.number),
                            .group_key = *group,
                            .public_key_of = directory(k)};
    credentials.issuer = generation.issuer;
    credentials.number = generation.number;
    credentials.device_secret = key->secret;
    credentials.revision = membership_.revision;
    credentials.notices = notices_;
    credentials.roles = roles;
    if (k + 1 < entries_.size()) credentials.until_second = membership_.generations[k + 1].from_second;
    if (enrolment) {
      credentials.card = enrolment->card;
    } else if (const auto own = index_of(*ids_, key->id); own && !entries_[k].message_keys.empty()) {
      credentials.message_key = veil_message_key(entries_[k].message_keys[*own], key->secret,
                                                 generation.number, revoked_digest(membership_));
    }
    keyring.push_back(std::move(credentials));
  }
  return keyring;
}

}  // namespace canopy::link
