// A plan's results as one page, with a table and a plot for each venue. It needs no script and no other file.
#pragma once

#include "plan/plan.h"

namespace canopy::plan {

std::string format_page(const Request& request, std::span<const Case> cases);

}  // namespace canopy::plan
