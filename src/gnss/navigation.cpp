#include "gnss/navigation.h"

#include <algorithm>
#include <cmath>

#include "gnss/orbit.h"
#include "gnss/signal.h"

namespace canopy::gnss {
namespace {

// Records this close overlap in validity, and sound ones then agree to a few metres.
constexpr double kOverlapS = 4 * 3600 + 60;
constexpr double kOverlapToleranceM = 30;
// Records farther apart are extrapolated, so they only reveal another satellite's orbit or clock.
constexpr double kDistantS = 24 * 3600;
constexpr double kDistantToleranceM = 20e3;
constexpr std::ptrdiff_t kMostWitnesses = 16;  // on each side

// The ranges that the broadcast message can carry, narrowed to orbits that GPS uses. False for not-a-number.
bool is_gps_orbit(const Ephemeris& eph) {
  const auto within = [](double limit, std::initializer_list<double> values) {
    return std::ranges::all_of(values, [limit](double value) { return std::abs(value) <= limit; });
  };
  return eph.prn >= 1 && eph.prn <= kMaxPrn && eph.e >= 0 && eph.e <= 0.05 &&
         within(60, {eph.sqrt_a - 5153.6}) && within(15 * kRadPerDeg, {eph.i0 - 55 * kRadPerDeg}) &&
         within(1e3, {eph.omega0, eph.omega, eph.m0}) && within(1024, {eph.crc, eph.crs}) &&
         within(6.2e-5, {eph.cuc, eph.cus, eph.cic, eph.cis}) && within(3e-6, {eph.omega_dot}) &&
         within(1.2e-8, {eph.delta_n, eph.idot}) && within(1e-3, {eph.af0}) && within(3.8e-9, {eph.af1}) &&
         within(3.6e-15, {eph.af2}) && within(6e-8, {eph.tgd}) && within(kDistantS, {eph.toc - eph.toe});
}

double disagreement_m(const Ephemeris& a, const Ephemeris& b) {
  const GpsTime midway = a.toe + (b.toe - a.toe) / 2;
  const SatelliteState state_a = satellite_state(a, midway);
  const SatelliteState state_b = satellite_state(b, midway);
  return (state_a.position - state_b.position).norm() +
         kLightSpeed * std::abs(state_a.clock_s - state_b.clock_s);
}

// Merged files repeat a record once for each station that heard it, and copies must not outvote anything.
bool is_copy(const Ephemeris& a, const Ephemeris& b) {
  return a.prn == b.prn && a.toe == b.toe && a.iode == b.iode && a.health == b.health &&
         disagreement_m(a, b) < 0.1;
}

struct Votes {
  int agree = 0;
  int disagree = 0;
};

// `records` is sorted by toe. Unhealthy ones vote too: they still describe the satellite's orbit.
Votes poll_records(const Ephemeris& eph, std::span<const Ephemeris> records, double span_s,
                   double tolerance_m) {
  Votes votes;
  const std::ptrdiff_t at = &eph - records.data();
  records = records.first(std::min(at + kMostWitnesses + 1, std::ssize(records)))
                .subspan(std::max<std::ptrdiff_t>(at - kMostWitnesses, 0));
  const auto first = std::ranges::lower_bound(records, eph.toe - span_s, {}, &Ephemeris::toe);
  const auto last = std::ranges::upper_bound(records, eph.toe + span_s, {}, &Ephemeris::toe);
  for (const Ephemeris& other : std::span(first, last)) {
    if (&other == &eph) continue;
    ++(disagreement_m(eph, other) <= tolerance_m ? votes.agree : votes.disagree);
  }
  return votes;
}

// A record counts as its own witness, and loses a tie.
bool is_contradicted(const Ephemeris& eph, std::span<const Ephemeris> records) {
  Votes votes = poll_records(eph, records, kOverlapS, kOverlapToleranceM);
  if (votes.agree + votes.disagree == 0) votes = poll_records(eph, records, kDistantS, kDistantToleranceM);
  return votes.disagree > votes.agree;
}

}  // namespace

NavigationData vetted(const NavigationData& data) {
  std::array<std::vector<Ephemeris>, kMaxPrn> by_satellite;
  for (const Ephemeris& eph : data.ephemerides) {
    if (is_gps_orbit(eph)) by_satellite[eph.prn - 1].push_back(eph);
  }
  NavigationData result = data;
  result.ephemerides.clear();
  for (std::vector<Ephemeris>& records : by_satellite) {
    std::ranges::stable_sort(records, {}, &Ephemeris::toe);
    records.erase(std::unique(records.begin(), records.end(), is_copy), records.end());
    for (const Ephemeris& eph : records) {
      if (eph.health == 0 && !is_contradicted(eph, records)) result.ephemerides.push_back(eph);
    }
  }
  return result;
}

const Ephemeris* select_ephemeris(const NavigationData& data, int prn, GpsTime time) {
  const Ephemeris* best = nullptr;
  double best_age_s = kEphemerisValidS;
  for (const Ephemeris& eph : data.ephemerides) {
    if (eph.prn != prn || eph.health != 0) continue;
    const double age_s = std::abs(time - eph.toe);
    if (age_s <= best_age_s) {
      best = &eph;
      best_age_s = age_s;
    }
  }
  return best;
}

}  // namespace canopy::gnss
