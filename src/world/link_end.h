// One device's end of the radio link: its byte count, its cap, and the fate of what it sends.
//
// The two ends of a datagram can be on different machines. For each one, a runner calls
//   1. send() on the sender's end;
//   2. count_addressed() on the receiver's end, whatever the fate;
//   3. admit() on the receiver's end at each arrival, and hands the datagram on if that is true.
#pragma once

#include <array>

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

  // `to` may be any number at all.
  Transit send(DeviceId to, std::size_t payload_bytes, double time_s);

  void count_addressed(std::size_t payload_bytes, double sent_s);
  // False if the budget is spent or the device has left.
  bool admit(std::size_t payload_bytes, double arrival_s);

  // Counts one ranging exchange, at either end. False if the budget is spent.
  bool charge_ranging(double time_s);

  // The truth line's figure for true time [second, second + 1).
  std::int64_t link_bytes(std::int64_t second) const;

 private:
  void count(std::size_t bytes, double time_s);
  bool spend(std::size_t bytes, double time_s);

  const World& world_;
  const Member& member_;
  Random random_;
  double allowance_bytes_ = 0;
  double allowance_at_s_ = 0;
  std::vector<std::int64_t> bytes_by_second_;  // from the second in which the device enters
};

}  // namespace canopy::world
