// The operator's signed list of members and their public keys. It holds no readable secret.
#pragma once

#include <map>
#include <memory>

#include "link/identity/notice.h"

namespace canopy::link {

inline constexpr std::size_t kMaxMembers = 1'000'000;  // the revoked included
inline constexpr std::size_t kMaxGenerations = 2;      // the one in force, and the next
// A revoked id takes less room than a member, its notices included.
inline constexpr std::size_t kMaxMemberListBytes = (1 << 20) + kMaxMembers * (9 + 112 * kMaxGenerations);

// Of the history and of the operator's keys in a list. No operator comes near them.
inline constexpr std::size_t kMaxPastGenerations = 200'000;
inline constexpr std::size_t kMaxOperatorKeys = 10'000;
// A roll draws its number from here up. Earlier releases counted their rolls, or dated them, below it.
inline constexpr std::uint32_t kLeastDrawnNumber = 1U << 31;

struct Generation {
  std::uint32_t number = 0;
  std::uint32_t from_second = 0;  // of GPS time
  PublicKey issuer{};
  // Only a first generation of two can be. The list then has neither its keys nor its issuer's signature.
  bool is_lost = false;

  friend bool operator==(const Generation&, const Generation&) = default;
};

// The numbers of the generations that a list has left behind, whether they ended or never started.
struct History {
  std::uint32_t up_to = 0;               // this number and every lower one
  std::vector<std::uint32_t> numbers{};  // and these, in increasing order

  friend bool operator==(const History&, const History&) = default;
};

// An operator's key. The network's first has term 1, and one that replaces others has a higher term than
// they: the GPS second at which it was made, if that is higher.
struct Term {
  PublicKey key{};
  std::uint32_t number = 0;
};

// What the operator decides. All else in a member list follows from it and the operator's keys.
struct Membership {
  std::uint32_t revision = 0;           // rises with every change
  std::vector<Generation> generations;  // oldest first
  std::vector<DeviceId> members;        // in increasing order
  std::vector<DeviceId> revoked;        // likewise
  History past{};
  // All that the operator knows of, the lost included, and the first one first. A device takes terms from its
  // key file alone, since a thief of a key could put any here. Empty in the format of earlier releases.
  std::vector<Term> terms{};
  // For signing only: when replaced operator's keys ended, as earlier lists have told.
  std::map<PublicKey, std::uint32_t> ends{};
  Roles roles{};
  // Past generations, in increasing order, that the operator knows only from a key which it has replaced. A
  // device that has one keeps it until the list's roll, and no other device starts it.
  std::vector<std::uint32_t> disputed{};
  // An earlier release has revoked its ids, which can still read multicasts. So can that release's daemons.
  bool lacks_message_keys = false;

  bool has_message_keys() const { return !revoked.empty() && !lacks_message_keys; }
  // Whether that generation is in the list, or in its past.
  bool knows_generation(std::uint32_t number) const;
};

// The one of `keys` that issues the generation. Throws InputError.
const NetworkKey& key_of(const Generation& generation, std::span<const NetworkKey> keys);
// `keys` are oldest first, and must include the issuer of every generation that is not lost. Throws
// InputError.
Bytes sign_member_list(const Membership& membership, std::span<const NetworkKey> keys);

class MemberList {
 public:
  // Throws InputError if the bytes are no member list, or lack the signature of an issuer that they name.
  explicit MemberList(ByteView bytes);

  const Membership& membership() const { return membership_; }
  // A hash of all that is signed.
  const Secret& digest() const { return digest_; }
  bool is_issued_by(const PublicKey& issuer) const;
  // Release 0.2.0 signed no notices, so devices cannot pass on the revocations in its lists.
  bool lacks_notices() const { return !notices_ && !membership_.revoked.empty(); }
  // A later release has added something. Devices may pass over it, but a list signed anew would lose it.
  bool has_unknown_sections() const { return has_unknown_sections_; }
  // For an operator's key that has signed no generation of this list: its notice that it has ended, if any.
  std::optional<Notice> end_of(const PublicKey& issuer) const;
  // Of the generations that the issuers of a device's keys have signed. Empty if the device is no member, or
  // no receiver. It does not refer to this object. Throws InputError if a key does not match its entry.
  // A rider's has those generations whose group keys its enrolment has, and needs with_ledger().
  Keyring keyring(std::span<const DeviceKey> keys, const std::optional<Enrolment>& enrolment = {}) const;
  // Of the generations that a member of any role can read.
  std::vector<std::pair<std::uint32_t, Secret>> group_keys(std::span<const DeviceKey> keys) const;
  // For the same generations, whatever the member's role. Throws InputError if there are none.
  SigningKey signing_key(std::span<const DeviceKey> keys) const;
  // It has no secret, and so can only check members' signatures.
  Keyring public_keyring() const;

 private:
  using WrappedKey = std::array<std::uint8_t, 48>;
  struct Entries {
    std::shared_ptr<const std::vector<PublicKey>> public_keys;
    std::vector<WrappedKey> group_keys;
    std::vector<Secret> message_keys{};  // veiled, or none
  };

  std::function<std::optional<PublicKey>(DeviceId)> directory(std::size_t generation) const;
  // Nothing if the key's id is no member. Throws InputError if the key does not match its entry.
  std::optional<Secret> unwrap_group_key(std::size_t generation, const DeviceKey& key) const;
  void read_sections(ByteView sections);
  void read_earlier_ending(ByteView ending);

  Membership membership_;
  Secret digest_{};
  std::shared_ptr<const Notices> notices_;  // null if there are none
  bool has_unknown_sections_ = false;
  std::shared_ptr<const std::vector<DeviceId>> ids_;
  std::vector<Entries> entries_;  // for each generation, in the order of the members
};

}  // namespace canopy::link
