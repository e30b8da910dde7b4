// A component is known only if something measures it in this epoch, and nothing that measures it disagrees.
// What the reference merely carries on from earlier epochs is not known.
#include "positioning/velocity.h"

#include "positioning/fellow_rider.h"
#include "positioning/height.h"

namespace canopy::device {
namespace {

// A fit that is vaguer than this often rests on carriers that have wrapped, and errs by many deviations.
constexpr double kMostSigmaMS = 1;
// A walker's echoes and sensors keep two estimates of its velocity closer than this.
constexpr double kApartMS = 3;
// A door or a tunnel can ramp the pressure at any rate, so a faster climb needs carriers that agree.
constexpr double kMostSensedMS = 3;
// A walker who turns back, or a train in three seconds, changes its velocity by less than this.
constexpr double kMostChangeMS = 5;
// Ranges that leave room for a longer ride than this do not say that the device still moves with its peers.
// It is what the fastest ride covers in one second. A layout that has missed a ride leaves more.
constexpr double kMostUnseenRideM = integrity::kEnvelope.ride_m_s;

double sensed_climb_m_s(const Setting& setting) { return setting.travel_m.z() / kMiddleToFixS; }

Vec2 level_m_s(const Setting& setting, const Sum& sum) {
  return sum.solution.velocity_m_s + (setting.velocity_m_s + setting.travel_m.head<2>() / kMiddleToFixS) / 2;
}

// A signal that has been moved has the Doppler shifts of another antenna.
const Solution* own_carriers(const Setting& setting, const Sums& sums) {
  return sums.own && !setting.doubt.is_displaced ? &sums.own->solution : nullptr;
}

// The fewest satellites that give a fix can fit a wrong motion by chance, so they can only confirm one.
bool measures_level(const Solution& solution) {
  return solution.measures_velocity(kMostSigmaMS) &&
         (solution.used.size() > kLeastSatellites || solution.velocity_m_s.norm() <= kApartMS);
}

// At a false velocity the satellites across it still agree, and a strong signal keeps the others in view on
// Doppler sidelobes. Those have wrapped, and may fit by chance.
bool may_rest_on_sidelobes(const Solution& solution) {
  return !(solution.main_lobes_m2_s2 <= square(kApartMS));
}

// The pool's carriers are mostly of other devices. Ranges limit only how far this one has parted from them,
// and not how fast, so its own signal must also show where it looks for it, and favour the pool's velocity.
bool moves_with_pool(const Setting& setting) {
  constexpr double kLeastLogOdds = 3;
  return is_tied_to_pool(setting) && !setting.lacks_own_signal &&
         setting.own_ride.apart_m <= kApartMS * kMiddleToFixS &&
         setting.fellow_rider_log_odds > kLeastLogOdds;
}

// When the pool starts or stops, its carriers show that at once. The ranges show only seconds later whether
// this device did the same.
bool has_lasted(const Setting& setting, const Vec2& velocity_m_s) {
  return std::ranges::all_of(setting.earlier_m_s, [&](const Vec2& earlier_m_s) {
    return (velocity_m_s - earlier_m_s).norm() <= kMostChangeMS;
  });
}

// As a train does that leaves. An earlier velocity that is unknown does not count.
bool has_sped_up(const Setting& setting, const Vec2& velocity_m_s) {
  constexpr double kLeastGainMS = 1.5;
  return std::ranges::any_of(setting.earlier_m_s, [&](const Vec2& earlier_m_s) {
    return velocity_m_s.norm() > earlier_m_s.norm() + kLeastGainMS;
  });
}

bool knows_level(const Setting& setting, const Sums& sums, const Sum& sum, const Velocity& velocity) {
  const Solution* own = own_carriers(setting, sums);
  // Carriers that show a climb which the barometer denies may have wrapped, and then err in every direction.
  if (own != nullptr && setting.has_barometer && own->contradicts_climb(0) &&
      own->contradicts_climb(sensed_climb_m_s(setting)))
    return false;
  if (own != nullptr && measures_level(*own)) {
    if (!((level_m_s(setting, *sums.own) - velocity.enu_m_s.head<2>()).norm() <= kApartMS)) return false;
    // A window that does not show its signal where it looked may have been tuned far off. Its carriers then
    // wrap, and can fit a motion that never was.
    if (!setting.own_ride.is_dated && own->velocity_m_s.norm() > kApartMS &&
        !has_lasted(setting, velocity.enu_m_s.head<2>()))
      return false;
    // A rider that looks at its pool's velocity keeps a few satellites, and they seem to confirm that
    // velocity.
    const bool are_most = !sums.pool || 2 * own->used.size() > sums.pool->solution.used.size();
    if (are_most && !may_rest_on_sidelobes(*own)) return true;
  }
  const bool is_of_pool = sums.pool && &sum == &*sums.pool && !velocity.is_outrun;
  return is_of_pool && measures_level(sum.solution) && !may_rest_on_sidelobes(sum.solution) &&
         moves_with_pool(setting) && has_lasted(setting, velocity.enu_m_s.head<2>());
}

bool knows_climb(const Setting& setting, const Sums& sums, double up_m_s) {
  const Solution* own = own_carriers(setting, sums);
  if (own != nullptr && own->measures_climb(kMostSigmaMS) && !own->contradicts_climb(up_m_s)) return true;
  // A barometer that is stuck in a lift reads no climb. The ranges then put its height in doubt, or carriers
  // that are too vague to give the climb still lean away from it.
  constexpr double kLeaningSigmas = 2.5;
  const bool leans = own != nullptr && std::abs(own->climb_m_s - up_m_s) >
                                           std::max(kMostChangeMS, kLeaningSigmas * own->climb_sigma_m_s);
  return setting.has_barometer && up_m_s == sensed_climb_m_s(setting) && !leans &&
         !is_rise_in_doubt(setting, sums);
}

std::optional<Vec2> apart_from_pool_m_s(const Setting& setting, const Sums& sums, const Sum& sum) {
  if (!sums.pool || &sum != &*sums.pool || setting.doubt.is_displaced) return std::nullopt;
  for (const Contribution* grid : sums.grids()) {
    if (grid->id.device != setting.self) continue;
    const bool has_parted = has_sped_up(setting, level_m_s(setting, sum)) && !is_tied_to_pool(setting) &&
                            setting.lacks_own_signal && setting.fellow_rider_log_odds < 0;
    return likelier_velocity_m_s(*grid, sum, setting.sky, setting.velocity_m_s, has_parted);
  }
  return std::nullopt;
}

}  // namespace

bool is_tied_to_pool(const Setting& setting) {
  const OwnReach& own = setting.own_ride;
  return setting.geometry().ride_m <= kMostUnseenRideM || (own.is_dated && own.reach_m <= kMostUnseenRideM);
}

// The own carriers show a fast climb at once, and the barometer a slow one. The pool's carriers may be of
// other devices, so they can only confirm the barometer.
double climb_m_s(const Setting& setting, const Sums& sums) {
  const double sensed_m_s = sensed_climb_m_s(setting);
  const bool is_overruled = sums.own && sums.own->solution.contradicts_climb(sensed_m_s);
  if (sums.own && sums.own->solution.contradicts_climb(0))
    return is_overruled ? sums.own->solution.climb_m_s : sensed_m_s;
  const bool is_confirmed = sums.pool && sums.pool->solution.contradicts_climb(0) &&
                            !sums.pool->solution.contradicts_climb(sensed_m_s);
  return is_overruled || (std::abs(sensed_m_s) > kMostSensedMS && !is_confirmed) ? 0 : sensed_m_s;
}

Velocity velocity_of(const Setting& setting, const Sums& sums, const Sum& sum) {
  const Vec2 believed_m_s = level_m_s(setting, sum);
  Velocity velocity;
  // The layout takes seconds to follow a rider, and the sums read its error only up to about 8 m/s.
  velocity.is_outrun = (setting.sighted_m_s - believed_m_s).norm() > kApartMS;
  velocity.enu_m_s << (velocity.is_outrun ? setting.sighted_m_s : believed_m_s), climb_m_s(setting, sums);
  velocity.knows_level = knows_level(setting, sums, sum, velocity);
  velocity.knows_climb = knows_climb(setting, sums, velocity.enu_m_s.z());
  velocity.doppler_m_s = velocity.enu_m_s;
  if (velocity.knows_level || velocity.is_outrun) return velocity;
  // A fit to carriers that stray from it is no better guess than the velocity at which they were sought.
  if (sum.solution.is_off_carriers()) {
    velocity.doppler_m_s.head<2>() -= sum.solution.velocity_m_s;
    if (!velocity.knows_climb) velocity.doppler_m_s.z() = 0;
  }
  if (const std::optional<Vec2> own_m_s = apart_from_pool_m_s(setting, sums, sum)) {
    velocity.doppler_m_s.head<2>() = *own_m_s;
    velocity.is_outrun = true;
  }
  return velocity;
}

}  // namespace canopy::device
