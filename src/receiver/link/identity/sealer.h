// Seals and opens one device's datagrams: a unicast under a key that only its two ends have, a multicast
// under the group key and the sender's signature. Either is then veiled, so that only members see its sender.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "link/envelope.h"
#include "link/identity/card_book.h"
#include "link/identity/notice.h"
#include "link/identity/tags.h"
#include "link/identity/verifier.h"
#include "link/parcel_port.h"

namespace canopy::link {

struct Introduction {
  DeviceId from = 0;
  bool asks = false;     // for one in return
  bool is_news = false;  // its card
};

// No parcel can pass for one of another kind.
enum class ParcelKind { kBulletins, kLedger };

class Sealer {
 public:
  Sealer(DeviceId self, const Keyring& keyring) : self_(self) { set_keyring(keyring); }

  // Keeps the keys that it has agreed with devices that are still members.
  void set_keyring(const Keyring& keyring);
  bool has_keys() const { return !generations_.empty(); }
  bool has_message_key() const { return has_keys() && generations_.back().credentials.message_key; }
  bool has_ledger() const { return has_keys() && generations_.back().credentials.riders; }
  // By which cards expire.
  void set_time(std::uint32_t second, bool is_from_signal);
  // Where beacons find the neighbours, nobody can ask a stranger for its card. So greetings bring it along.
  void set_greets_with_card(bool does) { greets_with_card_ = does; }
  // What this device's card adds to such a datagram.
  std::size_t card_bytes(Cast cast, const Terms& terms, bool has_body) const;
  // The riders whose cards have been missed since the last call.
  std::vector<DeviceId> take_strangers() { return cards_.take_missed(); }
  // The content of a section with this device's id and any card. Empty if it has no keys.
  Bytes seal_introduction(bool asks, std::uint32_t second);
  // Learns the card in one. Nothing unless the id is then a member's, though anyone may have sent it.
  std::optional<Introduction> open_introduction(ByteView content);
  bool is_member(DeviceId id, std::uint32_t second);
  bool is_member_of_any(DeviceId id);  // of its generations
  // The operator has certified it as a guest, or in a role that this release does not know.
  bool has_other_role(DeviceId id) const { return role_of(id) != Role::kReceiver; }
  Role role_of(DeviceId id) const;
  // For the group of a device whose clock reads `second`. Null if this device has no keys for that time.
  const Secret* alias_key(std::uint32_t second);

  // The header's second picks the generation, unless the receiver has shown that it needs the other. A
  // multicast ignores `to`. Empty if either end is no member, or if a multicast's key is exposed. A
  // multicast with a body gets a tag for each of `listeners`.
  Bytes seal(DeviceId to, const Header& header, ByteView body, std::span<const DeviceId> listeners = {});
  // A unicast that every member can unveil and none can open. Empty if this device has no keys.
  Bytes seal_for_no_one(const Header& header, std::size_t body_bytes);
  // Reads the preamble, which costs little and proves nothing. Nothing unless the datagram is a sealed one of
  // this version, veiled under one of this device's generations.
  std::optional<Sealed> unveil(ByteView datagram);
  // The preamble of such a datagram of any other version.
  std::optional<Header> sender_of_other_version(ByteView datagram) const;
  // Nothing unless another member made the datagram, for this device or for a group.
  std::optional<Opened> open(const Sealed& sealed);
  // Takes a veiled notice. Nothing unless the issuer of one of this device's generations has signed it.
  std::optional<Notice> open_notice(ByteView notice);
  // The datagram, whose ids the teller can read however much later its list is. For a teller that this
  // device's list lacks, any member of the generation in force at `second` can.
  Bytes seal_question(Question question, std::span<const DeviceId> ids, std::uint32_t second = 0);
  // Hides the ids of the asker and the teller. Applied again, it shows them.
  Question veil_ends(Question question);
  // None unless they were sealed for this device.
  std::vector<DeviceId> open_question(const Question& question);
  // The content of a parcel's section. Empty if either end is no member.
  Bytes seal_parcel(DeviceId to, ByteView body, std::uint32_t second, ParcelKind kind = {});
  // Nothing unless another member made it for this device, under keys that have not ended by `second`. For
  // auditors, it also opens one that this device has `sent_to` another.
  std::optional<Parcel> open_parcel(ByteView content, std::uint32_t second, DeviceId sent_to = 0,
                                    ParcelKind kind = {});
  // Whether the keys that opened the last datagram were replaced well before its stamp, or before now.
  bool is_retired(std::uint32_t second, std::uint32_t now_second) const;
  // Whether its sender lacks the keys in force at `now_second`, and has started on later ones before their
  // time.
  bool is_early(const Sealed& sealed, std::uint32_t now_second) const;
  // For auditors: the content of a datagram that this device sent to `peer`, or got from it. It checks a
  // signature only to find the message key.
  std::optional<Opened> read(DeviceId peer, ByteView datagram);

  // Key agreements and verifications so far. Each takes as long as opening a hundred unicasts.
  std::uint64_t public_key_operations() const { return public_key_operations_; }
  void count_verifications(std::size_t count) { public_key_operations_ += count; }

 private:
  struct PairKeys {
    Secret receive;
    Secret send;
    TagKey receive_tags;
    TagKey send_tags;
  };
  struct Peer {
    PublicKey public_key;
    std::optional<PairKeys> pair;
    bool has_keys = false;        // a datagram of its has opened under this generation
    bool is_using = false;        // its latest has
    std::size_t message_key = 0;  // which is tried first
    Verifier verifier{};
  };
  struct Keys {
    Credentials credentials;
    Secret exchange_secret;
    std::array<std::uint8_t, 32> exchange_key;  // X25519
    std::unordered_map<DeviceId, Peer> peers;
    // Members that should be using this generation by their stamps, and have not shown that they have it.
    std::unordered_set<DeviceId> lacking{};
    Secret veil{};
    Secret alias{};
    // The list's own first, and then those of members whose lists are older. Nothing stands for the group
    // key.
    std::vector<std::optional<Secret>> message_keys{};
  };

  Keys* keys_from(IssuerTag issuer);
  Keys* keys_at(std::uint32_t second);
  std::pair<Keys&, Keys&> roll_at(std::uint32_t second);
  bool has_unreadable_neighbour(std::uint32_t second) const;
  Keys* sealing_keys(DeviceId to, const Header& header);
  std::optional<PublicKey> public_key_of(const Credentials& credentials, DeviceId id);
  void forget_former_members(Keys& keys);
  void learn_card(DeviceId id, const Card& card);
  Peer* find_peer(Keys& keys, DeviceId id);
  const PairKeys* pair_keys(Keys& keys, DeviceId id);
  std::optional<Opened> decrypt(Keys& keys, DeviceId peer, const Sealed& sealed,
                                const std::optional<Secret>& message_key = {});
  std::vector<TagKey> tag_keys(Keys& keys, std::span<const DeviceId> listeners);
  std::optional<Opened> open_by_tag(Keys& keys, const Sealed& sealed,
                                    const std::optional<Secret>& message_key);
  std::optional<Opened> open_with(Keys& keys, const Sealed& sealed);

  DeviceId self_;
  std::vector<Keys> generations_;
  CardBook cards_;
  bool greets_with_card_ = false;
  std::uint32_t opened_until_ = 0;                  // the end of the keys that were tried last
  std::uint32_t sealed_second_ = 0;                 // of its latest datagram
  std::optional<std::uint32_t> unreadable_second_;  // the same, when a datagram last had an unknown veil
  int signatures_owed_ = 0;                         // that must pass before tags are believed again
  std::uint64_t public_key_operations_ = 0;
};

}  // namespace canopy::link
