// Runs one of the cases, and takes figures from its outcomes.
#pragma once

#include <algorithm>
#include <functional>

#include "cases.h"

namespace canopy::relative_nav {

using Outcomes = std::vector<Outcome>;

inline Outcomes run(const std::string& name, std::uint64_t seed, int from_s = 0, int to_s = 34) {
  const std::vector<Case> all = cases();
  Outcomes outcomes = run_trial(trial_of(*std::ranges::find(all, name, &Case::name), seed, to_s + 2));
  std::erase_if(outcomes,
                [&](const Outcome& outcome) { return outcome.second < from_s || outcome.second >= to_s; });
  return outcomes;
}

template <typename Of>
double of_fixes(const Outcomes& outcomes, Of of, double share) {
  std::vector<double> values;
  for (const Outcome& outcome : outcomes) values.push_back(std::invoke(of, outcome));
  return quantile(values, share);
}

template <typename Of>
double of_peers(const Outcomes& outcomes, Of of, double share) {
  std::vector<double> values;
  for (const Outcome& outcome : outcomes) {
    for (const PeerError& peer : outcome.pooled) values.push_back(std::abs(std::invoke(of, peer)));
  }
  return quantile(values, share);
}

inline double pooled_share(const Outcome& outcome) {
  return static_cast<double>(outcome.pooled.size()) / std::max(1, outcome.heard);
}

}  // namespace canopy::relative_nav
