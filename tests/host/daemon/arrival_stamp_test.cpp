#include <gtest/gtest.h>

#include <thread>

#include "daemon/ports/udp_network.h"

namespace canopy::daemon {
namespace {

// The kernel starts its stamps a moment after the first socket asks for them, and until then dates a datagram
// by its reading. So several are tried.
TEST(ArrivalStamp, ADatagramThatIsReadLateIsDatedByItsArrival) {
  constexpr std::chrono::duration<double> kUnread(0.05);
  UdpNetwork network(os::parse_udp_address("127.0.0.1:0"), {[&](DeviceId) { return network.address(); }});
  double unread_s = 0;
  for (int tries = 0; tries < 100 && unread_s < kUnread.count(); ++tries) {
    const auto sent_at = std::chrono::steady_clock::now();
    network.send(2, Bytes(9, 7));
    network.flush();
    std::this_thread::sleep_for(2 * kUnread);
    while (!network.receive().empty()) unread_s = network.unread_s();
    EXPECT_LE(unread_s,
              std::chrono::duration<double>(std::chrono::steady_clock::now() - sent_at).count() + 0.01);
  }
  EXPECT_GE(unread_s, kUnread.count());
}

}  // namespace
}  // namespace canopy::daemon
