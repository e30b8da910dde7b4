// What the tests of twins share.
#pragma once

#include "sweep/alone.h"
#include "sweep/checked_run.h"

namespace canopy::sweep {

inline constexpr double kSameCn0Db = 1;

inline SecondsByDevice seconds_of(const world::World& world, const run::Options& options) {
  SecondsByDevice seconds;
  simulate_and_check(world, options, keep_in(seconds));
  return seconds;
}

inline bool is_wrong(const check::Second& second) {
  return second.fix && (second.error_h_m > second.bound_h_m || second.error_v_m > second.bound_v_m);
}

// Two devices with the same inputs state the same bound, but for noise.
inline bool have_like_bounds(const check::Second& a, const check::Second& b) {
  constexpr double kSameBoundRatio = 1.5;
  return std::abs(std::log(a.bound_h_m / b.bound_h_m)) < std::log(kSameBoundRatio);
}

inline std::optional<std::string> objection_to_setting(const world::World& faulty, const world::World& twin) {
  if (std::ranges::any_of(twin.scenario().events, world::corrupts))
    return "the twin has a fault of the envelope's own";
  if (faulty.scenario().systems != twin.scenario().systems || faulty.first_epoch() != twin.first_epoch())
    return "the twin has another sky";
  return std::nullopt;
}

}  // namespace canopy::sweep
