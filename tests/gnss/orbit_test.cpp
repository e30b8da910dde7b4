#include "gnss/orbit.h"

#include <gmock/gmock.h>

#include <fstream>

#include "gnss/geodesy.h"
#include "gnss/rinex.h"
#include "support/data.h"

namespace canopy::gnss {
namespace {

Ephemeris made_up() {
  return read_navigation(CANOPY_SOURCE_DIR "/tests/fuzz/seeds/rinex/v3.txt").ephemerides.at(0);
}

TEST(Orbit, RatesAreTheDerivativesOfTheValues) {
  const Ephemeris eph = made_up();
  for (const double since_s : {-7000.0, 0.0, 3333.3}) {
    const GpsTime time = eph.toe + since_s;
    const SatelliteState before = satellite_state(eph, time - 0.5);
    const SatelliteState after = satellite_state(eph, time + 0.5);
    const SatelliteState state = satellite_state(eph, time);
    EXPECT_LT((after.position - before.position - state.velocity).norm(), 1e-4);
    EXPECT_NEAR(after.clock_s - before.clock_s, state.clock_rate, 1e-17);

    Geodetic place = to_geodetic(state.position);
    place = {place.lat_deg - 20, place.lon_deg + 30, 100};
    const auto seen = [&](double offset_s) { return sight(eph, to_ecef(place), time + offset_s); };
    EXPECT_NEAR(seen(0.5).pseudorange_m - seen(-0.5).pseudorange_m, seen(0).rate_m_s, 0.004);  // 0.02 Hz
  }
}

TEST(Orbit, APseudorangeHoldsLightTimeEarthRotationAndClock) {
  const Ephemeris eph = made_up();
  const Geodetic below = to_geodetic(satellite_state(eph, eph.toe).position);
  const Vec3 receiver = to_ecef({below.lat_deg, below.lon_deg + 50, 0});
  double range_m = 0;
  SatelliteState state;
  for (int i = 0; i < 5; ++i) {
    state = satellite_state(eph, eph.toe - range_m / kLightSpeed);
    const double sagnac_m = 7.2921151467e-5 *
                            (state.position.x() * receiver.y() - state.position.y() * receiver.x()) /
                            kLightSpeed;
    range_m = (state.position - receiver).norm() + sagnac_m;
  }
  EXPECT_NEAR(sight(eph, receiver, eph.toe).pseudorange_m, range_m - kLightSpeed * state.clock_s, 0.002);
}

// The same orbit, described at another time.
Ephemeris reissued(Ephemeris eph, double later_s) {
  eph.m0 += (std::sqrt(3.986005e14) / std::pow(eph.sqrt_a, 3) + eph.delta_n) * later_s;
  eph.omega0 += eph.omega_dot * later_s;
  eph.i0 += eph.idot * later_s;
  eph.toe = eph.toe + later_s;
  return eph;
}

std::vector<double> kept_hours(std::vector<Ephemeris> records) {
  std::vector<double> hours;
  for (const Ephemeris& eph : vetted({std::move(records), {}, 18}).ephemerides) {
    if (usable(eph)) hours.push_back((eph.toe - made_up().toe) / 3600);
  }
  return hours;
}

TEST(Vetting, DropsTheOddOneOutHoweverOftenItIsRepeated) {
  const Ephemeris first = made_up();
  const Ephemeris last = reissued(first, 14400);
  for (double Ephemeris::*field : {&Ephemeris::m0, &Ephemeris::af0}) {
    Ephemeris wrong = reissued(first, 7200);
    wrong.*field += 1e-5;
    EXPECT_THAT(kept_hours({wrong, first, wrong, last, wrong}), ::testing::ElementsAre(0, 4));
    EXPECT_THAT(kept_hours({first, wrong}), ::testing::IsEmpty());
  }
}

TEST(Vetting, DropsWhatIsUnhealthyOrNoGpsOrbit) {
  EXPECT_EQ(kept_hours({made_up()}).size(), 1);
  std::vector<Ephemeris> records(4, made_up());
  records[0].health = 1;
  records[1].sqrt_a = 6493;
  records[2].e = std::nan("");
  records[3].prn = 33;
  for (const Ephemeris& eph : records) EXPECT_THAT(kept_hours({eph}), ::testing::IsEmpty());
}

struct Precise {
  GpsTime time;
  int prn = 0;
  Vec3 position;
};

// The file has a record every 15 minutes, from the start of 2010-07-01 in GPS time.
std::vector<Precise> read_precise() {
  std::ifstream file(testing::outside_data("nav/igs15904.sp3"));
  std::vector<Precise> records;
  GpsTime time{1590 * kSecondsPerWeek + 345600 - 900, 0};
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("* ")) time.seconds += 900;
    if (!line.starts_with("PG")) continue;
    Precise& record = records.emplace_back(Precise{time, 0, Vec3::Zero()});
    std::istringstream(line.substr(2)) >> record.prn >> record.position.x() >> record.position.y() >>
        record.position.z();
    record.position *= 1000;
  }
  return records;
}

Eigen::ArrayXd orbit_errors_m(const NavigationData& data) {
  std::vector<double> errors;
  for (const Precise& precise : read_precise()) {
    if (const Ephemeris* eph = select_ephemeris(data, precise.prn, precise.time)) {
      errors.push_back((satellite_state(*eph, precise.time).position - precise.position).norm());
    }
  }
  return Eigen::Map<Eigen::ArrayXd>(errors.data(), std::ssize(errors));
}

using RealOrbits = testing::NeedsOutsideData;

TEST_F(RealOrbits, AgreeWithThePreciseOnesOnceTheWrongRecordIsVettedOut) {
  const NavigationData data = read_navigation(testing::outside_data("nav/brdc1820.10n"));
  NavigationData flagged_healthy = data;
  std::erase_if(flagged_healthy.ephemerides, std::not_fn(usable));
  EXPECT_GT(orbit_errors_m(flagged_healthy).maxCoeff(), 1e7);

  const NavigationData sound = vetted(data);
  EXPECT_EQ(std::ranges::count_if(sound.ephemerides,
                                  [](const Ephemeris& eph) { return eph.prn == 1 && usable(eph); }),
            0);
  const Eigen::ArrayXd errors_m = orbit_errors_m(sound);
  const double rms_m = std::sqrt(errors_m.square().mean());
  RecordProperty("rms_m", std::to_string(rms_m));
  RecordProperty("worst_m", std::to_string(errors_m.maxCoeff()));
  EXPECT_EQ(errors_m.size(), 30 * 96);
  EXPECT_LT(rms_m, 2.0);
  EXPECT_LT(errors_m.maxCoeff(), 6.0);
}

}  // namespace
}  // namespace canopy::gnss
