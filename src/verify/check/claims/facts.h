// The truth about one device's epoch, in the terms in which claims are made.
#pragma once

#include "hal/claims.h"
#include "world/world.h"

namespace canopy::check {

class Facts {
 public:
  // Throws InputError if the claims name a device that the world lacks.
  Facts(const world::World& world, DeviceId device, Epoch epoch, const hal::Claims& claims);

  // False too if the premise is true for only a part of the window.
  bool premise_holds(const hal::Claim& claim) const;
  // Whether it is true at some instant of the window.
  bool premise_ever_holds(const hal::Claim& claim) const;

  // The true sum of a region's places less its centre: east, north and up. Nothing if the region is of a
  // signal that changed its source within the window, and so has no one place, or if it is of offsets and no
  // device is sound.
  std::optional<Vec3> error_m(const hal::Region& region) const;

  // The least and the most that a limit's quantity is within the window.
  world::Interval value(const hal::Limit& limit) const;

 private:
  const world::Device& device_named(DeviceId id) const;
  std::span<const DeviceId> peers_of(const hal::Claim& claim) const;
  int reflected_satellites(const hal::Claim& claim, double time_s) const;
  double time_of(const hal::Place& place) const;
  std::optional<Vec3> error_of_offsets_m(const hal::Region& region) const;
  double hidden_neighbours(const hal::Limit& limit, double time_s) const;
  double ionosphere_error_m(const hal::Limit& limit, double time_s) const;
  double value_at(const hal::Limit& limit, double time_s) const;
  bool is_in_harsher_venue(DeviceId peer, double time_s) const;
  bool is_wrong(DeviceId peer, double time_s) const;
  bool premise_holds_through(const hal::Claim& claim, std::span<const double> instants_s) const;
  bool has_one_source(const world::Device& device) const;
  bool has_ride(const hal::Claim& claim) const;
  bool has_clock_step() const;
  bool has_storm() const;

  const world::World& world_;
  const world::Device& device_;
  const hal::Claims& claims_;
  double from_s_;                   // the start of the window
  std::vector<double> instants_s_;  // that stand for the window: its two ends, and the edges of events in it
  Mat3 enu_from_ecef_;
};

}  // namespace canopy::check
