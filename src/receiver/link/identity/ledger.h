// The operator's signed account of enrolment keys and revocations. It only grows at its end, and one seal
// vouches for all of it. So any device that has it can bring another up to date, with the bytes that the
// other lacks and the seal. docs/formats.md gives the format.
#pragma once

#include <set>

#include "link/identity/card.h"

namespace canopy::link {

inline constexpr std::size_t kMaxLedgerBytes = 8 << 20;  // of entries

// For each revoked enrolment key, the first day whose cards are void.
using Cuts = std::map<DeviceId, Day>;
// Adds to `cuts` what `more` knows. True if that is news.
bool merge_cuts(Cuts& cuts, const Cuts& more);

// The entries, in the making. Each call adds only what they lack.
class LedgerDraft {
 public:
  LedgerDraft() = default;
  explicit LedgerDraft(const Ledger& ledger);

  // In increasing order.
  void revoke(std::span<const DeviceId> ids);
  void cut(DeviceId enroller, Day from);
  void delegate(const Delegation& delegation);
  // All entries of another copy, which may have gone its own way.
  void merge(const Ledger& other);
  // `keys` are one or two of the operator's, oldest first.
  HeldLedger sign(std::span<const NetworkKey> keys);

 private:
  void add(const std::string& entry);

  Bytes entries_;
  std::vector<DeviceId> revoked_;
  std::set<std::string> others_;
  std::vector<PublicKey> signers_;  // of the last seal
};

// How far a copy goes. Two with the same mark are the same.
struct LedgerMark {
  std::uint32_t length = 0;
  std::uint64_t tag = 0;

  friend auto operator<=>(const LedgerMark&, const LedgerMark&) = default;  // NOLINT(modernize-use-nullptr)
};
LedgerMark mark_of(ByteView entries);
void put_mark(ByteWriter& out, const LedgerMark& mark);
LedgerMark get_mark(ByteReader& in);

struct Seal {
  std::uint32_t length = 0;
  Secret digest{};
  std::array<std::uint8_t, 16> key_check{};
  std::vector<PublicKey> signers{};
  Bytes bytes{};  // all of it

  LedgerMark mark() const;
  bool names(const PublicKey& key) const { return std::ranges::count(signers, key) > 0; }
  // Whether all that it names have signed it.
  bool is_genuine() const;
};
// By its form alone.
std::optional<Seal> get_seal(ByteReader& in);

class Ledger {
 public:
  // Throws InputError unless the seal is genuine, and is that of these entries.
  Ledger(Seal seal, Bytes entries);

  const Seal& seal() const { return seal_; }
  ByteView entries() const { return entries_; }
  // In increasing order.
  const std::vector<DeviceId>& revoked() const { return revoked_; }
  const Cuts& cuts() const { return cuts_; }
  const std::vector<Delegation>& delegations() const { return delegations_; }
  // A later release has added something.
  bool has_unknown_entries() const { return has_unknown_entries_; }

  // Nothing for an id that no enrolment key may grant.
  std::optional<Role> role_of(DeviceId id) const;
  // The one that has signed the card, unless `cuts` make it void. Counts its verifications.
  const Delegation* grantor_of(DeviceId id, const Card& card, const Cuts& cuts,
                               std::uint64_t* verifications = nullptr) const;
  // Whether a copy with that mark is its beginning, or all of it.
  bool starts_with(const LedgerMark& mark) const;
  // Whether it has all entries of the other, in any order.
  bool includes(const Ledger& other) const;
  bool is_key(const Secret& key) const;

 private:
  friend class LedgerDraft;
  void read_entry(std::uint8_t type, ByteView content);

  Seal seal_;
  Bytes entries_;
  std::vector<DeviceId> revoked_;
  std::set<std::string> others_;  // the entries that revoke no id
  Cuts cuts_;
  std::vector<Delegation> delegations_;
  bool has_unknown_entries_ = false;
};

bool is_void(const Cuts& cuts, DeviceId enroller, Day day);

// What a device knows of riders.
struct Riders {
  HeldLedger held;
  Cuts cuts;  // the ledger's, and any others that the device has read
  // The ledger has every revocation that the device knows of, so none of the revoked was given its key.
  bool is_key_safe = false;
};

// By the member list, or else by the ledger.
Role role_of(const Credentials& keys, DeviceId id);

// The keyring, obeying the ledger and these cuts as well as its own revocations. Empty if `self` is revoked,
// or is a rider whose card is void.
Keyring with_ledger(Keyring keyring, DeviceId self, const HeldLedger& held, const Cuts& cuts = {});

}  // namespace canopy::link
