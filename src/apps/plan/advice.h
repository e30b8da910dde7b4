// Explains to a planner what kept fixes from being good, and what to change.
#pragma once

#include <string>
#include <string_view>

#include "world/scenario.h"

namespace canopy::plan {

// What is known, beyond the scenario, of the remedies that cannot help.
struct Known {
  bool is_of_guests = false;
  bool anchors_were_counted = false;
};

// `cause` is one of the names in Figures::limits. The line says what it means, and lists the remedies that
// `scenario` does not have yet.
std::string explain(std::string_view cause, const world::Scenario& scenario, Known known = {});

// What the scenario takes for granted that real hardware may lack. Empty if nothing.
std::string_view assumptions(const world::Scenario& scenario);

}  // namespace canopy::plan
