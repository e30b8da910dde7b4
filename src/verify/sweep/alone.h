// The promise that a sound device is never worse off among peers than it would be alone.
#pragma once

#include "check/checker.h"
#include "world/world.h"

namespace canopy::sweep {

using SecondsByDevice = std::map<DeviceId, check::Seconds>;

inline check::SecondsObserver keep_in(SecondsByDevice& kept) {
  return [&kept](DeviceId id, const check::Seconds& seconds) { kept[id] = seconds; };
}

// Compares two runs of one world, the second with --solo, over the seconds in which the promise holds. The
// runs draw different noise, so a shortfall counts only when chance cannot explain it.
void check_never_worse(const world::World& world, const SecondsByDevice& pooled, const SecondsByDevice& solo,
                       check::Tally& tally);
// The part of that for the sound bounds, which no twin excuses.
void check_sound_bounds_never_worse(const world::World& world, const SecondsByDevice& pooled,
                                    const SecondsByDevice& solo, check::Tally& tally);

}  // namespace canopy::sweep
