#include "world/constellation.h"

#include "gnss/orbit.h"
#include "world/random.h"

namespace canopy::world {
namespace {

constexpr std::int64_t kRecordSpacingS = 7200;
constexpr double kTrimMarginS = 6 * 3600;
constexpr double kEarthRateRadS = gnss::earth_model(gnss::System::kGps).rotation_rad_s;

// What the satellites in one kind of orbit have in common. The ranges are those of real records.
struct OrbitKind {
  double turns_per_day;  // sidereal
  double node_rate_rad_s;
  Interval sqrt_a;
  Interval eccentricity;
  Interval inclination_deg;
  Interval delta_n;
};
constexpr OrbitKind kGpsOrbit{2, -8.0e-9, {5153.55, 5153.75}, {0.001, 0.018}, {53.7, 56.5}, {3.8e-9, 5.3e-9}};
constexpr OrbitKind kGalileoOrbit{17.0 / 10,    -5.5e-9,  {5440.58, 5440.64},
                                  {1e-4, 6e-4}, {55, 57}, {2.5e-9, 3.7e-9}};
constexpr OrbitKind kBeidouMediumOrbit{13.0 / 7,     -6.8e-9,    {5282.6, 5282.65},
                                       {1e-4, 1e-3}, {54.5, 56}, {3.4e-9, 4.2e-9}};
// The day over its turning node is a little short, and this keeps its ground track in place.
constexpr double kInclinedNodeRateRadS = -2e-9;
constexpr OrbitKind kBeidouInclinedOrbit{1 - kInclinedNodeRateRadS / kEarthRateRadS,
                                         kInclinedNodeRateRadS,
                                         {6493, 6493.6},
                                         {0.001, 0.003},
                                         {55, 58},
                                         {6e-10, 1.2e-9}};

// A satellite's place at the start of GPS time.
struct Slot {
  gnss::SatelliteId id;
  OrbitKind orbit;
  double node_rad = 0;
  double latitude_argument_deg = 0;
};

// Four unevenly spaced slots in each of six planes, as GPS has them, and seven spares in the widest gaps.
void add_gps(std::vector<Slot>& slots) {
  constexpr int kAbsentPrn = 22;
  constexpr std::array<std::pair<int, double>, 31> kPlanesAndDegrees = {{
      {0, 268.1}, {1, 81.0},  {2, 111.9}, {3, 135.2}, {4, 197.0}, {5, 238.9}, {0, 161.8}, {1, 173.3},
      {2, 11.8},  {3, 265.4}, {4, 302.6}, {5, 345.2}, {0, 11.7},  {1, 310.0}, {2, 339.7}, {3, 35.2},
      {4, 66.1},  {5, 105.2}, {0, 41.8},  {1, 204.4}, {2, 241.6}, {3, 167.4}, {4, 333.7}, {5, 135.3},
      {0, 135.0}, {1, 53.0},  {2, 140.0}, {3, 292.0}, {4, 168.0}, {5, 14.0},  {1, 283.0},
  }};
  int prn = 0;
  for (const auto& [plane, degrees] : kPlanesAndDegrees) {
    prn += prn + 1 == kAbsentPrn ? 2 : 1;
    slots.push_back({{gnss::System::kGps, prn}, kGpsOrbit, plane * kPi / 3, degrees});
  }
}

// Galileo, and BeiDou's medium orbits, are Walker constellations 24/3/1.
constexpr int kWalkerSatellites = 24;
Slot walker_slot(gnss::SatelliteId id, const OrbitKind& orbit, int index) {
  constexpr int kPlanes = 3;
  const int plane = index % kPlanes;
  return {id, orbit, plane * 2 * kPi / kPlanes, index * 360.0 / kWalkerSatellites};
}

void add_beidou(std::vector<Slot>& slots) {
  constexpr double kCrossingDegEast = 118;  // of the inclined geosynchronous orbits, at the equator
  int medium = 0;
  for (int prn = 19; prn <= 46; ++prn) {
    const gnss::SatelliteId id{gnss::System::kBeidou, prn};
    if (prn >= 38 && prn <= 40) {
      const double turn_deg = 120.0 * (prn - 38);
      slots.push_back({id, kBeidouInclinedOrbit, (kCrossingDegEast + turn_deg) * kRadPerDeg, -turn_deg});
    } else if (prn != 31) {
      slots.push_back(walker_slot(id, kBeidouMediumOrbit, medium++));
    }
  }
}

std::vector<Slot> slots_of(gnss::SystemSet systems) {
  std::vector<Slot> slots;
  add_gps(slots);
  for (int k = 0; k < kWalkerSatellites; ++k)
    slots.push_back(walker_slot({gnss::System::kGalileo, k + 1}, kGalileoOrbit, k));
  add_beidou(slots);
  std::erase_if(slots, [&](const Slot& slot) { return !systems.contains(slot.id.system); });
  return slots;
}

double on_grid(double value, int exponent) {
  return std::ldexp(std::round(std::ldexp(value, -exponent)), exponent);
}

double rate_on_grid(double rad_s) { return on_grid(rad_s / kPi, -43) * kPi; }

// In [-pi, pi), as the signed 32-bit field holds it.
double angle_on_grid(double rad) {
  const double semicircles = on_grid(std::remainder(rad / kPi, 2), -31);
  return (semicircles < 1 ? semicircles : -1) * kPi;
}

// What all the records of one satellite share, and its clock and inclination at the first of them.
gnss::Ephemeris draw_satellite(const Slot& slot) {
  Random random(Key().with("constellation").with(slot.id));
  gnss::Ephemeris record;
  record.system = slot.id.system;
  record.prn = slot.id.prn;
  record.accuracy_m = gnss::usual_accuracy_m(record.system);
  record.af0 = random.uniform(-6e-4, 6e-4);
  record.af1 = on_grid(random.uniform(-1e-11, 1e-11), -43);
  record.tgd = on_grid(random.uniform(-18e-9, 7e-9), -31);
  record.sqrt_a = on_grid(random.next().uniform(slot.orbit.sqrt_a), -19);
  record.e = on_grid(random.next().uniform(slot.orbit.eccentricity), -33);
  record.i0 = random.next().uniform(slot.orbit.inclination_deg) * kRadPerDeg;
  record.omega = angle_on_grid(random.angle_rad());
  record.delta_n = rate_on_grid(random.next().uniform(slot.orbit.delta_n));
  record.omega_dot = rate_on_grid(slot.orbit.node_rate_rad_s + random.uniform(-4e-10, 4e-10));
  record.idot = rate_on_grid(random.uniform(-4e-10, 4e-10));
  record.cuc = on_grid(random.uniform(-5e-6, 5e-6), -29);
  record.cus = on_grid(random.uniform(1e-6, 1e-5), -29);
  record.crc = on_grid(random.uniform(170, 350), -5);
  record.crs = on_grid(random.uniform(-100, 100), -5);
  record.cic = on_grid(random.uniform(-2e-7, 2e-7), -29);
  record.cis = on_grid(random.uniform(-2e-7, 2e-7), -29);
  return record;
}

// Up to `first_toe` all satellites move at the nominal rates, which keeps the constellation's shape at any
// date, as station keeping does. From then on each moves at its own, so that its records agree.
gnss::Ephemeris record_at(const Slot& slot, std::int64_t first_toe, std::int64_t toe) {
  gnss::Ephemeris record = draw_satellite(slot);
  const gnss::EarthModel earth = gnss::earth_model(record.system);
  // Records fall on even hours of their system's own time.
  toe += gnss::signal_of(record.system).behind_gps_s;
  const auto nominal_s = static_cast<double>(first_toe);
  const auto own_s = static_cast<double>(toe - first_toe);
  const double mean_motion = std::sqrt(earth.gravity_m3_s2) / std::pow(record.sqrt_a, 3) + record.delta_n;
  const double latitude_argument = slot.latitude_argument_deg * kRadPerDeg +
                                   std::fmod(slot.orbit.turns_per_day * kEarthRateRadS * nominal_s, 2 * kPi) +
                                   mean_motion * own_s;
  const double node_longitude =
      slot.node_rad + std::fmod((slot.orbit.node_rate_rad_s - kEarthRateRadS) * nominal_s, 2 * kPi) +
      (record.omega_dot - earth.rotation_rad_s) * own_s;
  record.toe = record.toc = {toe, 0};
  record.iode = record.iodc = static_cast<int>((toe / kRecordSpacingS + record.prn) % 240);
  record.m0 = angle_on_grid(latitude_argument - record.omega);
  record.omega0 =
      angle_on_grid(node_longitude + earth.rotation_rad_s * gnss::second_of_week(record.system, record.toe));
  record.i0 = angle_on_grid(record.i0 + record.idot * own_s);
  record.af0 = on_grid(record.af0 + record.af1 * own_s, -31);
  return record;
}

// Each chip is a one with the chance that leaves exactly half of them ones.
gnss::Code balanced_code(Key key) {
  constexpr int kChips = gnss::signal_of(gnss::System::kGalileo).code_chips;
  int ones_left = kChips / 2;
  return {kChips, [&](int chip) {
            const bool one = key.with(chip).uniform() * (kChips - chip) < ones_left;
            ones_left -= one ? 1 : 0;
            return one;
          }};
}

}  // namespace

gnss::CodeBook built_in_codes() {
  static const gnss::CodeBook kCodes = [] {
    gnss::GalileoTable table;
    for (const gnss::SatelliteId id : gnss::satellites_of({gnss::System::kGalileo})) {
      table.data.push_back(balanced_code(Key().with("data code").with(id)));
      table.pilot.push_back(balanced_code(Key().with("pilot code").with(id)));
    }
    return gnss::CodeBook(std::move(table));
  }();
  return kCodes;
}

gnss::NavigationData built_in_constellation(gnss::GpsTime from, gnss::GpsTime to, gnss::SystemSet systems) {
  gnss::NavigationData data;
  data.ionosphere.alpha = {0x14p-30, 0x2p-27, -0x1p-24, -0x1p-24};
  data.ionosphere.beta = {0x38p11, 0x2p14, -0x3p16, -0x1p16};
  data.leap_seconds = gnss::leap_seconds_at(from);
  const std::int64_t first_toe = from.seconds / kRecordSpacingS * kRecordSpacingS;
  for (std::int64_t toe = first_toe; toe <= to.seconds + kRecordSpacingS; toe += kRecordSpacingS) {
    for (const Slot& slot : slots_of(systems)) data.ephemerides.push_back(record_at(slot, first_toe, toe));
  }
  return data;
}

gnss::NavigationData trimmed(gnss::NavigationData data, gnss::GpsTime from, gnss::GpsTime to) {
  std::erase_if(data.ephemerides, [&](const gnss::Ephemeris& record) {
    return from - record.toe > kTrimMarginS || record.toe - to > kTrimMarginS;
  });
  return data;
}

}  // namespace canopy::world
