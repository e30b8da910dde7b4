// What a device's host is told of time. A runner's own clock is true time, so neither may give that away.
#pragma once

#include "frontend/time_keeper.h"
#include "world/world.h"

namespace canopy::run {

// How far a reading of the oscillator may be ahead. None is behind, so a deadline errs early.
inline constexpr double kReadingErrorS = 200e-6;

// The oscillator's reading at true time `time_s`, which is `host_ns` on the host's clock. Its error wanders,
// and its rate is only the assistance's.
frontend::ClockReading read_oscillator(const world::World& world, const world::Device& device, double time_s,
                                       std::int64_t host_ns);

// How far ahead the wall clock is for a process that starts then: the error of the device's first assistance,
// the oscillator's drift since, and the steps of kill events.
double wall_clock_error_s(const world::World& world, const world::Device& device, double time_s);

}  // namespace canopy::run
