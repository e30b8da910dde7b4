// The files of a trial that say where its antennas were. Both readers throw InputError, naming the line.
#pragma once

#include "pool/trial.h"

namespace canopy::pool {

// CSV with the columns `from`, `to` and `distance_m`. Every id is one of `receivers`.
Distances read_distances(const std::filesystem::path& file, std::span<const Receiver> receivers);

// JSON Lines with `epoch`, `lat_deg`, `lon_deg` and `height_m`, as `canopy generate` writes them.
std::map<Epoch, gnss::Geodetic> read_track(const std::filesystem::path& file);

}  // namespace canopy::pool
