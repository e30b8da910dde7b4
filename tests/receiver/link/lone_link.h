// One link, whose neighbours the test plays itself with datagrams of its own making.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "link/identity/sealer.h"
#include "mock_cluster.h"

namespace canopy::link::testing {

inline constexpr DeviceId kSelf = 1;
inline constexpr DeviceId kPeer = 300;

class LoneLink : public ::testing::Test, public hal::Network {
 protected:
  LoneLink() { restart(); }

  void send(DeviceId /*to*/, ByteView datagram) override {
    sent.emplace_back(datagram.begin(), datagram.end());
  }
  void flush() override {}
  hal::LinkOffer offer() override { return {.multicast = multicast, .air_mbit_s = air_mbit_s}; }
  ByteView receive() override {
    if (arriving.empty()) return {};
    current = std::move(arriving.front());
    arriving.pop_front();
    return current;
  }

  void restart() {
    link = std::make_unique<PeerLink>(kSelf, keyring, entropy(), *this);
    link->set_budget(300);
  }
  LinkTime now() const {
    LinkTime time{(tick - slept_ticks) * 100 * kNsPerMs,
                  gnss::GpsTime{kStartSecond, 0} + (0.1 * tick + own_error_s), 0.02, own_error_s == 0};
    time.slept_ns = slept_ticks * 100 * kNsPerMs;
    time.may_lack_sleep = may_lack_sleep;
    return time;
  }
  // Of a neighbour that wants the link.
  Header header_of(DeviceId from = kPeer) {
    const Terms terms{.wanted = true, .hearing = true, .rank = 0, .demand = 300, .grant = 300, .ranging = 8};
    const gnss::GpsTime time = gnss::GpsTime{kStartSecond, 0} + (0.1 * tick + peer_error_s);
    Header header{from,  session, ++counter,    static_cast<std::uint32_t>(time.seconds),
                  terms, cast,    time.fraction};
    header.is_signal_time = peer_error_s == 0;
    return header;
  }
  Bytes sealed(const Header& header, const NetworkKey& key = kKey, DeviceId to = kSelf) const {
    return Sealer(header.from, shared_keyring(key, header.from))
        .seal(to, header, encode_message(message, header.second));
  }
  static Bytes greeting(const Header& header) {
    return Sealer(header.from, shared_keyring(kKey, header.from)).seal(kSelf, header, {});
  }
  // The last datagram to that peer, or the last with a challenge.
  Header last_sent_to(DeviceId peer, bool with_challenge = false) const {
    Sealer sealer(peer, shared_keyring(kKey, peer));
    for (auto datagram = sent.rbegin(); datagram != sent.rend(); ++datagram) {
      const std::optional<Opened> opened = sealer.read(kSelf, *datagram);
      if (opened && (opened->header.challenge || !with_challenge)) return opened->header;
    }
    return {};
  }
  // The number of messages that the link hands on, a tenth of a second later.
  std::size_t deliver(const std::vector<Bytes>& datagrams) {
    arriving.insert(arriving.end(), datagrams.begin(), datagrams.end());
    ++tick;
    return link->poll(now()).size();
  }
  void wait(int seconds) {
    for (int i = 0; i < 10 * seconds; ++i) deliver({});
  }
  // Lists the neighbours. Each greets the link by unicast, and echoes its challenge.
  void befriend(const std::vector<DeviceId>& peers) {
    link->set_neighbours(peers);
    const Cast usual = std::exchange(cast, Cast::kUnicast);
    for (const DeviceId peer : peers) deliver({greeting(header_of(peer))});
    wait(1);
    for (const DeviceId peer : peers) echo(peer);
    cast = usual;
  }
  void echo(DeviceId peer) {
    Header header = header_of(peer);
    header.cast = Cast::kUnicast;
    header.echo = last_sent_to(peer, true).challenge;
    header.terms.multicasting = header.terms.multicasting || cast == Cast::kMulticast;
    deliver({greeting(header)});
  }

  Message message{SharedGrid{kStartSecond - 1, 'a', Bytes(100, 0x55)}, {1, 2, 3}, {4, 5}};
  Keyring keyring = certified(kSelf);
  std::mt19937_64 entropy{1};
  std::unique_ptr<PeerLink> link;
  std::deque<Bytes> arriving;
  Bytes current;
  std::vector<Bytes> sent;
  bool multicast = false;  // the network offers it
  double air_mbit_s = 0;
  int tick = 0;
  int slept_ticks = 0;  // of those
  bool may_lack_sleep = false;
  double own_error_s = 0;
  // Of the neighbours.
  double peer_error_s = 0;
  std::uint32_t session = 77;
  std::uint32_t counter = 0;
  Cast cast = Cast::kUnicast;
};

}  // namespace canopy::link::testing
