// The integrity envelope: the conditions under which a fix's bounds must hold.
#pragma once

#include "world/world.h"

namespace canopy::world {

// The limits that depend on how many satellite systems there are.
struct EnvelopeLimits {
  double least_rician_k_db;
  double echo_delay_m;
  double shared_excess_m;
  double ranging_sigma_m;
  double blocked_excess_m;
  int reflections;
};
EnvelopeLimits envelope_limits(gnss::SystemSet systems);

inline constexpr double kMaxBadAssistM = 10000;
inline constexpr double kMaxCarryMS = 100;
inline constexpr double kLeastStormRiseS = 600;  // beside an all-clear
inline constexpr double kAllClearLifeS = 31;     // from the start of the window that it was measured in

// How many of so many neighbours may be wrong: a fifth, rounded down.
constexpr std::ptrdiff_t most_wrong(std::ptrdiff_t neighbours) { return neighbours / 5; }

// Conditions change only at the edges of events, and people move slowly. So the ends of a span, those edges
// and one instant in each second stand for all of it. They are in no order.
std::vector<double> instants(const World& world, double from_s, double to_s);

// Whether one copy of a venue is within the limits that depend on the number of systems.
bool venue_within_limits(const World& world, int site, double time_s);

// Whether the device is inside the envelope for all of true time [second, second + 1).
bool covered(const World& world, DeviceId id, std::int64_t second);

// A fix of that second is uncovered all the same if it names a grid of one of these neighbours. They are
// those in venues outside the limits, if they and the wrong neighbours together exceed a fifth. In order.
std::vector<DeviceId> uncovering_peers(const World& world, DeviceId id, std::int64_t second);

// The wider envelope of the twin rule. It also covers what version 0.1 did: a liar without witnesses, and a
// ride at any speed, within the limits of one system.
bool covered_by_twin_rule(const World& world, DeviceId id, std::int64_t second);
// Version 0.1 had no uncovering peers.
bool covered_by_first_version(const World& world, DeviceId id, std::int64_t second);

}  // namespace canopy::world
