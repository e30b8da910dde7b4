// Checks the signatures of a peer that signs again and again.
#pragma once

#include "link/identity/keys.h"

namespace canopy::link {

// Crypto++ checks an Ed25519 signature a fifth faster than libsodium, but would take a weak key, under which
// anyone can sign. So libsodium checks each key's signatures until one has passed. After that the two differ
// only on a signature that the key's own holder has made with a nonce of zero.
class Verifier {
 public:
  bool is_signed(const PublicKey& signer, ByteView message, ByteView signature);

 private:
  std::optional<PublicKey> sound_key_;
};

}  // namespace canopy::link
