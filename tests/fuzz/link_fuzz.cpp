// Members that hold the key send anything at all. The device never sends more than its budget.
#include <cstdlib>
#include <map>
#include <utility>

#include "base/bytes.h"
#include "link/identity/sealer.h"
#include "link/peer_link.h"
#include "link/pips.h"

namespace canopy::link {
namespace {

constexpr NetworkKey kKey = {1};
constexpr std::uint32_t kStartSecond = 1'400'000'000;
constexpr DeviceId kSelf = 1;
constexpr int kBudgetKbitS = 30;

constexpr DeviceId kDevices = 32;

Sealer& sealer_of(DeviceId id) {
  static std::map<DeviceId, Sealer> sealers;
  if (!sealers.contains(id)) sealers.try_emplace(id, id, shared_keyring(kKey, id));
  return sealers.at(id);
}

bool opens(DeviceId to, ByteView datagram) {
  const std::optional<Sealed> sealed = sealer_of(to).unveil(datagram);
  return sealed && sealer_of(to).open(*sealed);
}

struct Port : hal::Network {
  hal::LinkOffer offered;
  Bytes arriving;
  Bytes current;
  int second = 0;
  std::map<int, std::size_t> window_bytes;  // by the window's last second

  void send(DeviceId to, ByteView datagram) override {
    if (!opens(to, datagram)) std::abort();
    count(datagram);
  }
  // A pip is not sealed, and must be exactly this device's for this second.
  bool is_own_pip(ByteView datagram) const {
    const auto stamp = static_cast<std::uint32_t>(kStartSecond + second);
    const Secret* const key = sealer_of(kSelf).alias_key(stamp);
    return key != nullptr && std::ranges::equal(datagram, make_pip(*key, kSelf, stamp));
  }
  void count(ByteView datagram) {
    for (int last = second; last < second + 4; ++last) {
      window_bytes[last] += datagram.size() + hal::kIpUdpHeaderBytes;
      if (window_bytes[last] > 5 * kBudgetKbitS * 125) std::abort();
    }
  }
  void send_to_group(hal::GroupId /*group*/, ByteView datagram) override {
    if (is_own_pip(datagram)) return count(datagram);
    send(kSelf + 1, datagram);
  }
  void set_groups(std::span<const hal::GroupId> groups) override {
    if (groups.size() > hal::kMaxGroups || !std::ranges::is_sorted(groups)) std::abort();
  }
  hal::LinkOffer offer() override { return offered; }
  void flush() override {}
  ByteView receive() override {
    current = std::exchange(arriving, {});
    return current;
  }
};

Bytes member_datagram(ByteReader& in, int second) {
  const auto byte = [&] { return in.get<std::uint8_t>(); };
  Header header{byte() % kDevices,
                byte(),
                byte(),
                kStartSecond + second + in.get<std::int8_t>() / 8,
                {byte() > 0, byte() > 0, byte(), byte() * 4, byte() * 4, byte(), byte() > 127, byte() > 127,
                 byte() > 127},
                byte() > 127 ? Cast::kMulticast : Cast::kUnicast};
  // The link's seed is zero, so its challenges count up from zero.
  if (byte() > 127) header.challenge = byte();
  if (byte() > 127) header.echo = byte();
  return sealer_of(header.from).seal(kSelf, header, in.get_bytes(byte()));
}

void drive(ByteView input) {
  Port port;
  PeerLink link(kSelf, shared_keyring(kKey, kSelf), 0, port);
  link.set_budget(kBudgetKbitS);
  ByteReader in(input);
  for (int ms = 0; in.remaining() > 0; ms += 4 * in.get<std::uint8_t>()) {
    port.second = ms / 1000;
    const LinkTime now{ms * kNsPerMs, gnss::GpsTime{kStartSecond, 0} + ms * 1e-3, 0.02};
    const auto action = in.get<std::uint8_t>();
    const SharedGrid grid{now.gps.seconds, 'a', Bytes(action)};
    if (action % 8 == 0) {
      std::vector<DeviceId> neighbours;
      for (const std::uint8_t id : in.get_bytes(action / 8)) neighbours.push_back(id % kDevices);
      link.set_neighbours(neighbours);
    } else if (action % 8 == 1) {
      link.note_signal(action > 32);
      link.publish({grid, Bytes(action), {}}, now);
    } else if (action % 32 == 3) {
      port.offered = {(action & 32) != 0, (action & 64) != 0, action >= 128 ? 6.0 : 0.0};
    } else if (action % 32 == 4) {
      // Not sealed: bulk data, another version, or noise.
      const ByteView raw = in.get_bytes(in.get<std::uint8_t>());
      port.arriving.assign(raw.begin(), raw.end());
    } else {
      port.arriving = member_datagram(in, port.second);
    }
    link.poll(now);
  }
}

}  // namespace
}  // namespace canopy::link

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::link;
  if (opens(kSelf, {data, size})) std::abort();
  drive({data, size});
  return 0;
}
