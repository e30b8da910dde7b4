// The threat model: what can be wrong, how much of it at once, and each threat's share of the risk.
// docs/integrity.md derives the bounds from this file.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "gnss/satellite.h"

namespace canopy::integrity {

// The most that a venue can do to the satellites' ranges.
struct VenueLimits {
  int wrong_satellites;    // at one time, by any amount
  double echo_scatter_m;   // deviation of one standing device's peak, under the strongest and latest echoes
  double shared_excess_m;  // mean of the excess path that all devices share on a satellite
};
// Echoes as strong as the direct path and 30 m behind it.
inline constexpr VenueLimits kOneSystem{1, 22, 4};
// Echoes with no direct path to speak of, 50 m behind it.
inline constexpr VenueLimits kSeveralSystems{2, 48, 10};

constexpr const VenueLimits& venue_limits(gnss::SystemSet systems) {
  return systems.size() > 1 ? kSeveralSystems : kOneSystem;
}

// The limits that hold with any number of systems.
struct Envelope {
  // One neighbour in this many may be under a repeater, range wrongly or forge its messages.
  std::size_t neighbours_per_wrong = 5;
  // A device that is under a repeater itself has this many sound neighbours, and either they are witnesses or
  // its signal has jumped.
  std::size_t sound_neighbours = 10;
  double witness_cn0_dbhz = 10;  // weaker neighbours count in proportion to their power
  double witness_kbit_s = 30;
  double witness_loss = 0.6;
  double witness_delay_s = 0.7;
  int witness_s = 4;                // for which it has been in reach
  double early_witness_kbit_s = 8;  // for one whose link falls within that time of the device's start
  double jump_m = 400;
  int before_jump_s = 10;  // for which the device has run

  // A sound device may take this long to learn that it has no witnesses: at its start, and after a change.
  int first_inquiry_s = 20;
  int later_inquiry_s = 3;
  // A repeater may be over any number of devices if so many of them are this strong and this far apart.
  std::size_t repeater_devices = 5;
  double repeater_cn0_dbhz = 25;
  double repeater_baseline_m = 70;
  // Wrong assistance is at most this far off.
  double assistance_m = 10'000;
  // Otherwise its error changes by at most this share of the limit that it claims.
  double assistance_wander_share = 0.1;
  // A vehicle reaches this speed at once, and no motion sensor notices.
  double ride_m_s = 100;
  // Beside an all-clear, a storm takes this long to rise, to at most this level and this slope on each axis.
  double storm_rise_s = 600;
  double storm_level_m = 50;
  double storm_slope_m_deg = 5;
};
inline constexpr Envelope kEnvelope;

// How many of so many devices may be wrong: at most a fifth.
constexpr std::size_t fifth_of(std::size_t devices) { return devices / kEnvelope.neighbours_per_wrong; }

enum class Threat : std::uint8_t {
  kSatellites,
  kPeers,
  kOwnSignal,
  kGeometry,
  kUnluckySample,
  kSystem,
  kTimeStep,
  kTimeStepAndSatellite,
  kRide,
  kIonosphere,
  kAnchors,
};

// A threat with a prior of 1 may last for any time, beside all others of its kind. Exactly one combination
// of those is true, so they need not divide their risk: each is bounded at all of it. A rare threat adds a
// share of its own, and its prior is for one fix.
struct ThreatRow {
  std::string_view name;  // in outputs
  double prior;
  double risk;  // on each of the two bounds
};
inline constexpr double kLastingRisk = 3.2e-8;
inline constexpr double kRareRisk = 4e-9;
// That a sample of the neighbours holds more wrong peers than the last rung of WrongPeers, or that
// beacons have hidden more neighbours than it allows for.
inline constexpr double kSampleRisk = 4e-9;
// That the anchors' region misses the device.
inline constexpr double kAnchorRisk = 1e-9;
// A first lock counts as true, and pilots as on their main peaks, once the evidence has these odds. A false
// lock passes with less than their inverse, which is a rare threat's risk if one epoch in 250 looks far from
// the signal.
inline constexpr double kTrueLockOdds = 1e6;

// In the order of Threat. The barometer has no row, because no bound rests on it.
inline constexpr std::array<ThreatRow, 11> kThreats = {{
    // Reflections, side peaks, false peaks or wrong orbits, on VenueLimits::wrong_satellites.
    {"satellites", 1, kLastingRisk},
    // The worst fifth of the neighbours, beside those satellites.
    {"peers", 1, kLastingRisk},
    // This device's own signal is a repeater's, beside those peers and satellites.
    {"own_signal", 1, kLastingRisk},
    // The ranges misplace this device among its peers.
    {"geometry", 1, kLastingRisk},
    // The link hears a sample of a crowd, and has drawn more wrong peers than the first rung of WrongPeers.
    {"unlucky_sample", 1, kLastingRisk},
    // Every satellite of one system is wrong. The prior is of the order that ARAIM takes for a constellation.
    {"system", 1e-5, 0.75 * kRareRisk},
    // The oscillator has stepped by whole milliseconds, which keeps the signal and moves every satellite.
    {"time_step", 1e-4, 0.75 * kRareRisk},
    // Both at once. The prior is under the risk, so this counts only when the ranges speak for it.
    {"time_step_and_satellite", 2e-9, kRareRisk},
    // A vehicle starts or stops at the envelope's limit, within the hundredth of a second in which that is
    // the hardest to see. The prior is for a device to which that happens every three hours.
    {"ride", 1e-6, kRareRisk},
    // A storm gives the ionosphere a level and slopes that are far from its model's. The prior is for an hour
    // in a solar cycle.
    {"ionosphere", 1e-5, 0.5 * kRareRisk},
    // So many anchors are wrong as their lists allow for, beside anything else.
    {"anchors", 1, kAnchorRisk},
}};
static_assert(
    [] {
      double risk = kLastingRisk;
      for (const ThreatRow& row : kThreats) risk += row.prior < 1 ? row.risk : 0;
      return 2 * risk + kSampleRisk <= 1.0001e-7;
    }(),
    "the risk of a fix is 1e-7");

constexpr const ThreatRow& row_of(Threat threat) { return kThreats[static_cast<std::size_t>(threat)]; }

// Calm accelerometers exclude the worst ride, but a gentle one can attain the reach that they leave. A level
// that rests on them spends the risk of `ride` on these two events instead.
struct GentleRide {
  // A gentle ride is under way that the layout has not yet followed: for a second in every three hours.
  double prior = 1e-4;
  double risk = 0.9 * row_of(Threat::kRide).risk;
  // A ride has begun or ended within the last ten seconds, and accelerometers err by enough to hide it.
  double hidden_prior = 1e-3;
  double hidden_risk = 0.1 * row_of(Threat::kRide).risk;

  // By which the risk that is left to the errors beside a ride shrinks. The worst ride may still happen too.
  constexpr double risk_factor() const {
    const ThreatRow& ride = row_of(Threat::kRide);
    return risk / (prior + ride.prior) / (ride.risk / ride.prior);
  }
};
inline constexpr GentleRide kGentleRide;

// How many of the peers that are heard can be wrong, as a ladder of counts. A high count is rare, so the
// errors beside it need fewer deviations for the same risk.
struct WrongPeers {
  struct Rung {
    std::size_t count = 0;
    double chance = 1;  // that more are wrong than the rung below allows for
    double share = 1;   // of every threat's risk; the rungs' shares add up to 1
  };
  std::vector<Rung> rungs = std::vector<Rung>(1);  // by rising count

  // Any number up to `count` may be wrong, and none is rarer than another.
  static WrongPeers exactly(std::size_t count) { return {{Rung{count}}}; }

  // The count that is passed in at most one sample of 50,000.
  std::size_t likely() const;
  // The count that is passed with at most kSampleRisk.
  std::size_t most() const { return rungs.back().count; }
  // With `extra` more that may all be wrong, and no more than `limit` in all.
  WrongPeers plus(std::size_t extra, std::size_t limit) const;
};

// Among `drawn` peers that the link drew at random from `neighbours`. A fifth of those are wrong, or
// `may_be_wrong` if that is more. Where one of several draws is chosen, each has a share of the risk.
WrongPeers most_wrong_peers(std::size_t neighbours, std::size_t drawn, std::size_t may_be_wrong = 0,
                            double risk_share = 1);

}  // namespace canopy::integrity
