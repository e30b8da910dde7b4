// What a device holds of the operator's bulletins. All of it is genuine, and the newest that the device has
// had. Expiry is judged at each use, by the epoch of the fix that it serves, so no clock of the host has a
// say.
#pragma once

#include "bulletin/item.h"
#include "bulletin/venues.h"
#include "gnss/navigation.h"

namespace canopy::bulletin {

template <typename Content>
struct Dated {
  Label label;
  std::shared_ptr<const Content> content;

  std::shared_ptr<const Content> in(Epoch epoch) const { return label.holds_in(epoch) ? content : nullptr; }
};

struct Held {
  Dated<gnss::NavigationData> orbits;
  Dated<Venues> venues;
  // The newest of each signer, expired or not.
  std::vector<std::shared_ptr<const Item>> all_clears;

  // Null if there are none, or they have expired.
  std::shared_ptr<const gnss::NavigationData> orbits_in(Epoch epoch) const { return orbits.in(epoch); }
  std::shared_ptr<const Venues> venues_in(Epoch epoch) const { return venues.in(epoch); }
};

}  // namespace canopy::bulletin
