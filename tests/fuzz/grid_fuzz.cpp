// A member's grid, vote and shortlist, from the bytes to the sum and the poll.
#include "acquisition/cooperative_search.h"
#include "fusion/gate.h"
#include "fusion/sky_position.h"
#include "sharing/inbox.h"
#include "sharing/remarks.h"
#include "support/cluster.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::device;
  const Reference own = some_reference();
  if (const auto named = open_grid(2, {kEpoch, 'a', {data, data + size}})) {
    const Sky sky = some_sky();
    const NamedGrid* const pointer = &*named;
    sky_positions({&pointer, 1}, own, sky);
    align(own, named->grid.reference, {}, own.middle, canopy::Vec2::Zero());
    const Contribution contribution = shift_grid(named->id, named->grid, {}, sky);
    const std::array<const Contribution*, 3> contributions{&contribution, &contribution, &contribution};
    solve_position(sky, gate(contributions, sky).joint.images, {});
  }
  Grid voter;
  take_remarks(voter, {.time_vote = {data, data + size}});
  if (const auto shortlist = decode_shortlist({data, size})) {
    CooperativeSearch poll;
    poll.begin(own.for_epoch(shortlist->centre.epoch));
    poll.add(*shortlist, {}, own.middle);
    poll.winner();
  }
  return 0;
}
