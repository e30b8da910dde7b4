// Chooses the peers and pairs whose faults would harm a lever most.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

// The peers and pairs of one hypothesis.
struct Suspects {
  std::vector<int> peers;
  std::vector<int> pairs;
  bool forge = false;  // the peers' reports are false, where otherwise all their ranges are too long

  bool operator==(const Suspects&) const = default;
};

// The sets that may be the worst. `whole` is the solution under `hypothesis` with nothing left out, and
// `response` is the lever's to it. `is_turned` if that lever is turned by the sky positions.
std::vector<Suspects> suspects_of(const Problem& problem, const Hypothesis& hypothesis,
                                  const Adjustment& whole, const Adjustment::Response& response,
                                  bool is_turned);

}  // namespace canopy::relative_nav
