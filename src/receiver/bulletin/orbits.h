// A bulletin's ephemerides, health, ionosphere terms and leap seconds.
#pragma once

#include "base/types.h"
#include "gnss/navigation.h"

namespace canopy::bulletin {

// The fewest of a file's vetted records that serve from one time to the other, with its warnings.
gnss::NavigationData choose_orbits(const gnss::NavigationData& file, gnss::GpsTime from, gnss::GpsTime to);

// Takes vetted records. Each term is rounded to the finest step that any of the systems sends it in.
Bytes encode_orbits(const gnss::NavigationData& orbits);
std::optional<gnss::NavigationData> decode_orbits(ByteView content);

// The records of both, so that the nearer record serves and a warning in either counts. `issued` is the
// bulletin's.
gnss::NavigationData merge_orbits(const gnss::NavigationData& own, const gnss::NavigationData& bulletins,
                                  gnss::GpsTime issued);

}  // namespace canopy::bulletin
