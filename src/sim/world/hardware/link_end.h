// One device's end of the radio link: its byte count, its cap, and the fate of what it sends.
//
// The two ends of a datagram can be on different machines. For a unicast, a runner calls
//   1. send() on the sender's end;
//   2. count_addressed() on the receiver's end, whatever the fate;
//   3. admit() on the receiver's end at each arrival, and hands the datagram on if that is true.
// For a multicast it calls send_to_group() on the sender's end, and then hear_group() and admit() on the end
// of each member of the group.
#pragma once

#include <array>

#include "hal/network.h"
#include "world/world.h"

namespace canopy::world {

struct Transit {
  int copies = 0;  // 0 if it is dropped, 2 if the network duplicates it
  std::array<double, 2> arrival_s{};
};

// Outlives the device's process. For one thread at a time. Sizes are of the payload: headers are added here.
class LinkEnd {
 public:
  LinkEnd(const World& world, DeviceId id);

  // What the device is told of its link.
  hal::LinkOffer offer(double time_s) const;

  // `to` may be any number at all.
  Transit send(DeviceId to, std::size_t payload_bytes, double time_s);
  // When it leaves the sender, or nothing if it never does.
  std::optional<double> send_to_group(std::size_t payload_bytes, double time_s);
  // Counts a multicast if its sender is in range, and draws its fate at this member.
  Transit hear_group(DeviceId from, std::size_t payload_bytes, double sent_s, std::optional<double> leaves_s);

  void count_addressed(std::size_t payload_bytes, double sent_s);
  // False if the budget is spent or the device has left.
  bool admit(std::size_t payload_bytes, double arrival_s);

  // Counts one ranging exchange, at either end. False if the budget is spent.
  bool charge_ranging(double time_s);

  // The truth line's figure for true time [second, second + 1).
  std::int64_t link_bytes(std::int64_t second) const;

 private:
  std::optional<double> transmit(std::size_t payload_bytes, const LinkSettings& link, double time_s);
  Transit travel(const LinkSettings& link, double leaves_s);
  void count(std::size_t bytes, double time_s);
  bool spend(std::size_t bytes, double time_s);

  const World& world_;
  const Member& member_;
  Random random_;
  double allowance_bytes_ = 0;
  double allowance_at_s_ = 0;
  double air_free_s_ = 0;  // when all that it has sent will have left
  std::size_t air_sharers_ = 0;
  double air_sharers_until_s_ = 0;
  std::vector<std::int64_t> bytes_by_second_;  // from the second in which the device enters
};

}  // namespace canopy::world
