// Sets of devices' ids, each in increasing order.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace canopy::daemon {

using Ids = std::vector<DeviceId>;

Ids united(std::span<const DeviceId> a, std::span<const DeviceId> b);
Ids common(std::span<const DeviceId> a, std::span<const DeviceId> b);
Ids without(std::span<const DeviceId> ids, std::span<const DeviceId> left_out);

// The first and the last id of each.
using Runs = std::vector<std::pair<DeviceId, DeviceId>>;
Runs runs_of(std::span<const DeviceId> ids);
// The runs may come in any order. Throws InputError if they hold more than a network can.
Ids ids_in(const Runs& runs);

// From a word like "7" or "1-40000". Throws InputError.
Runs::value_type parse_run(const std::string& word);
// From words like "7" and "1-40000". Throws InputError.
Ids parse_ids(std::span<const std::string> words);
// The reverse, like "7,10-40000".
std::string ids_text(std::span<const DeviceId> ids);
// For a message, like "5, 7, 9 and more".
std::string first_few(std::span<const DeviceId> ids);
// Throws InputError if a network cannot have so many ids.
void require_room_for(std::size_t ids);

}  // namespace canopy::daemon
