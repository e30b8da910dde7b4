// Races signatures against pairwise tags, by unicast and by multicast: the bytes of one message, the peers
// that then fit in a budget, and the CPU time of a second's sealing and opening with that many.
#include <fmt/core.h>
#include <sodium.h>

#include <ctime>

#include "hal/network.h"
#include "link/budget.h"
#include "link/identity/sealer.h"

namespace canopy::link {
namespace {

constexpr NetworkKey kKey = {1};
constexpr DeviceId kSender = 1000;
constexpr std::size_t kGridBytes = 110;
constexpr std::size_t kReportBytes = 62;

template <typename Work>
double microseconds(const Work& work) {
  constexpr int kRepeats = 2000;
  const std::clock_t start = std::clock();
  for (int k = 0; k < kRepeats; ++k) work();
  return 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / kRepeats;
}

void require(bool opened) {
  if (!opened) throw std::logic_error("a datagram did not open");
}

struct Cost {
  std::size_t bytes = 0;
  double seal_us = 0;
  double open_us = 0;
};

Bytes body() { return encode_message({SharedGrid{0, 'a', Bytes(kGridBytes)}, Bytes(kReportBytes), {}}, 0); }

// As the link does it: a unicast has a pairwise tag, and a multicast a signature.
Cost sealed(Cast cast) {
  Sealer sender(kSender, shared_keyring(kKey, kSender));
  Sealer receiver(1, shared_keyring(kKey, 1));
  const Header envelope{.from = kSender, .terms = {}, .cast = cast};
  const Bytes content = body();
  Bytes datagram;
  const double seal_us = microseconds([&] { datagram = sender.seal(1, envelope, content); });
  return {datagram.size(), seal_us, microseconds([&] {
            require(receiver.open(receiver.unveil(datagram).value_or(Sealed{})).has_value());
          })};
}

// One tag for each receiver, after a byte of its id. It is the cheapest form that libsodium offers: Poly1305
// under a one-time key from the pair's stream, cut to `tag_bytes`.
Cost tagged_multicast(std::size_t receivers, std::size_t tag_bytes) {
  const std::vector<Secret> pair_keys(receivers, random_secret());
  const Secret group = random_secret();
  const std::array<std::uint8_t, crypto_stream_xchacha20_NONCEBYTES> nonce{};
  Bytes datagram(datagram_bytes(Cast::kMulticast, kSender, body().size()) - kSignatureBytes);
  const std::size_t content = datagram.size();
  const auto tag = [&](const Secret& key) {
    Secret once;
    crypto_stream_chacha20_ietf(once.data(), once.size(), nonce.data(), key.data());
    std::array<std::uint8_t, crypto_onetimeauth_BYTES> result;
    crypto_onetimeauth(result.data(), datagram.data(), content, once.data());
    return result;
  };
  const auto cipher = [&](std::uint8_t* out) {
    crypto_stream_xchacha20_xor(out, datagram.data(), content, nonce.data(), group.data());
  };
  const double seal_us = microseconds([&] {
    datagram.resize(content);
    cipher(datagram.data());
    for (const Secret& key : pair_keys) {
      const auto whole = tag(key);
      datagram.push_back(0);
      datagram.insert(datagram.end(), whole.begin(), whole.begin() + static_cast<std::ptrdiff_t>(tag_bytes));
    }
  });
  Bytes plain(content);
  return {datagram.size(), seal_us, microseconds([&] {
            require(sodium_memcmp(tag(pair_keys[0]).data(), &datagram[content + 1], tag_bytes) == 0);
            cipher(plain.data());
          })};
}

void print(std::string_view name, const Cost& cost, std::size_t peers, std::size_t seals) {
  fmt::print("{:34} {:5} {:5} {:8.1f} {:8.1f} {:8.2f}\n", name, cost.bytes + hal::kIpUdpHeaderBytes, peers,
             cost.seal_us, cost.open_us,
             (cost.seal_us * static_cast<double>(seals) + cost.open_us * static_cast<double>(peers)) / 1000);
}

void race(double kbit_s) {
  Budget budget;
  budget.set(kbit_s, 0);
  const auto datagrams = [&](std::size_t bytes) {
    return budget.capacity() / (bytes + hal::kIpUdpHeaderBytes);
  };
  fmt::print("\n{:34} {:>5} {:>5} {:>8} {:>8} {:>8}\n", fmt::format("{} kbit/s", kbit_s), "bytes", "peers",
             "seal us", "open us", "ms a s");
  const Cost tagged = sealed(Cast::kUnicast);
  print("unicast, pairwise tag", tagged, datagrams(tagged.bytes) / 2, datagrams(tagged.bytes) / 2);
  const Cost signature = sealed(Cast::kMulticast);
  // One signature serves all peers if it covers only the message, but the terms then need their tag too.
  const Cost both{tagged.bytes + kSignatureBytes, tagged.seal_us, tagged.open_us + signature.open_us};
  print("unicast, signed message and tag", both, datagrams(both.bytes) / 2, datagrams(both.bytes) / 2);
  const Cost each{tagged.bytes - kTagBytes + kSignatureBytes, signature.seal_us, signature.open_us};
  print("unicast, each one signed", each, datagrams(each.bytes) / 2, datagrams(each.bytes) / 2);
  print("multicast, signature", signature, datagrams(signature.bytes) - 1, 1);
  for (const std::size_t tag_bytes : {16, 8, 4}) {
    const auto bytes = [&](std::size_t peers) {
      return signature.bytes - kSignatureBytes + peers * (1 + tag_bytes);
    };
    std::size_t peers = 1;
    while (datagrams(bytes(peers + 1)) > peers + 1) ++peers;
    print(fmt::format("multicast, {}-byte pairwise tags", tag_bytes), tagged_multicast(peers, tag_bytes),
          peers, 1);
  }
}

void time_key_agreement() {
  const Keyring own = shared_keyring(kKey, kSender);
  Keyring keyring = own;
  const PublicKey peer = own[0].public_key_of(1).value_or(PublicKey{});
  keyring[0].public_key_of = [peer](DeviceId) { return std::optional(peer); };
  Sealer sealer(kSender, keyring);
  DeviceId to = kSender;
  fmt::print("\nthe first datagram to a new peer: {:.0f} us\n",
             microseconds([&] { sealer.seal(++to, {.from = kSender, .terms = {}}, {}); }));
}

}  // namespace
}  // namespace canopy::link

int main() try {
  canopy::link::race(300);
  canopy::link::race(100);
  canopy::link::time_key_agreement();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
