// Seals and opens one device's datagrams: a unicast under a key that only its two ends have, a multicast
// under the group key and the sender's signature.
#pragma once

#include <unordered_map>

#include "link/identity/keys.h"
#include "link/wire.h"

namespace canopy::link {

class Sealer {
 public:
  Sealer(DeviceId self, const Keyring& keyring) : self_(self) { set_keyring(keyring); }

  // Keeps the keys that it has agreed with devices that are still members.
  void set_keyring(const Keyring& keyring);
  bool has_keys() const { return !generations_.empty(); }
  bool is_member(DeviceId id, std::uint32_t second);
  // Whether a datagram's second picks a generation that was replaced well before `now_second`.
  bool is_retired(std::uint32_t second, std::uint32_t now_second);

  // The header's second picks the generation. A multicast ignores `to`. Empty if either end is no member.
  Bytes seal(DeviceId to, const Header& header, ByteView body);
  // Nothing unless another member made the datagram, for this device or for a group.
  std::optional<Opened> open(const Sealed& sealed);
  // For auditors: the content of a datagram that this device sent to `peer`, or got from it. It checks no
  // signature.
  std::optional<Opened> read(DeviceId peer, ByteView datagram);

  // Key agreements and verifications so far. Each takes as long as opening a hundred unicasts.
  std::uint64_t public_key_operations() const { return public_key_operations_; }

 private:
  struct PairKeys {
    Secret receive;
    Secret send;
  };
  struct Peer {
    PublicKey public_key;
    std::optional<PairKeys> pair;
  };
  struct Keys {
    Credentials credentials;
    Secret exchange_secret;
    std::array<std::uint8_t, 32> exchange_key;  // X25519
    std::unordered_map<DeviceId, Peer> peers;
  };

  Keys* keys_at(std::uint32_t second);
  static Peer* find_peer(Keys& keys, DeviceId id);
  const PairKeys* pair_keys(Keys& keys, DeviceId id);
  std::optional<Opened> decrypt(Keys& keys, DeviceId peer, const Sealed& sealed);

  DeviceId self_;
  std::vector<Keys> generations_;
  std::uint64_t public_key_operations_ = 0;
};

}  // namespace canopy::link
