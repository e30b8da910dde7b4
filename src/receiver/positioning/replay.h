// Recomputes a fix from its grids and the alignment that the device kept.
#pragma once

#include <functional>
#include <optional>

#include "hal/output.h"

namespace canopy::device {

// Gives the payload of a logged grid, or throws InputError.
using GridLookup = std::function<Bytes(const hal::GridId&)>;

// What a replay cannot recompute, because no log holds its sources.
inline constexpr std::string_view kTakenOnTrust =
    "Recomputed: the sums, the solutions, every fault hypothesis and both bounds. Taken from the device's "
    "record: "
    "the satellites' places, each grid's alignment, the error of the relative geometry, which grids passed "
    "the "
    "gate, the own window's reach of a ride, and the integrity monitor's memory.";

// Sums exactly `grids`. Throws InputError if the alignment is malformed or is for other grids.
std::optional<hal::Fix> recompute_fix(ByteView alignment, std::span<const hal::GridId> grids,
                                      const GridLookup& lookup);

// One satellite's correlation power over code delay, in standard deviations of its noise.
struct ImagePair {
  gnss::SatelliteId satellite;
  std::vector<double> delay_m;  // of the image's taps, which lie closer for a pilot
  std::vector<double> solo;     // empty if the device's own grid was not in the sum
  std::vector<double> joint;
};

std::vector<ImagePair> recompute_images(ByteView alignment, std::span<const hal::GridId> grids,
                                        const GridLookup& lookup);

}  // namespace canopy::device
