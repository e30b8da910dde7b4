// The promise that a sound device is never worse off among peers than it would be alone.
//
// A second is *steady* if the solo run has a fix in each of the ten seconds before and after it, and its
// *usual* bounds are the widest of those twenty. A count is beyond chance if it exceeds its counterpart in
// the other run by 3.5 times the root of their sum. A device, or a venue whose devices all pass, breaks the
// promise if:
//
// - pooling loses more fixes than it gains, beyond chance, over all seconds or over the steady ones;
// - a steady second is refused for a reason that noise does not give;
// - its bounds pass 1.25 times the usual in steady seconds, or three times the usual in any, beyond chance;
// - one steady bound leaps three times as far as any solo bound of the venue does, and at least threefold;
// - its median bound is over 1.25 times the solo one, over 20 seconds or more;
// - its errors pass the solo p95 more often than the solo errors do, by four deviations, or its p95 is three
//   times the solo one, over 20 fixes or more.
//
// The two tests of a single second skip the 3 s after a neighbour has come or gone. Twelve fixes that a venue
// loses to a weak signal pass for chance, and so do twelve wide bounds in seconds that are not steady.
#pragma once

#include "check/checker.h"
#include "world/world.h"

namespace canopy::sweep {

using SecondsByDevice = std::map<DeviceId, check::Seconds>;

inline check::SecondsObserver keep_in(SecondsByDevice& kept) {
  return [&kept](DeviceId id, const check::Seconds& seconds) { kept[id] = seconds; };
}

// A solo device that may stand in a crowd rests on its assistance after a possible jump. That must excuse
// nothing, so such a fix counts with its sound bounds.
SecondsByDevice as_if_alone(SecondsByDevice solo);

// Compares two runs of one world, the second with --solo, over the seconds in which the promise holds. The
// runs draw different noise, so a shortfall counts only when chance cannot explain it.
void check_never_worse(const world::World& world, const SecondsByDevice& pooled, const SecondsByDevice& solo,
                       check::Tally& tally);
// The part of that for the sound bounds, which no twin excuses.
void check_sound_bounds_never_worse(const world::World& world, const SecondsByDevice& pooled,
                                    const SecondsByDevice& solo, check::Tally& tally);

}  // namespace canopy::sweep
