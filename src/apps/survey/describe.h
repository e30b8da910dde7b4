// A survey as text with a sky plot, and as JSON.
#pragma once

#include "survey/survey.h"

namespace canopy::survey {

// A scenario's `cn0_dbhz` that gives about these levels. Nothing if too many are only limits that say little.
std::optional<std::array<double, 2>> scenario_range_dbhz(const Survey& survey);

std::string describe(const Survey& survey);
std::string to_json(const Survey& survey);

}  // namespace canopy::survey
