// Chooses the hosts with which a guest ranges. It has no signal to show a ride, so each second's exchanges
// must hold it in every direction, even if one of them is blocked. Hosts that are drawn at random lie mostly
// towards the middle of the crowd, and leave it free to move across.
#pragma once

#include <map>

#include "relative_nav/neighbourhood.h"

namespace canopy::device {

struct PlacedHost {
  DeviceId id = 0;
  Vec2 offset_m = Vec2::Zero();  // from the guest, in any one frame
};

// The `count` that hold the guest best together, the most useful first. No bound rests on this choice.
std::vector<DeviceId> surrounding_hosts(std::span<const PlacedHost> hosts, std::size_t count);

class GuestPartners {
 public:
  explicit GuestPartners(const relative_nav::Neighbourhood& neighbourhood) : neighbourhood_(neighbourhood) {}

  // Those with which it would like to range in every second.
  std::vector<DeviceId> favourites(std::span<const DeviceId> hosts) const;
  // One of the hosts whose passes allow an exchange now, or 0.
  DeviceId next(std::span<const DeviceId> allowed, LocalNs now);

 private:
  const relative_nav::Neighbourhood& neighbourhood_;
  std::vector<DeviceId> planned_;  // for the rest of this burst
  std::optional<LocalNs> planned_at_;
  std::map<DeviceId, LocalNs> asked_at_;
};

}  // namespace canopy::device
