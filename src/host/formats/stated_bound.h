// Which of a fix's two pairs of bounds a format states, where it has room for only one.
#pragma once

#include <string_view>

#include "hal/output.h"

namespace canopy::formats {

enum class StatedBound : std::uint8_t {
  kStrict,  // holds even if the device is spoofed or a fifth of its neighbours lie
  kSound,   // holds if no one is spoofed or lies, as an ordinary receiver's does
};

std::string_view name_of(StatedBound bound);
// Throws InputError, which names the `option`.
StatedBound parse_stated_bound(std::string_view name, std::string_view option);

// The output with that pair as its bounds. A fix that has no sound bounds keeps its strict ones.
hal::Output with_bound(hal::Output output, StatedBound bound);

}  // namespace canopy::formats
