// One device's correlation images, alone and pooled, recomputed from the logs of an audited run.
#pragma once

#include <nlohmann/json.hpp>

#include "check/folder.h"

namespace canopy::report {

// If there are none, the result's `note` says why.
nlohmann::json correlation_images(std::span<const check::RunFolder> machines, DeviceId device);

}  // namespace canopy::report
