// A member list may come by any channel. Nothing but a signed one is taken, and a signed one is safe to use.
#include <sodium.h>

#include <cstdlib>

#include "link/identity/member_list.h"

namespace canopy::link {
namespace {

constexpr NetworkKey kKey = {1};
constexpr std::size_t kIssuerAt = 21;

// Makes the input a list of one generation from kKey's operator, so that the fuzzer gets past the signature.
// It keeps its format's digit.
Bytes with_signature(ByteView input) {
  static const Signer issuer = issuer_of(kKey);
  Bytes list(input.begin(), input.end());
  list.resize(std::max(list.size(), kIssuerAt + sizeof(PublicKey)));
  std::ranges::copy(std::string_view("CNPYMEM"), list.begin());
  list[12] = 1;
  std::ranges::copy(issuer.public_key(), list.begin() + kIssuerAt);
  std::array<std::uint8_t, crypto_generichash_BYTES_MAX> hash;
  crypto_generichash(hash.data(), hash.size(), list.data(), list.size(), nullptr, 0);
  const Signature signature = issuer.sign(hash);
  list.insert(list.end(), signature.begin(), signature.end());
  return list;
}

void use(ByteView bytes) {
  try {
    const MemberList list(bytes);
    const DeviceKey key{1, issuer_of(kKey).public_key(), device_secret(kKey, 1)};
    for (const Credentials& credentials : list.keyring({&key, 1})) {
      for (const DeviceId id : list.membership().members) {
        if (!credentials.public_key_of(id)) std::abort();
      }
    }
  } catch (const InputError&) {
  }
}

}  // namespace
}  // namespace canopy::link

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  canopy::link::use({data, size});
  canopy::link::use(canopy::link::with_signature({data, size}));
  return 0;
}
