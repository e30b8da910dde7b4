// What can still be wrong with the geometry if this device and the peers in its pool are sound.
#pragma once

#include "relative_nav/bound/weights.h"

namespace canopy::relative_nav {

// `faults` says what can be wrong whoever is sound. The result allows for no more than that.
Faults if_pool_is_sound(Faults faults, const Weights& weights, const LayoutTracker& tracker,
                        const RotationEvidence& evidence);

// The peers of a sound pool whose recent sky positions the premise speaks for.
SlotSet with_sound_sky(const Weights& weights, const LayoutTracker& tracker,
                       const RotationEvidence& evidence);

}  // namespace canopy::relative_nav
