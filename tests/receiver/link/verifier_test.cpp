#include "link/identity/verifier.h"

#include <gtest/gtest.h>

namespace canopy::link {
namespace {

const Bytes kMessage(260, 7);

Verifier that_knows(const Signer& signer) {
  Verifier verifier;
  EXPECT_TRUE(verifier.is_signed(signer.public_key(), kMessage, signer.sign(kMessage)));
  return verifier;
}

TEST(Verifier, TakesEachSignatureOfItsSignerAndNoneOfAnother) {
  for (std::uint8_t seed = 0; seed < 100; ++seed) {
    const Signer signer(Secret{seed});
    const Signer other(Secret{seed, 1});
    Verifier verifier = that_knows(signer);
    const Bytes message(std::size_t{3} * seed + 1, seed);
    EXPECT_TRUE(verifier.is_signed(signer.public_key(), message, signer.sign(message)));
    EXPECT_FALSE(verifier.is_signed(signer.public_key(), message, other.sign(message)));
    EXPECT_FALSE(verifier.is_signed(other.public_key(), message, signer.sign(message)));
  }
}

TEST(Verifier, RefusesAnyChangedBitAndAShortSignature) {
  const Signer signer(Secret{1});
  Verifier verifier = that_knows(signer);
  const Signature signature = signer.sign(kMessage);
  for (std::size_t bit = 0; bit < 8 * signature.size(); ++bit) {
    Signature changed = signature;
    changed[bit / 8] ^= 1U << bit % 8;
    EXPECT_FALSE(verifier.is_signed(signer.public_key(), kMessage, changed)) << bit;
  }
  for (std::size_t at = 0; at < kMessage.size(); ++at) {
    Bytes changed = kMessage;
    changed[at] ^= 1U;
    EXPECT_FALSE(verifier.is_signed(signer.public_key(), changed, signature)) << at;
  }
  EXPECT_FALSE(verifier.is_signed(signer.public_key(), kMessage, ByteView(signature).first(63)));
}

TEST(Verifier, RefusesASignatureWithTheGroupsOrderAdded) {
  constexpr Secret kOrder = {0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7,
                             0xa2, 0xde, 0xf9, 0xde, 0x14, 0,    0,    0,    0,    0,    0,
                             0,    0,    0,    0,    0,    0,    0,    0,    0,    0x10};
  const Signer signer(Secret{1});
  Signature signature = signer.sign(kMessage);
  for (unsigned at = 0, sum = 0; at < kOrder.size(); ++at, sum >>= 8U) {
    sum += signature[32 + at] + kOrder[at];
    signature[32 + at] = static_cast<std::uint8_t>(sum);
  }
  EXPECT_FALSE(that_knows(signer).is_signed(signer.public_key(), kMessage, signature));
}

// Under the neutral point as a key, that point and a zero sign every message.
TEST(Verifier, RefusesAWeakKeyHoweverOftenItIsTriedAndAfterASoundOne) {
  Verifier verifier = that_knows(Signer(Secret{1}));
  for (int tries = 0; tries < 3; ++tries)
    EXPECT_FALSE(verifier.is_signed(PublicKey{1}, kMessage, Signature{1}));
}

}  // namespace
}  // namespace canopy::link
