// Guests send a receiver anything at all, and so do hosts a guest. No guest becomes a neighbour or a sender.
#include <cstdlib>
#include <numeric>

#include "base/bytes.h"
#include "link/guest_link.h"
#include "link/identity/member_list.h"
#include "link/sections.h"

namespace canopy::link {
namespace {

constexpr NetworkKey kKey = {1};
constexpr std::uint32_t kStartSecond = 1'400'000'000;
constexpr DeviceId kDevices = 16;

bool is_guest(DeviceId id) { return id % 2 == 0; }

Keyring keyring_of(DeviceId id) {
  static const PublicKey issuer = issuer_of(kKey).public_key();
  static const MemberList list = [] {
    Membership membership{1, {{.issuer = issuer}}, std::vector<DeviceId>(kDevices), {}};
    std::iota(membership.members.begin(), membership.members.end(), 1);
    for (const DeviceId member : membership.members) {
      if (is_guest(member)) membership.roles[member] = Role::kGuest;
    }
    return MemberList(sign_member_list(membership, {&kKey, 1}));
  }();
  return list.keyring(std::array{DeviceKey{id, issuer, device_secret(kKey, id)}});
}

Sealer& sealer_of(DeviceId id) {
  static std::map<DeviceId, Sealer> sealers;
  if (!sealers.contains(id)) sealers.try_emplace(id, id, keyring_of(id));
  return sealers.at(id);
}

struct Port : hal::Network {
  DeviceId self = 0;
  bool multicast = false;
  Bytes arriving;
  Bytes current;
  std::map<DeviceId, std::uint32_t> nonces;  // of the last request to each

  void send(DeviceId to, ByteView datagram) override {
    const std::optional<Opened> opened = sealer_of(to).read(self, datagram);
    if (opened && opened->guest_request) nonces[to] = opened->guest_request->nonce;
  }
  hal::LinkOffer offer() override { return {.multicast = multicast}; }
  void flush() override {}
  ByteView receive() override {
    current = std::exchange(arriving, {});
    return current;
  }
};

Bytes datagram_of(ByteReader& in, Port& port, int second, std::uint32_t counter) {
  const auto kind = in.get<std::uint8_t>();
  Header header{1 + in.get<std::uint8_t>() % kDevices,
                1,
                counter,
                kStartSecond + second + in.get<std::int8_t>() / 8,
                {},
                kind >= 192 ? Cast::kMulticast : Cast::kUnicast};
  header.is_signal_time = (kind & 4) != 0;
  const ByteView content = in.get_bytes(in.get<std::uint8_t>() % 32);
  Bytes body;
  std::optional<GuestPass> pass = decode_pass(content);
  if (kind % 4 == 0) {
    body.assign(content.begin(), content.end());
  } else if (kind % 4 == 1 && pass) {
    pass->nonce = port.nonces[header.from];
    body = encode_pass(*pass);
  } else if (!content.empty()) {
    put_section(body, kind % 4 == 2 ? SectionType::kGuestRequest : SectionType::kGuestPass, content);
  }
  return sealer_of(header.from).seal(port.self, header, body);
}

void drive(ByteView input) {
  ByteReader in(input);
  const auto setting = in.get<std::uint8_t>();
  Port port;
  port.self = 1 + setting % 2;
  port.multicast = (setting & 2) != 0;
  PeerLink link(port.self, keyring_of(port.self), 0, port,
                is_guest(port.self) ? Role::kGuest : Role::kReceiver);
  link.set_budget(2.0 * in.get<std::uint8_t>());
  link.set_ranging_sessions(setting / 16);
  link.set_neighbours(std::array<DeviceId, 6>{3, 4, 5, 6, 7, 8});
  std::uint32_t counter = 0;
  for (int ms = 0; in.remaining() > 0; ms += 8 * in.get<std::uint8_t>()) {
    const LinkTime now{ms * kNsPerMs, gnss::GpsTime{kStartSecond, 0} + ms * 1e-3, 0.02};
    port.arriving = datagram_of(in, port, ms / 1000, ++counter);
    if (std::ranges::any_of(link.poll(now), is_guest, &Received::from)) std::abort();
    if (std::ranges::any_of(link.take_neighbours().value_or(std::vector<DeviceId>()), is_guest)) std::abort();
    if (std::ranges::any_of(link.peers(), is_guest)) std::abort();
    if (!is_guest(port.self)) {
      link.publish({SharedGrid{now.gps.seconds, 'a', Bytes(100)}, {}, {}}, now);
      continue;
    }
    for (const DeviceId host : link.guest().ranging_hosts(now.local))
      link.guest().note_ranging(host, now.local);
    for (const HostTime& time : link.guest().take_times()) {
      if (is_guest(time.from) || time.least_ns > time.most_ns) std::abort();
    }
  }
}

}  // namespace
}  // namespace canopy::link

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  canopy::link::drive({data, size});
  return 0;
}
