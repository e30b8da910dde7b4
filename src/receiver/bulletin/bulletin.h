// The operator's bulletin: its ephemerides and its venues. They are two items, so that a device can start its
// search while a long list of venues is still on its way.
#pragma once

#include "bulletin/held.h"

namespace canopy::bulletin {

// Takes from `navigation` the records that serve until the bulletin expires. Throws InputError.
Bytes sign_bulletin(const gnss::NavigationData& navigation, const Venues& venues, std::uint32_t issued,
                    std::uint32_t expires, const link::SigningKey& key);

}  // namespace canopy::bulletin
