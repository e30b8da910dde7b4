#include "run/radio.h"

#include <gtest/gtest.h>

#include "link/envelope.h"

namespace canopy::run {
namespace {

// A relay takes short turns only while this holds.
TEST(Radio, ExpectsAMessageUntilItHasComeButNoBeacon) {
  const world::World world(world::parse_scenario(R"(
    link = { loss = 0, duplicate = 1, multicast = true }
    venue = [{ devices = 2, radius_m = 9, churn_per_min = 0 }])"));
  Radio sender(world, 1, false);
  Radio listener(world, 2, false);
  constexpr hal::GroupId kGroup = 7;
  listener.set_groups(std::array{kGroup});
  const auto send = [&](link::DatagramType type) {
    listener.overhear(sender.send_to_group(kGroup, Bytes(90, link::first_byte(type)), 1));
  };
  send(link::DatagramType::kBeacon);
  EXPECT_FALSE(listener.expects_message());
  send(link::DatagramType::kMulticast);
  int messages = 0;
  while (listener.expects_message()) {
    const std::optional<Arrival> arrival = listener.take_arrival(2);
    ASSERT_TRUE(arrival);
    messages += link::type_of(arrival->datagram) == link::DatagramType::kMulticast ? 1 : 0;
  }
  EXPECT_EQ(messages, 2);
}

}  // namespace
}  // namespace canopy::run
