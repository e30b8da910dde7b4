// Where each receiver's own signal puts it, averaged over a trial. No peer's signal and no survey enters
// that.
#pragma once

#include "hal/grid_log.h"
#include "pool/trial.h"

namespace canopy::pool {

// A standing antenna's echoes hardly change, so they leave at least this error in any average.
inline constexpr double kLeastLastingM = 3;

// Above the ellipsoid.
struct SignalHeight {
  double height_m = 0;
  double sigma_m = 0;
};

// The part of a trial in which a receiver's signal stands out most from its usual place.
struct Stray {
  double apart_m = 0;
  double sigma_m = 0;  // of one epoch in that part, on each axis
};

// East and north of a point that is the same for all. Errors that all receivers share are left in.
struct SignalPlace {
  Vec2 position_m = Vec2::Zero();
  double sigma_m = 0;  // on each axis
  // One that covers the tails, whichever satellites are reflections. None if too few satellites vouch for it,
  // or if it goes unseen for a while.
  std::optional<double> overbound_m{};
  std::optional<Stray> stray{};
  std::optional<SignalHeight> height{};  // of its solo fixes
};
using SignalPlaces = std::map<DeviceId, SignalPlace>;
using SignalHeights = std::map<DeviceId, SignalHeight>;
using Logs = std::map<DeviceId, std::vector<hal::GridRecord>>;

// A receiver whose grids seldom hold a signal has no place. `ends` has the epoch after each one's last.
SignalPlaces signal_places(const Trial& trial, const Logs& logs, const std::map<DeviceId, Epoch>& ends = {});
// Whether a receiver that is seen in these epochs, in order, could have been carried off unseen before `end`.
bool goes_unseen(std::span<const Epoch> seen, Epoch end);

// Of one receiver's solo fixes. Nothing if they are too few.
std::optional<SignalHeight> average_height(std::span<const SignalHeight> fixes);

}  // namespace canopy::pool
