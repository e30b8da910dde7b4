// Real daemons among peers that are switched off, cut off, or of another release.
#include <deque>
#include <regex>

#include "daemon/keys/key_file.h"
#include "local_link.h"
#include "standalone/assistant.h"
#include "support/later_release.h"

namespace canopy::daemon {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Not;

class Peers : public LocalLink {
 protected:
  // With its ranging results, and without the recording's list of neighbours.
  Words pooling(int id, const std::string& address) {
    if (start_at_.empty()) start_at_ = std::to_string(standalone::wall_clock_unix_s() + 1);
    std::istringstream recorded(testing::read_text(file(id, ".sensors.jsonl")));
    std::string lines;
    for (std::string line; std::getline(recorded, line);) {
      if (line.find("neighbours") == std::string::npos) lines += line + "\n";
    }
    Words words = playing(id);
    *(std::ranges::find(words, "--udp") + 1) = address;
    return words +
           Words{"--sensors", dir_.write(fmt::format("{}.ranges", id), lines), "--start-at", start_at_};
  }
  void expect_pooling(int devices) {
    for (int id = 1; id <= devices; ++id) watch(id);
    for (int id = 1; id <= devices; ++id) {
      EXPECT_TRUE(await(id, 2, [&](const hal::Output& output) { return output.fix.peers == devices - 1; }))
          << daemons_[id - 1].printed();
    }
  }
  // On the link, where no host has it.
  static std::string absent_address(int number) {
    return ipv6() ? fmt::format("[fe80::1:{:x}%air0]:4710", number)
                  : fmt::format("198.18.{}.{}:4710", 1 + number / 250, 1 + number % 250);
  }
  static bool shell(const std::string& command) {
    return testing::run_program({"sh", "-c", command}).status == 0;
  }
  static bool widens_link() { return shell("ip address add 198.18.0.1/16 dev air0"); }

  std::string start_at_;
  std::deque<Running> daemons_;
};

TEST_P(Peers, ProbesForThousandsThatAreSwitchedOffCostNoMessage) {
  if (!is_inside()) return;
  ASSERT_TRUE(widens_link());
  UdpNetwork receiver(os::parse_udp_address("127.0.0.1:4710"), {});
  UdpNetwork sender(os::parse_udp_address(any_address()), {[&](DeviceId id) {
                      return id == 1 ? receiver.address()
                                     : os::parse_udp_address(absent_address(static_cast<int>(id)));
                    }});
  for (DeviceId id = 2; id < 2002; ++id) {
    sender.probe(id, Bytes(40));
    if (id % 100 != 0) continue;
    sender.send(1, Bytes(240));
    sender.flush();
  }
  ASSERT_EQ(sender.send_errors(), 0);
  EXPECT_EQ(receive(receiver, 20).size(), 20);
}

TEST_P(Peers, RepeatedProbesKeepNoFirstGreetingOut) {
  if (!is_inside()) return;
  ASSERT_TRUE(widens_link());
  UdpNetwork receiver(os::parse_udp_address("127.0.0.1:4710"), {});
  UdpNetwork sender(os::parse_udp_address(any_address()), {[&](DeviceId id) {
                      return id == 1 ? receiver.address()
                                     : os::parse_udp_address(absent_address(static_cast<int>(id)));
                    }});
  for (DeviceId count = 0; count < 2000; ++count) {
    sender.probe(2 + count % 100, Bytes(40));
    sender.flush();
  }
  sender.probe(1, Bytes(40));
  sender.flush();
  ASSERT_EQ(sender.send_errors(), 0);
  EXPECT_EQ(receive(receiver, 1).size(), 1);
}

TEST_P(Peers, DaemonsPoolAndLoseNoDatagramThoughMostOfTheirListIsSwitchedOff) {
  if (!is_inside()) return;
  ASSERT_TRUE(widens_link());
  generate(2, 25, 38);
  std::string peers = "1=127.0.0.1:4701,2=127.0.0.1:4702";
  for (int id = 100; id < 220; ++id) peers += fmt::format(",{}={}", id, absent_address(id));
  for (const int id : {1, 2}) {
    daemons_.emplace_back(pooling(id, fmt::format("{}:470{}", ipv6() ? "[::]" : "0.0.0.0", id)) +
                          Words{"--link-kbit-s", "1000", "--peers", peers});
  }
  expect_pooling(2);
  for (const int id : {1, 2}) {
    EXPECT_TRUE(eventually([&] { return status(id).value("accepted_total", 0) >= 15; }));
    EXPECT_GT(status(id)["sent_total"], 120 + 15);
    EXPECT_EQ(status(id)["send_errors_total"], 0);
  }
}

TEST_P(Peers, AnAccessPointThatIsolatesItsClientsIsNamed) {
  if (!is_inside()) return;
  generate(2, 35, 38);
  ASSERT_TRUE(shell("ip link add name ap type bridge mcast_snooping 0 && ip link set dev ap up"));
  for (const int id : {1, 2}) {
    const std::string join = fmt::format(
        "ip link add name wlan0 type veth peer name port{0} netns {1} && "
        "nsenter -t {1} -n sh -c 'ip link set dev port{0} master ap && "
        "ip link set dev port{0} up type bridge_slave isolated on' && ip link set dev lo up && "
        "ip address add 198.51.100.{0}/24 dev wlan0 && ip address add fe80::a{0}/64 dev wlan0 nodad && "
        "ip link set dev wlan0 up && exec \"$0\" \"$@\"",
        id, ::getpid());
    daemons_.emplace_back(Words{"/usr/bin/env", "unshare", "--net", "sh", "-c", join} +
                              pooling(id, any_address()) + Words{"--multicast", "wlan0"},
                          Words{std::string("PATH=") + std::getenv("PATH")});
  }
  for (const Running& daemon : daemons_)
    ASSERT_TRUE(daemon.prints("may isolate its clients")) << daemon.printed();
  ASSERT_TRUE(
      shell("for port in port1 port2; do ip link set dev $port type bridge_slave isolated off; done"));
  // No problem remains, but for the one that a slow machine gives.
  const std::regex recovered("fixing with peers(; the device is short of CPU[^;\n]*)?\n");
  for (const Running& daemon : daemons_)
    EXPECT_TRUE(eventually([&] { return std::regex_search(daemon.printed(), recovered); }))
        << daemon.printed();
}

INSTANTIATE_TEST_SUITE_P(Ipv4AndIpv6, Peers, ::testing::Bool());

// All datagrams pass through the test, which alters those of the even ids.
class MixedReleases : public Peers {
 protected:
  using Alter = std::function<Bytes(link::Sealer& sender, DeviceId to, ByteView)>;

  void start(int devices, const Alter& alter) {
    generate(devices, 20, 38);
    const auto key = std::get<link::NetworkKey>(read_key_file(dir_ / "network.key"));
    Words peers{"--peers"};
    for (int id = 1; id <= devices; ++id) {
      peers.push_back(fmt::format("{}={}", id, own_address(4800 + id)));
      sealers_.emplace_back(id, link::shared_keyring(key, id));
      relays_.emplace_back(os::parse_udp_address(own_address(4800 + id)), UdpNetwork::Radio{[id](DeviceId) {
                             return os::parse_udp_address(own_address(4700 + id));
                           }});
    }
    for (int id = 1; id <= devices; ++id) daemons_.emplace_back(pooling(id, own_address(4700 + id)) + peers);
    thread_ = std::jthread([this, alter](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
        for (DeviceId to = 1; to <= relays_.size(); ++to) relay(to, alter);
      }
    });
  }

 private:
  void relay(DeviceId to, const Alter& alter) {
    UdpNetwork& network = relays_[to - 1];
    for (ByteView datagram; !(datagram = network.receive()).empty();) {
      const DeviceId from = sealers_[0].unveil(datagram).value_or(link::Sealed{}).header.from;
      network.send(to, from % 2 == 0 ? alter(sealers_.at(from - 1), to, datagram)
                                     : Bytes(datagram.begin(), datagram.end()));
    }
    network.flush();
  }

  std::deque<link::Sealer> sealers_;
  std::deque<UdpNetwork> relays_;
  std::jthread thread_;
};

TEST_F(MixedReleases, HalfOfTheDaemonsSendUnknownSectionsAndAllPool) {
  start(4, testing::with_unknown_sections);
  expect_pooling(4);
  for (int id = 1; id <= 4; ++id) EXPECT_EQ(status(id)["unauthentic_total"], 0);
}

TEST_F(MixedReleases, APeerOfAnotherVersionIsNamed) {
  start(2, [](link::Sealer&, DeviceId, ByteView datagram) {
    Bytes later(datagram.begin(), datagram.end());
    later.at(0) = link::first_byte(link::DatagramType::kUnicast, link::kWireVersion + 1);
    return later;
  });
  ASSERT_TRUE(daemons_[0].prints("another version of the wire format"));
  const nlohmann::json found = status(1);
  EXPECT_THAT(found["problems"], AllOf(Contains("other_version"), Not(Contains("wrong_key"))));
  EXPECT_EQ(found["other_version_device"], 2);
  EXPECT_EQ(found["other_wire_version"], link::kWireVersion + 1);
}

}  // namespace
}  // namespace canopy::daemon
