// Single readings of a device's sensors, with their errors.
#pragma once

#include "hal/hardware.h"
#include "world/world.h"

namespace canopy::world {

inline constexpr double kMotionPeriodS = 0.1;

double assisted_frequency_ppm(const World& world, const Device& device, double time_s);
hal::Assistance read_assistance(const World& world, const Device& device, double time_s);

// Whether it has one that gives readings at this time.
bool has_barometer(const World& world, const Device& device, double time_s);
// `noise` must be a new key for each reading.
hal::MotionSample read_motion(const World& world, const Device& device, double time_s, Key noise);
hal::AccelerationSample read_acceleration(const World& world, const Device& device, double time_s, Key noise);
hal::BarometerSample read_barometer(const World& world, const Device& device, double time_s, Key noise);
hal::RangingResult exchange_ranging(const World& world, const Device& asker, const Device& peer,
                                    double time_s, Key noise);
hal::RangingResult exchange_ranging(const World& world, const Device& asker, const Anchor& anchor,
                                    double time_s, Key noise);

}  // namespace canopy::world
