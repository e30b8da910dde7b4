// What a live device had that its samples and readings do not show. Its recording's SigMF metadata holds
// them, so that `canopy pool` can give the same to the device that it plays.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>

#include "base/types.h"

namespace canopy::standalone {

struct LiveFacts {
  // The member of the metadata's `global` object.
  static constexpr const char* kKey = "canopy:live";

  bool solo = false;
  bool guest = false;
  bool coherent = true;
  double sample_delay_s = 0;
  bool time_covers_present = false;
  bool multicast = false;
  bool needs_discovery = false;
  double air_mbit_s = 0;
  std::set<DeviceId> neighbours;  // that were ever listed
  bool neighbours_are_exact = false;

  friend bool operator==(const LiveFacts&, const LiveFacts&) = default;
};

nlohmann::json json_of(const LiveFacts& facts);
// Nothing unless the file is the metadata of a live device's recording. Throws InputError.
std::optional<LiveFacts> read_live_facts(const std::filesystem::path& metadata);

}  // namespace canopy::standalone
