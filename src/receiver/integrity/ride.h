// How far a vehicle that no sensor notices can have taken a device by the fix's instant. A change of velocity
// moves the satellites along the way out of their Doppler cells, so signal that is still there excludes it.
// docs/derivations.md gives both claims with their reasons.
#pragma once

#include <array>
#include <complex>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "integrity/felt_ride.h"
#include "integrity/older_ride.h"

namespace canopy::integrity {

// No one walks faster. It limits what a start or a stop between two instants adds to a device's way.
inline constexpr double kWalkingMS = 2;

// One satellite's prompt in each 20 ms block of the own window, where noise has a variance of 1.
struct Prompts {
  Vec2 direction = Vec2::Zero();  // east and north of the unit vector towards it
  double usual = 0;               // its power in a block on the right frequency
  double highest = 0;             // that, or its power in this window if that is higher
  double floor = 0;               // power that is not the satellite's, such as a jammer's line
  bool is_coherent = false;       // from one block to the next, as a pilot is
  // A block that lacks samples has no value.
  std::vector<std::optional<std::complex<float>>> values;
};

// What the own window leaves open.
struct OwnRide {
  double reach_m = kEnvelope.ride_m_s;  // of a ride within the window
  OlderRide older{};
  double from_s = 0;                 // the window's start, in the epoch
  Vec2 velocity_m_s = Vec2::Zero();  // of the window's reference. A ride is a change from that
  double clock_rate = 0;             // of that reference
  double carrier_offset_hz = 0;      // likewise
  FeltRide felt{};
};

// The largest change of a device's velocity from this one. The envelope limits a vehicle's speed, so one that
// is under way may turn back at twice that.
double most_change_m_s(const Vec2& velocity_m_s);

// The satellites' blocks start `from_s` into the window, and are turned for a device at `velocity_m_s`.
OwnRide own_ride(std::span<const Prompts> satellites, double from_s, const Vec2& velocity_m_s = Vec2::Zero());

// One satellite's peak in a sum of grids.
struct Power {
  double found = 0;
  double expected = 0;  // from earlier epochs
  double sigma = 0;     // of the noise
};

class PowerMonitor {
 public:
  // The found power over the expected, which hidden satellites keep under 1.
  // The expectation lags a recovery, so the last epoch counts in full if it was higher. In the first epochs
  // it is only the window's own power, which can show no loss.
  double usual() const;
  void learn(std::span<const Power> powers);

 private:
  double usual_ = 1;
  double last_ = 0;
  double epochs_ = 0;
};

// The signal of one grid in a sum.
struct Span {
  double share = 0;  // of the sum's power
  double from_s = 0;
  double to_s = 0;
  std::array<double, 2>
      trend{};  // the change of its power from each third of the span to the next, in deviations
  bool may_be_repeated = false;  // and so keep its power through any ride
};

// How far a ride of the whole pool can have gone. The share of its usual power that the sum holds is the
// share of its signal that came before the ride. Until then the pool had `velocity_m_s`.
// A ride that has ended counts from `since_s` into the epoch.
double pool_ride_m(std::span<const Power> powers, double usual, std::span<const Span> grids,
                   const Vec2& velocity_m_s = Vec2::Zero(), double since_s = 1);

// The highest speed of a ride of the whole pool that began before the window. Its power cannot show such a
// ride, since the expected power has sunk to what the ride leaves. `directions` has one for each power.
double older_pool_ride_m_s(std::span<const Power> powers, std::span<const Vec2> directions);

}  // namespace canopy::integrity
