// Carries the hosts' IP packets through the world's link, with its reach, delays, losses and budget.
#pragma once

#include <deque>
#include <map>

#include "handheld.h"

namespace canopy::field {

// Host k has this address plus k: 10.0.0.1 and up.
inline constexpr std::uint32_t kFirstIp = 0x0A000001;

class Air {
 public:
  explicit Air(std::deque<Handheld>& hosts) : hosts_(hosts), groups_(hosts.size()) {}

  void turn(double now_s);
  // What the hosts' kernels sent to join and leave groups. No link is charged for it.
  std::int64_t membership_bytes() const { return membership_bytes_; }

 private:
  struct Flight {
    DeviceId from = 0;
    Handheld* to = nullptr;
    Bytes packet;
  };

  void send(Handheld& from, Bytes packet, double now_s);
  void launch(DeviceId from, Handheld& to, const world::Transit& transit, const Bytes& packet);

  std::deque<Handheld>& hosts_;
  std::vector<std::vector<std::uint32_t>> groups_;  // of each host
  double groups_due_s_ = 0;
  std::multimap<double, Flight> flights_;  // by arrival
  std::int64_t membership_bytes_ = 0;
};

}  // namespace canopy::field
