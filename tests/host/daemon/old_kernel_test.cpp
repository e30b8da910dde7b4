// The ports on a kernel, or in a container, that lacks a system call.
#include <linux/filter.h>
#include <linux/netlink.h>
#include <linux/seccomp.h>
#include <linux/tcp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "daemon/ports/kernel_lacks.h"
#include "daemon/ports/nmea_port.h"
#include "store/folder_disk.h"
#include "support.h"

namespace canopy::daemon {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct Lack {
  std::uint32_t call;
  int error;
  // The call fails only with this value in one argument, unless the mask is zero.
  std::uint32_t argument = 0;
  std::uint32_t value = 0;
  std::uint32_t mask = 0;
};

constexpr Lack kCloseRange{SYS_close_range, ENOSYS};
constexpr Lack kDiagnostics{SYS_socket, EPROTONOSUPPORT, 2, NETLINK_SOCK_DIAG, ~0U};
// Here the socket opens, and each question on it fails. No other message has a question's 72 bytes.
constexpr Lack kHandlers{SYS_sendto, ENOENT, 2, 72, ~0U};
constexpr Lack kFiles{SYS_openat, ENOENT};
constexpr Lack kTcpInfo{SYS_getsockopt, ENOPROTOOPT, 2, TCP_INFO, ~0U};

// Runs `body` in a thread of its own, whose filters end with it.
void without(const std::vector<Lack>& lacks, const std::function<void()>& body) {
  bool is_filtered = false;
  std::thread([&] {
    for (const Lack& lack : lacks) {
      const auto argument_at = static_cast<std::uint32_t>(offsetof(seccomp_data, args) + 8UL * lack.argument);
      auto steps = std::to_array<sock_filter>({
          BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, lack.call, 0, 4),
          BPF_STMT(BPF_LD | BPF_W | BPF_ABS, argument_at),
          BPF_STMT(BPF_ALU | BPF_AND | BPF_K, lack.mask),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, lack.value, 0, 1),
          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | static_cast<std::uint32_t>(lack.error)),
          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      });
      const sock_fprog filter{steps.size(), steps.data()};
      if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
          ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0)
        return;
    }
    is_filtered = true;
    body();
  }).join();
  if (!is_filtered) GTEST_SKIP() << "this kernel filters no system calls";
}

TEST(OldKernel, TheNmeaPortsProcessKeepsNoLockOnTheDataFolder) {
  without({kCloseRange}, [] {
    const testing::Scratch dir;
    const os::Descriptor reader = os::bind_udp(os::parse_udp_address("127.0.0.1:0"));
    std::optional<store::FolderDisk> disk(std::in_place, dir / "data", store::FolderDisk::Access::kWrite);
    auto port = std::make_unique<NmeaPort>("udp://" + os::to_text(os::bound_address(reader)));
    ASSERT_TRUE(eventually([&] { return !drain(reader).empty(); }));
    disk.reset();
    EXPECT_NO_THROW(disk.emplace(dir / "data", store::FolderDisk::Access::kWrite));
    // A process that holds the daemon's end of its channel too would never end.
    if (::testing::Test::HasFailure()) std::ignore = port.release();
  });
}

void expect_two_epochs_at_most(const char* bound, const char* sent_to) {
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address(fmt::format("{}:0", bound)));
  std::int64_t now_ns = 0;
  Broadcaster port(os::parse_udp_address(fmt::format("{}:{}", sent_to, os::bound_address(reader).port)), "!",
                   [&] { return now_ns; });
  for (int stalls = 0; stalls < 2; ++stalls) {
    for (const char* epoch : {"1", "2", "3", "4", "5"}) {
      now_ns += kNsPerSecond;
      port.send(epoch);
    }
    EXPECT_EQ(drain(reader), "12!") << bound;
  }
}

TEST(OldKernel, AReaderOfDatagramsThatStallsFindsTwoEpochsAtMost) {
  for (const Lack& lack : {kDiagnostics, kHandlers}) {
    without({lack}, [] {
      expect_two_epochs_at_most("127.0.0.1", "127.0.0.1");
      expect_two_epochs_at_most("0.0.0.0", "127.0.0.1");
      expect_two_epochs_at_most("[::ffff:127.0.0.1]", "127.0.0.1");
      expect_two_epochs_at_most("127.255.255.255", "127.255.255.255");
    });
  }
}

TEST(OldKernel, AStalledSocketThatGetsNoneOfTheDatagramsCostsTheirReaderNothing) {
  without({kDiagnostics}, [] {
    const os::Descriptor other = os::bind_udp(os::parse_udp_address("0.0.0.0:0"), os::PortUse::kShared);
    const auto at = [&](const char* ip) {
      return os::parse_udp_address(fmt::format("{}:{}", ip, os::bound_address(other).port));
    };
    const os::Descriptor reader = os::bind_udp(at("127.0.0.1"), os::PortUse::kShared);
    Broadcaster(at("127.0.0.2")).send("never read");
    std::int64_t now_ns = 0;
    Broadcaster port(at("127.0.0.1"), "!", [&] { return now_ns; });
    for (const char* epoch : {"1", "2", "3", "4", "5"}) {
      now_ns += kNsPerSecond;
      port.send(epoch);
      EXPECT_EQ(drain(reader), epoch);
    }
  });
}

TEST(OldKernel, TheDaemonsUserReadsOverTcpAndIsDroppedWhenItStalls) {
  without({kDiagnostics}, [] {
    const os::Endpoint endpoint(own_address(10112));
    std::int64_t now_ns = 0;
    Broadcaster port(endpoint, {}, [&] { return now_ns; });
    const os::Descriptor stalled = os::connect_stream(endpoint);
    ASSERT_TRUE(eventually([&] { return port.accept(), port.counts().connected == 1; }, 5));
    EXPECT_EQ(os::reader_of(stalled).value_or(os::Reader{~0U}).user, ::geteuid());
    for (const char* epoch : {"1", "2", "3", "4"}) {
      now_ns += kNsPerSecond;
      port.send(epoch);
    }
    EXPECT_EQ(drain(stalled), "12");
  });
}

TEST(OldKernel, EachPortNamesWhatItLacksAndNothingElse) {
  without({kDiagnostics}, [] {
    for (const char* port : {"4710", "0.0.0.0:4710", "udp://127.0.0.1:4711"})
      EXPECT_THAT(kernel_lacks(port), IsEmpty()) << port;
  });
  without({kDiagnostics, kFiles}, [] {
    EXPECT_THAT(kernel_lacks("4710"), ElementsAre(HasSubstr("CONFIG_INET_DIAG")));
    EXPECT_THAT(kernel_lacks("udp://127.0.0.1:4711"), ElementsAre(HasSubstr("CONFIG_INET_UDP_DIAG")));
    EXPECT_THAT(kernel_lacks("/run/canopy.socket"), IsEmpty());
  });
  without({kTcpInfo}, [] {
    EXPECT_THAT(kernel_lacks("0.0.0.0:4710"), ElementsAre(HasSubstr("Linux 5.4")));
    EXPECT_THAT(kernel_lacks("4710"), IsEmpty());
  });
}

}  // namespace
}  // namespace canopy::daemon
