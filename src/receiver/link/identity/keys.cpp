#include "link/identity/keys.h"

#include <sodium.h>

#include "base/safeguard.h"

namespace canopy::link {

Secret derive(const Secret& parent, const Purpose& purpose, std::uint64_t index) {
  static_assert(sizeof(Purpose) == crypto_kdf_CONTEXTBYTES + 1);
  start_sodium();
  Secret child;
  crypto_kdf_derive_from_key(child.data(), child.size(), index, purpose, parent.data());
  return child;
}

Secret keyed_hash(const Secret& key, ByteView content) {
  Secret hash;
  crypto_generichash(hash.data(), hash.size(), content.data(), content.size(), key.data(), key.size());
  return hash;
}

Secret digest_of(ByteView bytes) {
  start_sodium();
  Secret hash;
  crypto_generichash(hash.data(), hash.size(), bytes.data(), bytes.size(), nullptr, 0);
  return hash;
}

void start_sodium() {
  static const bool started = sodium_init() >= 0;
  if (!started) throw std::runtime_error("libsodium could not start");
}

Secret random_secret() {
  start_sodium();
  Secret secret;
  randombytes_buf(secret.data(), secret.size());
  return secret;
}

Signer::Signer(const Secret& seed) {
  start_sodium();
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
}

Signature Signer::sign(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret_key_.data());
  return signature;
}

Secret Signer::exchange_secret() const {
  Secret secret;
  crypto_sign_ed25519_sk_to_curve25519(secret.data(), secret_key_.data());
  return secret;
}

bool is_signed(const PublicKey& signer, ByteView message, ByteView signature) {
  return signature.size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(signature.data(), message.data(), message.size(), signer.data()) == 0;
}

Signer issuer_of(const NetworkKey& key) { return Signer(derive(key, "issuer  ", 0)); }
Secret device_secret(const NetworkKey& key, DeviceId id) { return derive(key, "device  ", id); }
Secret locker_secret(const NetworkKey& key, DeviceId id) { return derive(key, "locker  ", id); }
Secret group_key(const NetworkKey& key, std::uint32_t generation) {
  return derive(key, "group   ", generation);
}

Signer identity_of(const Secret& device_secret, std::uint32_t generation) {
  return Signer(derive(device_secret, "identity", generation));
}

Secret wrapping_key(const Secret& device_secret, std::uint32_t generation) {
  return derive(device_secret, "wrapping", generation);
}

Secret message_key(const NetworkKey& key, std::uint32_t generation, ByteView revoked_digest) {
  return keyed_hash(derive(key, "message ", generation),
                    CANOPY_SAFEGUARD(key_follows_revocations, revoked_digest));
}

Secret veil_message_key(Secret key, const Secret& device_secret, std::uint32_t generation,
                        ByteView revoked_digest) {
  const Secret pad = keyed_hash(derive(device_secret, "pad     ", generation), revoked_digest);
  std::ranges::transform(key, pad, key.begin(), std::bit_xor<std::uint8_t>());
  return key;
}

Secret veil_key(const Secret& group_key) { return derive(group_key, "veil    ", 0); }
Secret alias_key(const Secret& group_key) { return derive(group_key, "alias   ", 0); }

std::string role_name(Role role) {
  if (role == Role::kEnroller) return "enroller";
  const auto number = static_cast<std::size_t>(role);
  return number < kRoleNames.size() ? kRoleNames[number] : "number " + std::to_string(number);
}

Keyring shared_keyring(const NetworkKey& key, DeviceId self) {
  const auto identity = [key](DeviceId id) { return identity_of(device_secret(key, id), 0); };
  return {{.identity = identity(self),
           .group_key = group_key(key, 0),
           .public_key_of = [identity](DeviceId id) { return std::optional(identity(id).public_key()); },
           .issuer = issuer_of(key).public_key(),
           .device_secret = device_secret(key, self)}};
}

}  // namespace canopy::link
