#include "link/identity/verifier.h"

#include <cryptopp/donna.h>
#include <sodium.h>

namespace canopy::link {
namespace {

// Crypto++ would also take a signature whose second half has had the group's order added.
bool is_reduced(ByteView scalar) {
  std::array<std::uint8_t, crypto_core_ed25519_NONREDUCEDSCALARBYTES> wide{};
  std::array<std::uint8_t, crypto_core_ed25519_SCALARBYTES> reduced;
  std::ranges::copy(scalar, wide.begin());
  crypto_core_ed25519_scalar_reduce(reduced.data(), wide.data());
  return std::ranges::equal(reduced, scalar);
}

}  // namespace

bool Verifier::is_signed(const PublicKey& signer, ByteView message, ByteView signature) {
  if (sound_key_ != signer) {
    if (link::is_signed(signer, message, signature)) sound_key_ = signer;
    return sound_key_ == signer;
  }
  return signature.size() == sizeof(Signature) &&
         is_reduced(signature.last(crypto_core_ed25519_SCALARBYTES)) &&
         CryptoPP::Donna::ed25519_sign_open(message.data(), message.size(), signer.data(),
                                            signature.data()) == 0;
}

}  // namespace canopy::link
