// No reader or sender, however it behaves, makes the device's thread wait.
#include <linux/tcp.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "client/json.h"
#include "daemon/ports/last_words.h"
#include "daemon/ports/publisher.h"
#include "daemon/ports/status_port.h"
#include "daemon/ports/udp_network.h"
#include "formats/nmea.h"
#include "os/deadline_message.h"
#include "store/alignments.h"
#include "support.h"
#include "support/expected_failure.h"
#include "support/outputs.h"

namespace {
// The next sendmsg of this thread starts so much later, as in a process that is paused just before it.
thread_local std::chrono::milliseconds pause_before_sending{};
}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker chooses these names.
extern "C" ssize_t __real_sendmsg(int socket, const msghdr* header, int flags);

extern "C" ssize_t __wrap_sendmsg(int socket, const msghdr* header, int flags) {
  std::this_thread::sleep_for(std::exchange(pause_before_sending, {}));
  return __real_sendmsg(socket, header, flags);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

// Without exactly what the NMEA port sends each second until its first line.
std::string after_undated(std::string text) {
  for (Epoch count = 0; count < 600; ++count) {
    std::string undated;
    formats::append_undated_nmea(undated, count);
    if (text.starts_with(undated)) text.erase(0, undated.size());
  }
  return text;
}

class Ports : public ::testing::Test {
 protected:
  void serve() {
    for (int turn = 0; turn < 4; ++turn) poller_.wait_until(0);
  }
  os::Descriptor connect() {
    os::Descriptor socket = os::connect_stream(endpoint_);
    serve();
    return socket;
  }

  testing::Scratch dir_;
  os::Endpoint endpoint_{dir_ / "socket"};
  Poller poller_;
};

TEST_F(Ports, ClientThatNeverReadsIsDroppedAndCostsOthersNothing) {
  Broadcaster port(endpoint_);
  poller_.watch(port.fd(), [&] { port.accept(); });
  const os::Descriptor stuck = connect();
  const os::Descriptor reader = connect();
  const std::string line(4000, 'x');
  for (int epoch = 0; epoch < 5000; ++epoch) {
    port.send(line);
    ASSERT_EQ(drain(reader), line);
  }
  EXPECT_EQ(port.counts().connected, 1);
}

TEST_F(Ports, ClientsAreLimitedButThoseThatLeftMakeRoom) {
  Broadcaster port(endpoint_);
  poller_.watch(port.fd(), [&] { port.accept(); });
  std::vector<os::Descriptor> clients(Broadcaster::kMaxClients + 5);
  for (os::Descriptor& client : clients) client = connect();
  EXPECT_EQ(port.counts().connected, Broadcaster::kMaxClients);
  clients.clear();
  const os::Descriptor newcomer = connect();
  port.send("hello");
  EXPECT_EQ(drain(newcomer), "hello");
}

TEST_F(Ports, ReaderThatStallsIsDroppedWithTwoEpochsAtMost) {
  for (const std::string& name : {endpoint_.text(), own_address(10111)}) {
    std::int64_t now_ns = 0;
    Broadcaster port(os::Endpoint(name), {}, [&] { return now_ns; });
    const os::Descriptor stalled = os::connect_stream(os::Endpoint(name));
    const os::Descriptor polling = os::connect_stream(os::Endpoint(name));
    ASSERT_TRUE(eventually([&] { return port.accept(), port.counts().connected == 2; }));
    for (const char* epoch : {"1", "2", "3", "4"}) {
      now_ns += kNsPerSecond;
      port.send(epoch);
      ASSERT_TRUE(eventually([&] { return drain(polling) == epoch; })) << name;
    }
    EXPECT_EQ(drain(stalled), "12") << name;
    EXPECT_EQ(port.counts().connected, 1);
    EXPECT_EQ(port.counts().dropped, 1);
  }
}

TEST_F(Ports, ReaderThatHasShutDownItsSendingSideIsTreatedLikeAnyOther) {
  for (const std::string& name : {endpoint_.text(), own_address(10111)}) {
    std::int64_t now_ns = 0;
    Broadcaster port(os::Endpoint(name), {}, [&] { return now_ns; });
    std::vector<os::Descriptor> readers;
    while (readers.size() < Broadcaster::kMaxClients) {
      ::shutdown(readers.emplace_back(os::connect_stream(os::Endpoint(name))).get(), SHUT_WR);
      ASSERT_TRUE(eventually([&] { return port.accept(), port.counts().connected == readers.size(); }));
    }
    const os::Descriptor one_too_many = os::connect_stream(os::Endpoint(name));
    port.accept();
    for (const char* epoch : {"1", "2", "3", "4"}) {
      now_ns += kNsPerSecond;
      port.send(epoch);
      ASSERT_TRUE(eventually([&] { return drain(readers[0]) == epoch; })) << name;
    }
    EXPECT_EQ(drain(readers[1]), "12") << name;
    EXPECT_EQ(port.counts().dropped, Broadcaster::kMaxClients - 1) << name;
  }
}

// Gives loopback a second address, in place of the one that this function gave it before.
void set_second_address(const std::string& ip) {
  const os::Descriptor control(::socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{};
  std::string_view("lo").copy(request.ifr_name, IFNAMSIZ);
  request.ifr_flags = IFF_UP;
  ASSERT_EQ(::ioctl(control.get(), SIOCSIFFLAGS, &request), 0);
  std::string_view("lo:1").copy(request.ifr_name, IFNAMSIZ);
  const sockaddr_in address = os::to_sockaddr(os::parse_udp_address(ip + ":0"));
  std::memcpy(&request.ifr_addr, &address, sizeof address);
  ASSERT_EQ(::ioctl(control.get(), SIOCSIFADDR, &request), 0);
}

TEST(Datagrams, StartWithNoRouteAndOutlastAChangeOfAddress) {
  bool isolated = false;
  // Only this thread enters the new network namespace.
  std::thread([&] {
    isolated = ::unshare(CLONE_NEWNET) == 0;
    if (!isolated) return;
    const os::Descriptor reader = os::bind_udp(os::parse_udp_address("0.0.0.0:10110"));
    // On loopback, every address of an interface's network is this machine's.
    Broadcaster port(os::parse_udp_address("192.0.2.1:10110"));
    port.send("lost");
    EXPECT_EQ(port.counts().send_errors, 1);
    for (const char* own : {"192.0.2.10", "192.0.2.11"}) {
      set_second_address(own);
      port.send_by(os::boottime_ns() + 100 * kNsPerSecond, own, "late");
      EXPECT_TRUE(eventually([&] { return drain(reader) == own; }));
    }
  }).join();
  if (!isolated) GTEST_SKIP() << "this user may not make a network namespace";
}

TEST(Datagrams, TheLastWordsOutlastAChangeOfAddress) {
  bool isolated = false;
  std::thread([&] {
    isolated = ::unshare(CLONE_NEWNET) == 0;
    if (!isolated) return;
    const os::Descriptor reader = os::bind_udp(os::parse_udp_address("0.0.0.0:10110"));
    std::optional<LastWords> last_words(std::in_place, os::parse_udp_address("192.0.2.255:10110"), "gone");
    for (const char* own : {"192.0.2.10", "192.0.2.11"}) {
      set_second_address(own);
      last_words->arm();
    }
    last_words.reset();
    sockaddr_in source{};
    socklen_t size = sizeof source;
    std::array<char, 8> text{};
    ASSERT_TRUE(eventually(
        [&] {
          return ::recvfrom(reader.get(), text.data(), text.size(), 0, reinterpret_cast<sockaddr*>(&source),
                            &size) > 0;
        },
        10));
    EXPECT_EQ(ntohl(source.sin_addr.s_addr) & 255, 11);
  }).join();
  if (!isolated) GTEST_SKIP() << "this user may not make a network namespace";
}

TEST(Datagrams, ReachABroadcastAddress) {
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("127.255.255.255:0"));
  Broadcaster port(os::bound_address(reader));
  port.send("to all");
  ASSERT_EQ(port.counts().send_errors, 0);
  EXPECT_TRUE(eventually([&] { return drain(reader) == "to all"; }));
}

TEST(Datagrams, AReaderThatStallsFindsTwoEpochsAtMostAndThenTheLastWords) {
  for (const auto& [bound, sent_to] : {std::pair{"127.0.0.1", "127.0.0.1"},
                                       {"0.0.0.0", "127.0.0.1"},
                                       {"127.0.0.1", "[::ffff:127.0.0.1]"},
                                       {"[::ffff:127.255.255.255]", "127.255.255.255"},
                                       {"127.255.255.255", "127.255.255.255"}}) {
    const os::Descriptor reader = os::bind_udp(os::parse_udp_address(fmt::format("{}:0", bound)));
    std::int64_t now_ns = 0;
    Broadcaster port(os::parse_udp_address(fmt::format("{}:{}", sent_to, os::bound_address(reader).port)),
                     "!", [&] { return now_ns; });
    for (int stalls = 0; stalls < 2; ++stalls) {
      for (const char* epoch : {"1", "2", "3", "4", "5"}) {
        now_ns += kNsPerSecond;
        port.send_by(os::boottime_ns() + 100 * kNsPerSecond, epoch, "late");
      }
      EXPECT_EQ(drain(reader), "12!") << bound;
      EXPECT_EQ(port.counts().dropped, stalls + 1);
    }
  }
}

TEST(Datagrams, ASlowReaderFallsNoFurtherBehindThanOneThatStalls) {
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("127.0.0.1:0"));
  std::int64_t now_ns = 0;
  Broadcaster port(os::bound_address(reader), "!", [&] { return now_ns; });
  for (int epoch = 0; epoch < 60; ++epoch) {
    now_ns += kNsPerSecond;
    port.send(fmt::format("{:<900}", epoch));
    std::array<char, 8> text{};
    if (epoch % 2 == 0 || ::recv(reader.get(), text.data(), text.size() - 1, 0) <= 1) continue;
    EXPECT_GE(std::stoi(text.data()), epoch - 3);
  }
}

TEST(Datagrams, APromptReaderThatAnotherSenderKeepsBusyGetsEveryEpoch) {
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("127.0.0.1:0"));
  std::int64_t now_ns = 0;
  Broadcaster port(os::bound_address(reader), "!", [&] { return now_ns; });
  Broadcaster compass(os::bound_address(reader));
  for (int epoch = 0; epoch < 6; ++epoch) {
    compass.send("north");
    now_ns += kNsPerSecond;
    port.send_by(os::boottime_ns() + 100 * kNsPerSecond, "fix", "late");
    EXPECT_EQ(drain(reader), "northfix");
  }
}

TEST(Datagrams, APromptReaderGetsEveryEpochThoughAnotherSendersDatagramsOutweighThem) {
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("127.0.0.1:0"));
  std::int64_t now_ns = 0;
  Broadcaster port(os::bound_address(reader), "!", [&] { return now_ns; });
  Broadcaster compass(os::bound_address(reader), "", [] { return 0; });
  for (int epoch = 0; epoch < 6; ++epoch) {
    for (int k = 0; k < 8; ++k) compass.send("n");
    now_ns += kNsPerSecond;
    port.send("fix");
    compass.send("n");
    EXPECT_EQ(drain(reader), "nnnnnnnnfixn");
    compass.send("n");
    port.watch();
    drain(reader);
  }
}

TEST(Datagrams, AReaderThatSharesItsPortGetsEpochsAgainAfterAStall) {
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("127.0.0.1:0"));
  std::int64_t now_ns = 0;
  Broadcaster port(os::bound_address(reader), "!", [&] { return now_ns; });
  Broadcaster compass(os::bound_address(reader), "", [] { return 0; });
  std::string found;
  for (int epoch = 0; epoch < 8; ++epoch) {
    now_ns += kNsPerSecond;
    port.send("fix");
    if (epoch >= 2) found = drain(reader);
    for (int k = 0; k < 8; ++k, port.watch()) compass.send("n");
  }
  EXPECT_EQ(found, "nnnnnnnnfix");
}

TEST(Datagrams, WhatEarlierPortsLeftUnreadMakesNoLaterEpochOld) {
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("127.0.0.1:0"));
  std::int64_t now_ns = 0;
  for (int left = 0; left < 8; ++left)
    Broadcaster(os::bound_address(reader)).send(fmt::format("{:<900}", '!'));
  Broadcaster port(os::bound_address(reader), "!", [&] { return now_ns; });
  int timely = 0;
  for (int epoch = 0; epoch < 40; ++epoch) {
    now_ns += kNsPerSecond;
    // A daemon has no fix in its first seconds.
    port.send(fmt::format("{:<900}", epoch < 2 ? "!" : std::to_string(epoch)));
    std::array<char, 8> text{};
    if (::recv(reader.get(), text.data(), text.size() - 1, 0) <= 0 || text[0] == '!') continue;
    EXPECT_GE(std::stoi(text.data()), epoch - 1);
    ++timely;
  }
  EXPECT_GE(timely, 25);
}

TEST(Datagrams, AStallShowsBehindTheUnspecifiedAddressAndInASharedPort) {
  for (int pair = 0; pair < 12; ++pair) {
    std::vector<os::Descriptor> readers;
    os::UdpAddress address = os::parse_udp_address("127.0.0.1:0");
    for (int k = 0; k < 2; ++k) {
      const os::Descriptor& reader = readers.emplace_back(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
      const int on = 1;
      ::setsockopt(reader.get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
      const os::SocketAddress own(address);
      ASSERT_EQ(::bind(reader.get(), own.get(), own.size()), 0);
      address = os::bound_address(reader);
    }
    if (pair % 2 == 0) address.ip = 0;
    std::int64_t now_ns = 0;
    Broadcaster port(address, "!", [&] { return now_ns; });
    for (const char* epoch : {"1", "2", "3", "4", "5"}) {
      now_ns += kNsPerSecond;
      port.send(epoch);
    }
    EXPECT_EQ(drain(readers[0]) + drain(readers[1]), "12!") << pair;
  }
}

TEST(Datagrams, AnyReaderOfABroadcastThatStallsFindsTwoEpochsAtMost) {
  for (const std::size_t stalled : {0, 1}) {
    std::vector<os::Descriptor> readers;
    os::UdpAddress address = os::parse_udp_address("127.255.255.255:0");
    for (int k = 0; k < 2; ++k)
      address = os::bound_address(readers.emplace_back(os::bind_udp(address, os::PortUse::kShared)));
    std::int64_t now_ns = 0;
    Broadcaster port(address, "!", [&] { return now_ns; });
    for (const char* epoch : {"1", "2", "3", "4", "5"}) {
      now_ns += kNsPerSecond;
      port.send(epoch);
      drain(readers[1 - stalled]);
    }
    EXPECT_EQ(drain(readers[stalled]), "12!") << stalled;
  }
}

TEST(PublicPort, TakesNoPromptReaderOnThisMachineForStalledWhenItsBufferShrinks) {
  bool isolated = false;
  std::thread([&] {
    isolated = ::unshare(CLONE_NEWNET) == 0;
    if (!isolated) return;
    set_second_address("192.0.2.10");
    const os::Endpoint endpoint("192.0.2.10:10110");
    Broadcaster port(endpoint);
    const os::Descriptor reader = os::connect_stream(endpoint);
    ASSERT_TRUE(eventually([&] { return port.accept(), port.counts().connected == 1; }));
    const int bytes = 8192;
    ::setsockopt(reader.get(), SOL_SOCKET, SO_RCVBUF, &bytes, sizeof bytes);
    const std::string fix(4200, 'F');
    for (int epoch = 0; epoch < 8; ++epoch) {
      port.send_by(os::boottime_ns() + 100 * kNsPerSecond, fix, "missed");
      std::this_thread::sleep_for(std::chrono::milliseconds(100));  // past a delayed acknowledgement
      ASSERT_EQ(drain(reader).size(), fix.size()) << epoch;
    }
  }).join();
  if (!isolated) GTEST_SKIP() << "this user may not make a network namespace";
}

// A port whose connections lie in a network namespace that the sending thread cannot see into.
class RemoteReaders : public ::testing::Test {
 protected:
  void SetUp() override {
    std::thread([&] {
      if (::unshare(CLONE_NEWNET) != 0) return;
      set_second_address("192.0.2.10");
      const os::Endpoint endpoint("192.0.2.10:10110");
      port_.emplace(endpoint, Door{}, [&] { return now_ns_; });
      stalled_ = os::connect_stream(endpoint);
      prompt_ = os::connect_stream(endpoint);
      EXPECT_TRUE(eventually([&] { return port_->accept(), port_->counts().connected == 2; }));
    }).join();
    if (!port_) GTEST_SKIP() << "this user may not make a network namespace";
  }
  void send(const std::string& epoch) {
    now_ns_ += kNsPerSecond;
    port_->send(epoch);
    EXPECT_TRUE(eventually([&] { return drain(prompt_) == epoch; }));
    std::this_thread::sleep_for(std::chrono::milliseconds(250));  // past any delayed acknowledgement
  }
  // All that a reader's kernel has told the port's: how much has arrived, and how much more may.
  static std::string heard_from(const os::Descriptor& reader) {
    const std::uint16_t number = os::bound_address(reader).port;
    for (int fd = 0; fd < 1024; ++fd) {
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      if (::getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) != 0 || peer.sin_family != AF_INET ||
          ntohs(peer.sin_port) != number)
        continue;
      tcp_info info{};
      size = sizeof info;
      EXPECT_EQ(::getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size), 0);
      return fmt::format("{} bytes acknowledged, {} received, window {}", info.tcpi_bytes_acked,
                         info.tcpi_bytes_received, info.tcpi_snd_wnd);
    }
    ADD_FAILURE() << "the port has no connection from " << number;
    return "";
  }

  std::int64_t now_ns_ = 0;
  std::optional<Broadcaster> port_;
  os::Descriptor stalled_;
  os::Descriptor prompt_;
};

TEST_F(RemoteReaders, OneThatStallsOnLongLinesGetsNoMoreFixesUntilItHasReadThem) {
  const std::string fix = "F" + std::string(4200, '.') + "\n";
  const auto send_fixes = [&](int count) {
    for (int k = 0; k < count; ++k) {
      now_ns_ += kNsPerSecond;
      port_->send_by(os::boottime_ns() + 100 * kNsPerSecond, fix, "missed\n");
      std::this_thread::sleep_for(std::chrono::milliseconds(250));  // past any delayed acknowledgement
      EXPECT_EQ(drain(prompt_), fix);
    }
    return drain(stalled_);
  };
  const std::string found = send_fixes(12);
  EXPECT_LE(std::ranges::count(found, 'F'), 4);
  EXPECT_EQ(std::ranges::count(found, '\n'), 12);
  send_fixes(1);
  EXPECT_EQ(send_fixes(1), fix);
}

TEST_F(RemoteReaders, OneThatStallsAgainAndAgainFindsNoMoreOldFixesThanAtFirst) {
  const std::string fix = "F" + std::string(4200, '.') + "\n";
  const std::string missed = std::string(200, '.') + "\n";
  const auto send_fixes = [&](int count) {
    for (int k = 0; k < count; ++k) {
      now_ns_ += kNsPerSecond;
      port_->send_by(os::boottime_ns() + 100 * kNsPerSecond, fix, missed);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));  // past a delayed acknowledgement
      drain(prompt_);
    }
    return std::ranges::count(drain(stalled_), 'F');
  };
  for (const int stall : {12, 12, 20}) {
    for (int k = 0; k < 12; ++k) send_fixes(1);
    ASSERT_EQ(send_fixes(1), 1);
    EXPECT_LE(send_fixes(stall), 4);
  }
  EXPECT_EQ(port_->counts().dropped, 1);
}

TEST_F(RemoteReaders, OpenAPromptOneThatLowersItsBufferKeepsItsFixes) {
  const int bytes = 8192;
  ::setsockopt(prompt_.get(), SOL_SOCKET, SO_RCVBUF, &bytes, sizeof bytes);
  std::ptrdiff_t fixes = 0;
  for (int epoch = 0; epoch < 8; ++epoch) {
    port_->send_by(os::boottime_ns() + 100 * kNsPerSecond, "F" + std::string(4200, '.'), "missed");
    std::this_thread::sleep_for(std::chrono::milliseconds(100));  // past a delayed acknowledgement
    fixes += std::ranges::count(drain(prompt_), 'F');
  }
  testing::expect_failure("fixes", [&] { EXPECT_EQ(fixes, 8); });
}

TEST_F(RemoteReaders, OpenOneThatStallsIsDroppedWithTwoEpochsAtMost) {
  for (const char* epoch : {"1", "2", "3", "4"}) send(epoch);
  testing::expect_failure("\"1234\"", [&] { EXPECT_EQ(drain(stalled_), "12"); });
}

// The twin of the test above: any rule that drops the stalled reader drops the prompt one too. It holds for
// epochs of NMEA's size.
TEST_F(RemoteReaders, OneThatKeepsUpLooksTheSameAsOneThatStalls) {
  constexpr std::size_t kNmeaEpochBytes = 900;
  for (const char epoch : {'1', '2', '3', '4'}) {
    send(std::string(kNmeaEpochBytes, epoch));
    EXPECT_TRUE(eventually([&] { return heard_from(prompt_) == heard_from(stalled_); }))
        << heard_from(prompt_) << " against " << heard_from(stalled_);
  }
  EXPECT_EQ(port_->counts().connected, 2);
}

// Lines of JSON's size do shrink the window that a stalled reader on Linux offers. Their twin is a reader
// that sees each line in time by peeking, and takes them off its queue later.
TEST_F(RemoteReaders, OneThatPeeksAtLongLinesLooksTheSameAsOneThatStalls) {
  constexpr std::size_t kJsonLineBytes = 4200;
  std::string sent;
  for (const char epoch : {'1', '2', '3', '4'}) {
    sent += std::string(kJsonLineBytes, epoch);
    now_ns_ += kNsPerSecond;
    port_->send(std::string(kJsonLineBytes, epoch));
    std::string seen(sent.size(), 0);
    EXPECT_TRUE(eventually([&] {
      return ::recv(prompt_.get(), seen.data(), seen.size(), MSG_PEEK | MSG_DONTWAIT) > 0 && seen == sent;
    }));
    std::this_thread::sleep_for(std::chrono::milliseconds(250));  // past any delayed acknowledgement
    EXPECT_TRUE(eventually([&] { return heard_from(prompt_) == heard_from(stalled_); }))
        << heard_from(prompt_) << " against " << heard_from(stalled_);
  }
  EXPECT_EQ(port_->counts().connected, 2);
}

TEST_F(Ports, MessageWhoseSenderPausesPastItsDeadlineIsNotSent) {
  const os::Descriptor listener = os::listen_stream(endpoint_);
  const os::Descriptor reader = os::connect_stream(endpoint_);
  const os::Descriptor writer = os::accept_stream(listener);
  EXPECT_EQ(os::DeadlineMessage("early", os::boottime_ns() + 100 * kNsPerSecond).send(writer), 5);
  os::DeadlineMessage message("late", os::boottime_ns() + 20 * kNsPerMs);
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_EQ(message.send(writer), 0);
  EXPECT_EQ(drain(reader), "early");
}

// After an empty datagram gpsd reads no more, and keeps its last fix.
TEST_F(Ports, ADeadlineThatPassesInsideTheSendGivesNoEmptyDatagram) {
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("127.0.0.1:0"));
  Broadcaster port(os::bound_address(reader));
  pause_before_sending = std::chrono::milliseconds(400);
  port.send_by(os::boottime_ns() + 100 * kNsPerMs, "valid", "invalid");
  pause_before_sending = {};
  std::array<char, 16> first{};
  ASSERT_TRUE(eventually([&] { return ::recv(reader.get(), first.data(), 15, MSG_DONTWAIT) >= 0; }));
  EXPECT_STREQ(first.data(), "invalid");
  EXPECT_EQ(port.counts().send_errors, 0);
}

TEST_F(Ports, LateFixLeavesTheDaemonAsMissedInBothFormats) {
  const std::int64_t start_ns = os::monotonic_ns();
  constexpr LocalNs kFarOff = 100 * kNsPerSecond;
  frontend::Feeder feeder(1);
  feeder.set_clock(start_ns, 0);
  frontend::Receiver clock(feeder.path(), [&] { return start_ns + 1000; });
  Options options;
  options.listen = endpoint_.text();
  const os::Endpoint nmea_endpoint(dir_ / "nmea");
  NmeaPort nmea_port(nmea_endpoint.text());
  Publisher publisher(options, clock, poller_, &nmea_port);
  const os::Descriptor nmea = os::connect_stream(nmea_endpoint);
  ASSERT_TRUE(eventually([&] { return nmea_port.counts().connected == 1; }));
  const os::Descriptor json = connect();
  const auto next_sentences = [&] {
    std::string text;
    eventually([&] { return !(text = drain(nmea)).empty(); });
    return text;
  };

  publisher.emit(testing::some_fix(1), kFarOff);
  const client::Line line = client::parse_json(drain(json));
  EXPECT_EQ(line.output.status, hal::Status::kFix);
  EXPECT_EQ(line.due_monotonic_ns, start_ns + kFarOff);
  std::string first;
  eventually([&] { return !(first = after_undated(next_sentences())).empty(); });
  EXPECT_THAT(first, AllOf(HasSubstr("4736.00000"), Not(HasSubstr(",V,"))));

  // The first is late by the device's clock. The second passes that test, as if the pause came just after it.
  for (const LocalNs due : {999, 1000}) {
    publisher.emit(testing::some_fix(due), due);
    std::string lines;
    const std::string wanted = fmt::format(R"({{"device":"7","epoch":{},)", due);
    ASSERT_TRUE(eventually([&] {
      publisher.flush();
      return (lines += drain(json)).find(wanted) != std::string::npos && lines.ends_with('\n');
    }));
    EXPECT_EQ(client::parse_json(lines.substr(lines.find(wanted))).output.reason_code, hal::Reason::kLate);
    EXPECT_THAT(lines, Not(HasSubstr("lat_deg")));
    EXPECT_EQ(std::ranges::count(lines, '\n'), due == 999 ? 998 : 1);  // one for each epoch
    if (due == 999) {
      EXPECT_THAT(next_sentences(), AllOf(HasSubstr(",V,"), Not(HasSubstr("4736"))));
    }
  }
  EXPECT_THAT(next_sentences(), AllOf(HasSubstr(",V,"), Not(HasSubstr("4736"))));
}

TEST_F(Ports, AuditedFixWaitsForItsAlignment) {
  frontend::Feeder feeder(1);
  feeder.set_clock(os::monotonic_ns(), 0);
  frontend::Receiver clock(feeder.path());
  Options options;
  options.listen = endpoint_.text();
  options.audit = dir_ / "audit/7.alignments";
  Publisher publisher(options, clock, poller_, nullptr);
  const os::Descriptor json = connect();

  publisher.emit(testing::some_fix(1), 100 * kNsPerSecond);
  EXPECT_EQ(drain(json), "");
  publisher.keep_alignment(1, Bytes(9, 1));
  EXPECT_EQ(client::parse_json(drain(json)).output.status, hal::Status::kFix);
  EXPECT_EQ(store::find_fixes(options.audit, 1).at(0).alignment, Bytes(9, 1));
  EXPECT_EQ(std::filesystem::status(options.audit).permissions(), std::filesystem::perms{0600});
}

TEST_F(Ports, StatusAnswersPastVisitorsThatSayNothing) {
  Status status;
  status.last = {5, hal::Reason::kWeakSignal};
  const StatusPort port(endpoint_, poller_, [&] { return status; });
  std::vector<os::Descriptor> idle(StatusPort::kMaxVisits + 32);
  for (os::Descriptor& visitor : idle) visitor = connect();
  const auto ask = [&](const Words& pieces) {
    const os::Descriptor socket = connect();
    for (const std::string& piece : pieces) {
      ::send(socket.get(), piece.data(), piece.size(), MSG_NOSIGNAL);
      serve();
    }
    return drain(socket);
  };
  EXPECT_THAT(ask({"GET /met", "rics HTTP/1.1\r\nHost: x\r\n", "\r\n"}),
              HasSubstr(R"(reason_code="weak_signal")"));
  EXPECT_THAT(ask({"GET /metrics?x=1 HTTP/1.1\r\n\r\n"}), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(ask({"GET /other HTTP/1.1\r\n\r\n"}), StartsWith("HTTP/1.1 404"));
  EXPECT_EQ(ask({std::string(20'000, 'x'), "\r\n\r\n"}), "");
}

TEST_F(Ports, TheMetricsSocketIsOpenToAllWhateverTheUmask) {
  const mode_t before = ::umask(022);
  const StatusPort port(endpoint_, poller_, [] { return Status{}; });
  ::umask(before);
  EXPECT_EQ(std::filesystem::status(endpoint_.text()).permissions(), std::filesystem::perms{0666});
}

TEST_F(Ports, ScrapesThatConnectTogetherAreAllAnswered) {
  const StatusPort port(endpoint_, poller_, [] { return Status{}; });
  std::vector<os::Descriptor> scrapers(64);
  for (os::Descriptor& scraper : scrapers) scraper = connect();
  for (const os::Descriptor& scraper : scrapers) {
    constexpr std::string_view kRequest = "GET /metrics HTTP/1.1\r\n\r\n";
    ::send(scraper.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL);
    serve();
    EXPECT_THAT(drain(scraper), StartsWith("HTTP/1.1 200"));
  }
}

TEST(Udp, CarriesBatchesAndPassesOverWhatItCannotSendOrTake) {
  UdpNetwork receiver(os::parse_udp_address("0"), {});
  UdpNetwork sender(os::parse_udp_address("0"), {[&](DeviceId id) -> std::optional<os::UdpAddress> {
                      if (id == 3) return {};
                      return id == 1 ? receiver.address() : os::parse_udp_address("0");
                    }});
  const os::Descriptor stranger = os::bind_udp(os::parse_udp_address("0"));
  const sockaddr_in to = os::to_sockaddr(receiver.address());
  for (const std::size_t size : {std::size_t{0}, hal::kMaxDatagramBytes + 1}) {
    ::sendto(stranger.get(), Bytes(size + 1).data(), size, 0, reinterpret_cast<const sockaddr*>(&to),
             sizeof to);
  }
  std::vector<Bytes> sent;
  for (std::uint8_t k = 0; k < 100; ++k) {
    for (const DeviceId unreachable : {2, 3}) sender.send(unreachable, Bytes(10));
    sender.send(1, sent.emplace_back(k + 1, k));
  }
  sender.flush();
  EXPECT_EQ(sender.send_errors(), 200);

  std::vector<Bytes> received;
  eventually([&] {
    for (ByteView view; !(view = receiver.receive()).empty();)
      received.emplace_back(view.begin(), view.end());
    return received.size() >= sent.size();
  });
  EXPECT_THAT(received, ::testing::UnorderedElementsAreArray(sent));
}

}  // namespace
}  // namespace canopy::daemon
