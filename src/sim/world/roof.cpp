#include "world/roof.h"

#include <algorithm>

namespace canopy::world {
namespace {

constexpr double kAwayM = 3000;

Venue roof_beside(const Venue& first) {
  Venue roof;
  roof.name = "roof";
  roof.east_m = first.east_m;
  roof.north_m = first.north_m + kAwayM;
  roof.radius_m = 0;
  roof.floors = 1;
  roof.devices = {1, 1};
  roof.cn0_dbhz = {40, 48};
  roof.rician_k_db = 20;
  roof.echo_delay_m = 10;
  roof.shared_excess_m = 0;
  roof.walking = 0;
  roof.churn_per_min = 0;
  return roof;
}

}  // namespace

// The seed gives the sky's hidden errors, so it is the run's. The id keeps the noise apart from any rider's.
Scenario roof_of(const Scenario& run) {
  constexpr DeviceId kId = 1'999'999'999;
  Scenario roof;
  roof.seed = run.seed;
  roof.owners = {run.seed, {kId}};
  roof.duration_s = run.duration_s;
  roof.start_unix_s = run.start_unix_s;
  roof.origin = run.origin;
  roof.systems = run.systems;
  roof.galileo_codes = run.galileo_codes;
  roof.navigation = run.navigation;
  roof.elevation_mask_deg = run.elevation_mask_deg;
  roof.sample_rate_hz = run.sample_rate_hz;
  roof.ionosphere = run.ionosphere;
  roof.venues = {roof_beside(run.venues.front())};
  std::ranges::copy_if(run.events, std::back_inserter(roof.events),
                       [](const Event& event) { return event.kind == EventKind::kStorm; });
  return roof;
}

}  // namespace canopy::world
