// The keys of a network, and how each follows from the operator's. docs/keys.md describes them.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <string>

#include "link/message.h"

namespace canopy::link {

using Secret = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;  // Ed25519
using Signature = std::array<std::uint8_t, 64>;

inline constexpr std::uint32_t kNever = std::numeric_limits<std::uint32_t>::max();  // as a GPS second
// After a roll the old keys are honoured for this long, for devices whose list or clock is behind.
inline constexpr std::uint32_t kGraceS = 600;

// Lets libsodium choose its vector code. Throws std::runtime_error if it cannot start.
void start_sodium();
Secret random_secret();
// Secrets for different purposes or indices have nothing in common.
using Purpose = char[9];  // NOLINT(modernize-avoid-c-arrays): the type of a literal of eight characters
Secret derive(const Secret& parent, const Purpose& purpose, std::uint64_t index);
Secret digest_of(ByteView bytes);
Secret keyed_hash(const Secret& key, ByteView content);

// An Ed25519 key pair.
class Signer {
 public:
  explicit Signer(const Secret& seed);

  Signature sign(ByteView message) const;
  const PublicKey& public_key() const { return public_key_; }
  // The X25519 secret that belongs to the same identity.
  Secret exchange_secret() const;

 private:
  PublicKey public_key_{};
  std::array<std::uint8_t, 64> secret_key_{};
};

bool is_signed(const PublicKey& signer, ByteView message, ByteView signature);

// What the operator hands to one device, once.
struct DeviceKey {
  DeviceId id = 0;
  PublicKey issuer{};  // signs the member lists that the device believes
  Secret secret{};
};

Signer issuer_of(const NetworkKey& key);
Secret device_secret(const NetworkKey& key, DeviceId id);
// With the network's first key: what a device seals its own secrets under, whichever key file it has.
Secret locker_secret(const NetworkKey& key, DeviceId id);
// The network's keys come in generations, which have nothing in common. The first has the number 0, and a
// roll starts another.
Secret group_key(const NetworkKey& key, std::uint32_t generation);
Signer identity_of(const Secret& device_secret, std::uint32_t generation);
// Hides the group key in the device's entry of the member list.
Secret wrapping_key(const Secret& device_secret, std::uint32_t generation);
// A revoked device keeps the group key until the next roll. So once a list revokes anyone, multicasts other
// than beacons are sealed under this key, which no list has given to one of those whose ids have that digest.
Secret message_key(const NetworkKey& key, std::uint32_t generation, ByteView revoked_digest);
// Hides it in the device's entry of the member list. Applied again, it shows it.
Secret veil_message_key(Secret key, const Secret& device_secret, std::uint32_t generation,
                        ByteView revoked_digest);
// Hides from outsiders who has sent a datagram.
Secret veil_key(const Secret& group_key);
// And whose a multicast group is.
Secret alias_key(const Secret& group_key);

// What the operator has certified a member to be. A list may hold numbers that this release does not know.
// Only a receiver is ever a neighbour, a peer or a witness. An anchor uses no key: its role only keeps its id
// from any device. An enroller holds an enrolment key.
enum class Role : std::uint8_t { kReceiver, kGuest, kBulletin, kAllClear, kAnchor, kEnroller };
// Of the roles that `certify` gives.
inline constexpr std::array kRoleNames{"receiver", "guest", "bulletin", "all-clear", "anchor"};
std::string role_name(Role role);
// Of the members that are no receivers.
using Roles = std::map<DeviceId, Role>;

// What a member signs the statements of its role with.
struct SigningKey {
  DeviceId id = 0;
  Role role = Role::kReceiver;
  std::vector<std::pair<std::uint32_t, Signer>> identities{};  // with the number of each one's generation
};

using Day = std::uint16_t;  // of GPS time

// An enrolment key's word that a rider's id has this key. card.h has the rest.
struct Card {
  Day day = 0;  // on which it was signed
  PublicKey key{};
  Signature signature{};
};

// What a rider has in place of an entry in the member list.
struct Enrolment {
  Card card;
  std::vector<std::pair<std::uint32_t, Secret>> group_keys{};  // with the number of each one's generation
};

class Ledger;
class Notices;
struct Riders;

struct HeldLedger {
  std::shared_ptr<const Ledger> ledger{};  // null if there is none
  std::optional<Secret> key{};             // which no member gives to an id that this ledger revokes

  friend bool operator==(const HeldLedger&, const HeldLedger&) = default;
};

// What one device holds of one generation.
struct Credentials {
  std::uint32_t from_second = 0;  // of GPS time
  Signer identity;
  Secret group_key{};  // encrypts multicasts
  // Nothing for a device that is no member.
  std::function<std::optional<PublicKey>(DeviceId)> public_key_of;
  // When the next generation starts, whether or not this device has its keys.
  std::uint32_t until_second = kNever;
  PublicKey issuer{};
  std::uint32_t revision = 0;  // of its member list
  // All that this list has, or null.
  std::shared_ptr<const Notices> notices{};
  // From these follows the identity that a neighbour with an old list knows this device by.
  std::uint32_t number = 0;
  Secret device_secret{};
  // The list has given the group key to a device that was revoked before, so nothing is sealed under it.
  bool is_group_key_exposed = false;
  std::shared_ptr<const Roles> roles{};  // null if all are receivers
  std::optional<Secret> message_key{};
  std::shared_ptr<const std::vector<DeviceId>> revoked{};  // sorted, or null
  std::shared_ptr<const Riders> riders{};                  // null without a ledger
  std::optional<Card> card{};                              // of a rider
};

// Oldest first. A device with none is no member, and can exchange nothing.
using Keyring = std::vector<Credentials>;

// Generation 0 for a device that holds the operator's key itself. It takes every id for a member's.
Keyring shared_keyring(const NetworkKey& key, DeviceId self);

}  // namespace canopy::link
