#include "link/identity/ledger.h"

namespace canopy::link {
namespace {

// An entry is a revoked id, or else a zero in its place, a type, a length and the content.
constexpr std::uint8_t kDelegationEntry = 1;
constexpr std::uint8_t kCutEntry = 2;
// The seal's new signers, and this entry's offset. A ledger that others sign is therefore longer, and has
// another key.
constexpr std::uint8_t kSignersEntry = 3;

constexpr std::array<std::uint8_t, 4> kSealMagic = {'L', 'D', 'G', '1'};
constexpr std::size_t kMostSigners = 2;

void require(bool condition) {
  if (!condition) throw InputError("it is not a whole ledger");
}

auto check_of(const Secret& key) {
  const Secret check = derive(key, "check   ", 0);
  ByteReader in(check);
  return get_fixed<sizeof Seal::key_check>(in);
}

std::string entry_of(std::uint8_t type, ByteView content) {
  Bytes entry = {0, 0, 0, 0, type};
  ByteWriter out(entry);
  out.put(static_cast<std::uint16_t>(content.size()));
  out.put_bytes(content);
  return {entry.begin(), entry.end()};
}

IdRange get_range(ByteReader& in) {
  const IdRange range{in.get<DeviceId>(), in.get<DeviceId>()};
  require(range.first <= range.last);
  return range;
}

}  // namespace

bool merge_cuts(Cuts& cuts, const Cuts& more) {
  bool is_news = false;
  for (const auto& [enroller, day] : more) {
    if (is_void(cuts, enroller, day)) continue;
    cuts[enroller] = day;
    is_news = true;
  }
  return is_news;
}

bool is_void(const Cuts& cuts, DeviceId enroller, Day day) {
  const auto cut = cuts.find(enroller);
  return cut != cuts.end() && day >= cut->second;
}

LedgerDraft::LedgerDraft(const Ledger& ledger)
    : entries_(ledger.entries_),
      revoked_(ledger.revoked_),
      others_(ledger.others_),
      signers_(ledger.seal_.signers) {}

void LedgerDraft::add(const std::string& entry) {
  if (others_.insert(entry).second) std::ranges::copy(entry, std::back_inserter(entries_));
}

void LedgerDraft::revoke(std::span<const DeviceId> ids) {
  std::vector<DeviceId> news;
  std::ranges::set_difference(ids, revoked_, std::back_inserter(news));
  for (const DeviceId id : news) ByteWriter(entries_).put(id);
  const auto middle = revoked_.insert(revoked_.end(), news.begin(), news.end());
  std::ranges::inplace_merge(revoked_, middle);
}

void LedgerDraft::cut(DeviceId enroller, Day from) {
  Bytes content;
  ByteWriter out(content);
  out.put(enroller);
  out.put(from);
  add(entry_of(kCutEntry, content));
}

void LedgerDraft::delegate(const Delegation& delegation) {
  Bytes content;
  ByteWriter out(content);
  out.put(delegation.enroller);
  for (const IdRange& range : {delegation.receivers, delegation.guests}) {
    out.put(range.first);
    out.put(range.last);
  }
  out.put(delegation.valid_days);
  out.put(delegation.first_day);
  for (const PublicKey& key : delegation.day_keys) out.put_bytes(key);
  add(entry_of(kDelegationEntry, content));
}

void LedgerDraft::merge(const Ledger& other) {
  // A copy that has only gone further is continued, so that devices need only its end.
  if (other.starts_with(mark_of(entries_))) *this = LedgerDraft(other);
  revoke(other.revoked_);
  for (const std::string& entry : other.others_) add(entry);
}

HeldLedger LedgerDraft::sign(std::span<const NetworkKey> keys) {
  std::vector<PublicKey> issuers;
  Bytes signers;
  for (const NetworkKey& key : keys)
    ByteWriter(signers).put_bytes(issuers.emplace_back(issuer_of(key).public_key()));
  if (std::exchange(signers_, issuers) != issuers) {
    Bytes content = signers;
    ByteWriter(content).put(static_cast<std::uint32_t>(entries_.size()));
    add(entry_of(kSignersEntry, content));
  }
  if (entries_.size() > kMaxLedgerBytes) throw InputError("the ledger is full");
  const Secret digest = digest_of(entries_);
  const Secret ledger_key = keyed_hash(derive(keys.back(), "ledger  ", 0), digest);
  Bytes seal;
  ByteWriter out(seal);
  out.put_bytes(kSealMagic);
  out.put(static_cast<std::uint32_t>(entries_.size()));
  out.put_bytes(digest);
  out.put_bytes(check_of(ledger_key));
  out.put(static_cast<std::uint8_t>(keys.size()));
  out.put_bytes(signers);
  const Bytes content = seal;
  for (const NetworkKey& key : keys) out.put_bytes(issuer_of(key).sign(content));
  ByteReader in(seal);
  return {std::make_shared<const Ledger>(get_seal(in).value_or(Seal{}), entries_), ledger_key};
}

LedgerMark mark_of(ByteView entries) {
  return Seal{static_cast<std::uint32_t>(entries.size()), digest_of(entries)}.mark();
}

void put_mark(ByteWriter& out, const LedgerMark& mark) {
  out.put(mark.length);
  out.put(mark.tag);
}

LedgerMark get_mark(ByteReader& in) { return {in.get<std::uint32_t>(), in.get<std::uint64_t>()}; }

LedgerMark Seal::mark() const { return {length, ByteReader(digest).get<std::uint64_t>()}; }

bool Seal::is_genuine() const {
  const std::size_t content_bytes = bytes.size() - signers.size() * sizeof(Signature);
  ByteReader signatures(ByteView(bytes).subspan(content_bytes));
  return !signers.empty() && std::ranges::all_of(signers, [&](const PublicKey& signer) {
    return is_signed(signer, ByteView(bytes).first(content_bytes), signatures.get_bytes(sizeof(Signature)));
  });
}

std::optional<Seal> get_seal(ByteReader& in) {
  ByteReader whole = in;
  if (get_fixed<kSealMagic.size()>(in) != kSealMagic) return std::nullopt;
  Seal seal{in.get<std::uint32_t>(), get_fixed<sizeof(Secret)>(in), get_fixed<sizeof Seal::key_check>(in)};
  const std::size_t count = in.get<std::uint8_t>();
  if (count == 0 || count > kMostSigners || seal.length > kMaxLedgerBytes) return std::nullopt;
  while (seal.signers.size() < count) seal.signers.push_back(get_fixed<sizeof(PublicKey)>(in));
  in.get_bytes(count * sizeof(Signature));
  if (!in.ok()) return std::nullopt;
  ByteWriter(seal.bytes).put_bytes(whole.get_bytes(whole.remaining() - in.remaining()));
  return seal;
}

Ledger::Ledger(Seal seal, Bytes entries) : seal_(std::move(seal)), entries_(std::move(entries)) {
  if (entries_.size() != seal_.length || digest_of(entries_) != seal_.digest || !seal_.is_genuine())
    throw InputError("the ledger does not match its signature");
  for (ByteReader in(entries_); in.remaining() > 0;) {
    if (const auto id = in.get<DeviceId>(); id != 0) {
      revoked_.push_back(id);
      continue;
    }
    const auto type = in.get<std::uint8_t>();
    const ByteView content = in.get_bytes(in.get<std::uint16_t>());
    require(in.ok());
    read_entry(type, content);
    others_.insert(entry_of(type, content));
  }
  std::ranges::sort(revoked_);
  require(std::ranges::adjacent_find(revoked_) == revoked_.end());
}

void Ledger::read_entry(std::uint8_t type, ByteView content) {
  ByteReader in(content);
  if (type == kDelegationEntry) {
    Delegation delegation{in.get<DeviceId>(), get_range(in), get_range(in), in.get<std::uint16_t>(),
                          in.get<Day>()};
    while (in.remaining() > 0) delegation.day_keys.push_back(get_fixed<sizeof(PublicKey)>(in));
    delegations_.push_back(std::move(delegation));
  } else if (type == kCutEntry) {
    const auto enroller = in.get<DeviceId>();
    merge_cuts(cuts_, {{enroller, in.get<Day>()}});
  } else if (type != kSignersEntry) {
    has_unknown_entries_ = true;
  }
  require(in.ok());
}

// Two copies of an operator's folder may have given an id both roles. A guest can do less harm.
std::optional<Role> Ledger::role_of(DeviceId id) const {
  std::optional<Role> role;
  for (const Delegation& delegation : delegations_) {
    if (delegation.guests.contains(id)) return Role::kGuest;
    if (delegation.receivers.contains(id)) role = Role::kReceiver;
  }
  return role;
}

const Delegation* Ledger::grantor_of(DeviceId id, const Card& card, const Cuts& cuts,
                                     std::uint64_t* verifications) const {
  const auto found = std::find_if(delegations_.rbegin(), delegations_.rend(), [&](const Delegation& one) {
    if (!one.covers(id) || !one.has_day(card.day) || is_void(cuts, one.enroller, card.day)) return false;
    if (verifications != nullptr) ++*verifications;
    return is_signed(one, id, card);
  });
  return found == delegations_.rend() ? nullptr : &*found;
}

bool Ledger::starts_with(const LedgerMark& mark) const {
  if (mark.length >= entries_.size()) return mark == seal_.mark();
  return mark == mark_of(entries().first(mark.length));
}

bool Ledger::includes(const Ledger& other) const {
  return std::ranges::includes(revoked_, other.revoked_) && std::ranges::includes(others_, other.others_);
}

bool Ledger::is_key(const Secret& key) const { return check_of(key) == seal_.key_check; }

Role role_of(const Credentials& keys, DeviceId id) {
  if (keys.roles && keys.roles->contains(id)) return keys.roles->at(id);
  const bool is_guest = keys.riders && keys.riders->held.ledger->role_of(id) == Role::kGuest;
  return is_guest && !keys.public_key_of(id) ? Role::kGuest : Role::kReceiver;
}

Keyring with_ledger(Keyring keyring, DeviceId self, const HeldLedger& held, const Cuts& cuts) {
  if (keyring.empty()) return {};
  const std::optional<Card> card = keyring.back().card;
  if (!held.ledger) return card ? Keyring() : keyring;
  const Ledger& ledger = *held.ledger;
  std::vector<DeviceId> ids;
  const std::vector<DeviceId> none;
  const auto& own = keyring.back().revoked;
  std::ranges::set_union(ledger.revoked(), own ? *own : none, std::back_inserter(ids));
  const auto revoked = std::make_shared<const std::vector<DeviceId>>(std::move(ids));
  Riders known{held, ledger.cuts()};
  known.is_key_safe = !merge_cuts(known.cuts, cuts) && revoked->size() == ledger.revoked().size();
  if (std::ranges::binary_search(*revoked, self) ||
      (card && ledger.grantor_of(self, *card, known.cuts) == nullptr))
    return {};
  const auto riders = std::make_shared<const Riders>(std::move(known));
  for (Credentials& keys : keyring) {
    keys.riders = riders;
    keys.revoked = revoked;
    keys.public_key_of = [revoked, listed = std::move(keys.public_key_of)](DeviceId id) {
      return std::ranges::binary_search(*revoked, id) ? std::nullopt : listed(id);
    };
    keys.message_key = held.key ? std::optional(keyed_hash(*held.key, keys.group_key)) : std::nullopt;
  }
  return keyring;
}

}  // namespace canopy::link
