// One sky can flatter or damn a scenario, so its figures are taken over many.
#pragma once

#include "world/scenario.h"

namespace canopy::plan {

inline constexpr int kUsualSkies = 16;

// Sky `number` is that seed, with a date, an hour and a city of its own. Any 16 in a row have 16 cities, from
// the equator to 60 degrees. A scenario with a navigation file keeps its start, since the file covers only
// its own day.
world::Scenario under_sky(world::Scenario scenario, std::uint64_t number, bool keep_origin);

}  // namespace canopy::plan
