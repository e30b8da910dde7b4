// Runs the neighbourhoods of a scenario's devices on the world's sensors and links, and holds them to the
// truth.
#pragma once

#include <string>

#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {

struct Trial {
  std::string scenario;  // TOML
  std::uint64_t seed = 1;
  double sky_sigma_m = 11;  // of each sky position, on each axis. 0 for none
  int rangings_per_s = 8;
  int observers = 8;    // about this many devices solve, and any that range badly; all range and report
  bool uneven = false;  // whether the devices of a pool weigh differently
  bool sky_velocities = false;  // whether the sky positions state the devices' true velocities
  // The reach that each device's own window gives a ride within it, while it leaves an older ride open.
  std::optional<double> undated_ride_m{};
  double felt_m = Faults().felt_m;  // from a steady way, by each device's accelerometer
  bool barometers = true;
  int least_wrong_peers = 0;      // that the bound allows for, as after a larger crowd
  std::optional<int> partners{};  // replaces the scenario's `ranging.partners`
  // Whether every device with a moved signal solves, and no other pools it, as in the lever's claim.
  bool knows_moved_signals = false;
  double unwatched_s = 0;       // as in Faults
  bool forges_calm = false;     // every fifth device says that it is calm, whatever it feels
  bool pools_one_peer = false;  // all others dissent, and have a token share on top of its whole one
};

// One peer as one device saw it in one epoch.
struct PeerError {
  bool clock_known = false;
  double clock_m = 0;
  double clock_sigma_m = 0;
  double rate_ppb = 0;
  double rate_sigma_ppb = 0;
  double offset_m = 0;
  double offset_sigma_m = 0;
  double velocity_m_s = 0;
};

// One device in one epoch, pooling itself and every well aligned peer.
struct Outcome {
  DeviceId device = 0;
  int second = 0;
  double age_s = 0;  // of its process
  bool covered = false;
  bool ranges_badly = false;  // at some time
  RangingState ranging = RangingState::kAlone;
  bool lacks_its_peers_timestamps = false;
  int heard = 0;
  std::vector<PeerError> pooled;
  Vec3 error_m = Vec3::Zero();
  double expected_m = 0;  // the root of the stated covariance's trace
  double bound_m = 0;     // at a risk of 1e-7
  double ambiguity_m = 0;
  double vertical_bound_m = 0;
  double ride_m = 0;
  double peers_ride_m = 0;
  double calm_ride_m = 0;  // no more than `ride_m`
  bool rides = false;      // whether the lever's claim does not yet hold again after a ride
  GeometryCause cause = GeometryCause::kRanges;
  double cpu_s = 0;

  // Only an epoch up to 10 s after a ride may draw on that hypothesis.
  double allowed_m() const { return rides ? std::max(bound_m, ride_m) : bound_m; }
  // Whether a weak device pools enough peers, with terms that leave the signal its part of a bound of 75 m.
  bool allows_good_fix() const { return pooled.size() >= 10 && bound_m < 55 && peers_ride_m < 55; }
  double horizontal_m() const { return error_m.head<2>().norm(); }
};

std::vector<Outcome> run_trial(const Trial& trial);

// The value that `share` of the values do not exceed. Zero if there are none.
double quantile(std::vector<double> values, double share);

}  // namespace canopy::relative_nav
