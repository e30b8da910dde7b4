#include "world/constellation.h"

#include "world/random.h"

namespace canopy::world {
namespace {

constexpr std::int64_t kRecordSpacingS = 7200;
constexpr double kTrimMarginS = 6 * 3600;
constexpr double kEarthGm = 3.986005e14;
constexpr double kEarthRateRadS = 7.2921151467e-5;
constexpr double kNodeRateRadS = -8.0e-9;
constexpr int kAbsentPrn = 22;

// Four unevenly spaced slots in each plane, as GPS has them, and seven spares in the widest gaps.
struct Slot {
  int plane = 0;
  double latitude_argument_deg = 0;
};
constexpr std::array<Slot, 31> kSlots = {{
    {0, 268.1}, {1, 81.0},  {2, 111.9}, {3, 135.2}, {4, 197.0}, {5, 238.9}, {0, 161.8}, {1, 173.3},
    {2, 11.8},  {3, 265.4}, {4, 302.6}, {5, 345.2}, {0, 11.7},  {1, 310.0}, {2, 339.7}, {3, 35.2},
    {4, 66.1},  {5, 105.2}, {0, 41.8},  {1, 204.4}, {2, 241.6}, {3, 167.4}, {4, 333.7}, {5, 135.3},
    {0, 135.0}, {1, 53.0},  {2, 140.0}, {3, 292.0}, {4, 168.0}, {5, 14.0},  {1, 283.0},
}};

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
gnss::Ephemeris draw_satellite(int prn) {
  Random random(Key().with("constellation").with(prn));
  gnss::Ephemeris record;
  record.prn = prn;
  record.af0 = random.uniform(-6e-4, 6e-4);
  record.af1 = on_grid(random.uniform(-1e-11, 1e-11), -43);
  record.tgd = on_grid(random.uniform(-18e-9, 7e-9), -31);
  record.sqrt_a = on_grid(random.uniform(5153.55, 5153.75), -19);
  record.e = on_grid(random.uniform(0.001, 0.018), -33);
  record.i0 = random.uniform(53.7, 56.5) * kRadPerDeg;
  record.omega = angle_on_grid(random.angle_rad());
  record.delta_n = rate_on_grid(random.uniform(3.8e-9, 5.3e-9));
  record.omega_dot = rate_on_grid(kNodeRateRadS + random.uniform(-4e-10, 4e-10));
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
gnss::Ephemeris record_at(int prn, Slot slot, std::int64_t first_toe, std::int64_t toe) {
  gnss::Ephemeris record = draw_satellite(prn);
  const auto nominal_s = static_cast<double>(first_toe);
  const auto own_s = static_cast<double>(toe - first_toe);
  const double mean_motion = std::sqrt(kEarthGm) / std::pow(record.sqrt_a, 3) + record.delta_n;
  const double latitude_argument = slot.latitude_argument_deg * kRadPerDeg +
                                   std::fmod(2 * kEarthRateRadS * nominal_s, 2 * kPi) + mean_motion * own_s;
  const double node_longitude = slot.plane * kPi / 3 +
                                std::fmod((kNodeRateRadS - kEarthRateRadS) * nominal_s, 2 * kPi) +
                                (record.omega_dot - kEarthRateRadS) * own_s;
  record.toe = record.toc = {toe, 0};
  record.iode = record.iodc = static_cast<int>((toe / kRecordSpacingS + prn) % 240);
  record.m0 = angle_on_grid(latitude_argument - record.omega);
  record.omega0 =
      angle_on_grid(node_longitude + kEarthRateRadS * static_cast<double>(toe % gnss::kSecondsPerWeek));
  record.i0 = angle_on_grid(record.i0 + record.idot * own_s);
  record.af0 = on_grid(record.af0 + record.af1 * own_s, -31);
  return record;
}

}  // namespace

gnss::NavigationData built_in_constellation(gnss::GpsTime from, gnss::GpsTime to) {
  gnss::NavigationData data;
  data.ionosphere.alpha = {0x14p-30, 0x2p-27, -0x1p-24, -0x1p-24};
  data.ionosphere.beta = {0x38p11, 0x2p14, -0x3p16, -0x1p16};
  data.leap_seconds = gnss::leap_seconds_at(from);
  const std::int64_t first_toe = from.seconds / kRecordSpacingS * kRecordSpacingS;
  for (std::int64_t toe = first_toe; toe <= to.seconds + kRecordSpacingS; toe += kRecordSpacingS) {
    int prn = 0;
    for (const Slot& slot : kSlots) {
      prn += prn + 1 == kAbsentPrn ? 2 : 1;
      data.ephemerides.push_back(record_at(prn, slot, first_toe, toe));
    }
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
