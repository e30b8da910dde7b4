// Whose turn it is among a host's guests to be told a notice. Every host tells its guests, so each does it so
// seldom that a guest hears about one notice in a period from all of them together.
#pragma once

#include <map>
#include <optional>
#include <random>

#include "base/types.h"

namespace canopy::link {

class GuestTurns {
 public:
  explicit GuestTurns(std::uint64_t seed) : random_(seed) {}

  // Sorted by id.
  void set_guests(std::span<const DeviceId> guests);
  std::span<const DeviceId> guests() const { return guests_; }
  bool has(DeviceId guest) const { return waits_.contains(guest); }
  // Call once in each period.
  std::optional<DeviceId> next(std::size_t hosts);

 private:
  std::mt19937_64 random_;
  std::vector<DeviceId> guests_;
  std::map<DeviceId, double> waits_;  // as a share of the time between two of a guest's turns
};

}  // namespace canopy::link
