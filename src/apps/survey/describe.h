// A survey as text with a sky plot, and as JSON.
#pragma once

#include "survey/survey.h"

namespace canopy::survey {

// The uniform draw with the mean and spread of the stated levels, as a scenario's `cn0_dbhz` takes it.
std::optional<std::array<double, 2>> scenario_range_dbhz(const Survey& survey);

std::string describe(const Survey& survey);
std::string to_json(const Survey& survey);

}  // namespace canopy::survey
