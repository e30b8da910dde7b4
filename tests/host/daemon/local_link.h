// A test that runs itself again in a network namespace of its own, with a pair of linked interfaces.
#pragma once

#include "daemon/ports/udp_network.h"
#include "support.h"

namespace canopy::daemon {

inline constexpr const char* kInsideVariable = "CANOPY_TEST_IN_NAMESPACE";
inline constexpr const char* kMakeLink =
    "ip link set dev lo up && ip link add name air0 type veth peer name air1 && "
    "ip address add 192.0.2.1/24 dev air0 && ip address add fe80::1/64 dev air0 nodad && "
    "ip address add fe80::2/64 dev air1 nodad && ip link set dev air0 up && ip link set dev air1 up && "
    "until ip -6 route show table local dev air1 | grep -q ff00; do sleep 0.05; done && "
    "until ip -6 route show table local dev air0 | grep -q ff00; do sleep 0.05; done";
inline const std::string kRemakeLink = std::string("ip link delete dev air0 && ") + kMakeLink;

class LocalLink : public Daemons, public ::testing::WithParamInterface<bool> {
 protected:
  // False in the outer process, which has by then run the test in a namespace, or skipped it.
  static bool is_inside() {
    if (std::getenv(kInsideVariable) != nullptr) return true;
    run_inside();
    return false;
  }
  static void run_inside() {
    const Words shell{"env",
                      "--unset=GTEST_TOTAL_SHARDS",
                      "--unset=GTEST_SHARD_INDEX",
                      std::string(kInsideVariable) + "=1",
                      "unshare",
                      "--map-root-user",
                      "--net",
                      "sh",
                      "-c"};
    const testing::Outcome trial = testing::run_program(Words{"timeout", "10"} + shell + Words{kMakeLink});
    if (trial.status != 0) GTEST_SKIP() << "cannot make a network namespace with a veth pair: " << trial.err;
    const ::testing::TestInfo& test = *::testing::UnitTest::GetInstance()->current_test_info();
    const testing::Outcome outcome = testing::run_program(
        shell + Words{std::string(kMakeLink) + R"( && exec "$0" "$1")",
                      std::filesystem::read_symlink("/proc/self/exe"),
                      fmt::format("--gtest_filter={}.{}", test.test_suite_name(), test.name())});
    EXPECT_EQ(outcome.status, 0) << outcome.out << outcome.err;
    EXPECT_THAT(outcome.out, ::testing::HasSubstr("Running 1 test "));
  }

  static bool ipv6() { return GetParam(); }
  static const char* any_address() { return ipv6() ? "[::]:0" : "0.0.0.0:0"; }
  // IPv6 crosses the pair. IPv4 would refuse a source that is the host's own, so it is looped back.
  static const char* interface(int id) { return ipv6() && id % 2 == 0 ? "air1" : "air0"; }

  static bool moves_address() {
    const char* move = ipv6()
                           ? "ip address del fe80::1/64 dev air0 && ip address add fe80::3/64 dev air0 nodad"
                           : "ip address del 192.0.2.1/24 dev air0 && ip address add 192.0.2.3/24 dev air0";
    return testing::run_program({"sh", "-c", move}).status == 0;
  }

  static std::vector<Bytes> receive(UdpNetwork& network, std::size_t count) {
    std::vector<Bytes> received;
    eventually([&] {
      for (ByteView view; !(view = network.receive()).empty();)
        received.emplace_back(view.begin(), view.end());
      return received.size() >= count;
    });
    return received;
  }
};

}  // namespace canopy::daemon
