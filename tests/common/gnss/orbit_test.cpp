#include "gnss/orbit.h"

#include <gmock/gmock.h>

#include "gnss/geodesy.h"
#include "gnss/rinex.h"
#include "precise.h"

namespace canopy::gnss {
namespace {

Ephemeris made_up() {
  return read_navigation(CANOPY_SOURCE_DIR "/tests/fuzz/seeds/rinex/v3.txt").ephemerides.at(0);
}

TEST(Orbit, RatesAreTheDerivativesOfTheValues) {
  Ephemeris eph = made_up();
  eph.a_dot = 0.05;
  eph.delta_n_dot = 2e-13;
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

std::vector<Ephemeris> every_two_hours() {
  return {made_up(), reissued(made_up(), 7200), reissued(made_up(), 14400)};
}

// The toe, in hours, of the record that is used at each whole hour and a minute from the first; -1 for none.
std::vector<double> hours_used(std::vector<Ephemeris> records) {
  const NavigationData data = vetted({std::move(records), {}, 18});
  std::vector<double> hours;
  for (int hour = 0; hour <= 5; ++hour) {
    const GpsTime time = made_up().toe + 3600 * hour + 60;
    const Ephemeris* record = select_ephemeris(data, made_up().id(), time);
    EXPECT_EQ(select_ephemerides(data, time),
              record != nullptr ? std::vector{record} : std::vector<const Ephemeris*>());
    hours.push_back(record != nullptr ? (record->toe - made_up().toe) / 3600 : -1);
  }
  return hours;
}

TEST(Selection, NoOtherRecordStandsInWhileOneThatIsUnusableIsOnTheAir) {
  EXPECT_THAT(hours_used(every_two_hours()), ::testing::ElementsAre(0, 2, 2, 4, 4, 4));
  for (const int fault : {0, 1, 2}) {
    std::vector<Ephemeris> records = every_two_hours();
    if (fault != 1) records[1].health = 63;
    if (fault == 1) records[1].accuracy_m = kNoAccuracyPredictionM;
    if (fault == 2) records[1].sqrt_a = 0;
    EXPECT_THAT(hours_used(records), ::testing::ElementsAre(-1, -1, -1, 4, 4, 4)) << fault;
  }
}

TEST(Selection, AWarningEndsTheRecordsThatWereSentBeforeIt) {
  const auto with_warning = [](double toe_s, std::optional<double> sent_s) {
    std::vector<Ephemeris> records = every_two_hours();
    for (Ephemeris& record : records) record.sent = record.toe - 7200;
    Ephemeris& warning = records.emplace_back(reissued(made_up(), toe_s));
    warning.health = 63;
    warning.sent = sent_s ? std::optional(made_up().toe + *sent_s) : std::nullopt;
    return hours_used(records);
  };
  EXPECT_EQ(made_up().sent, made_up().toe - 7200);
  // An upload's toe lies 16 s before that of the record which it replaces.
  EXPECT_THAT(with_warning(7184, std::nullopt), ::testing::ElementsAre(-1, -1, -1, 4, 4, 4));
  EXPECT_THAT(with_warning(5400, 3000), ::testing::ElementsAre(-1, -1, -1, 4, 4, 4));
  EXPECT_THAT(with_warning(0, -7200), ::testing::ElementsAre(-1, 2, 2, 4, 4, 4));
  EXPECT_THAT(with_warning(14400, 3000), ::testing::ElementsAre(0, -1, -1, -1, -1, -1));
}

// The first minute, from the warning's toe, in which the satellite is used. Records follow at each `step_s`.
int first_minute_used(System system, double step_s, std::optional<double> lifted_s, int vettings = 1) {
  Ephemeris warning = made_up();
  warning.system = system;
  if (system != System::kGps) warning.sqrt_a = system == System::kGalileo ? 5440.6 : 5282.6;
  const double ahead_s = system == System::kGps ? 7200 : 0;
  NavigationData data{{warning}, {}, 18};
  data.ephemerides[0].health = 1;
  data.ephemerides[0].sent = warning.toe - ahead_s;
  for (int k = 1; k <= 3; ++k) {
    Ephemeris& record = data.ephemerides.emplace_back(reissued(warning, k * step_s));
    record.sent =
        lifted_s ? std::optional(std::max(warning.toe + *lifted_s, record.toe - ahead_s)) : std::nullopt;
  }
  for (; vettings > 0; --vettings) data = vetted(data);
  int minute = 0;
  while (minute < 1000 && select_ephemeris(data, warning.id(), warning.toe + 60 * minute) == nullptr)
    ++minute;
  return minute;
}

// A day's file also has the records that were sent after the time in question.
TEST(Selection, AWarningLastsUntilTheRecordThatLiftsItWasSent) {
  for (const int vettings : {1, 2}) {
    EXPECT_EQ(first_minute_used(System::kBeidou, 3600, 3600, vettings), 60);
    EXPECT_EQ(first_minute_used(System::kBeidou, 3600, std::nullopt, vettings), 60);
    EXPECT_EQ(first_minute_used(System::kBeidou, 4 * 3600, 4 * 3600, vettings), 240);
    EXPECT_EQ(first_minute_used(System::kGps, 7200, 6030, vettings), 101);
    // These lifting records were sent after their own toes, so a later record ends the warning.
    EXPECT_THAT(first_minute_used(System::kBeidou, 3600, 4860, vettings),
                ::testing::AllOf(::testing::Ge(81), ::testing::Le(120)));
    EXPECT_EQ(first_minute_used(System::kGalileo, 600, 1380, vettings), vettings == 1 ? 26 : 30);
  }
  // A record that is sent as usual costs nothing: it is used from halfway between the toes.
  EXPECT_EQ(first_minute_used(System::kGps, 7200, 0), 61);
}

TEST(Selection, APoorRecordIsUsedWithItsSigma) {
  Ephemeris record = made_up();
  EXPECT_EQ(excess_sigma_m(record), 0);
  record.accuracy_m = 16;
  EXPECT_NEAR(excess_sigma_m(record), 15.9, 0.1);
  EXPECT_EQ(hours_used({record}).front(), 0);
}

Eigen::ArrayXd orbit_errors_m(const NavigationData& data, const char* precise_file = "nav/igs15904.sp3",
                              System system = System::kGps) {
  std::vector<double> errors;
  for (const Precise& precise : read_precise(precise_file)) {
    const Ephemeris* eph =
        precise.id.system == system ? select_ephemeris(data, precise.id, precise.time) : nullptr;
    if (eph != nullptr)
      errors.push_back((satellite_state(*eph, precise.time).position - precise.position).norm());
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

TEST_F(RealOrbits, OfEverySystemAgreeWithThePreciseOnes) {
  const NavigationData data =
      vetted(read_navigation(testing::outside_data("nav/MOJN00DNK_R_20201770000_01D_MN.rnx")));
  for (const auto& [system, rms_m] :
       {std::pair(System::kGps, 1.40), {System::kGalileo, 0.91}, {System::kBeidou, 1.24}}) {
    const Eigen::ArrayXd errors_m = orbit_errors_m(data, "nav/Sta21114.sp3", system);
    EXPECT_GT(errors_m.size(), 900);
    EXPECT_NEAR(std::sqrt(errors_m.square().mean()), rms_m, 0.02);
    EXPECT_LT(errors_m.maxCoeff(), 5);
  }
}

TEST_F(RealOrbits, FromBeidousOwnMessageAgreeButForOneWrongRecord) {
  constexpr const char* kPrecise = "nav/COD0MGXFIN_20232230000_01D_05M_ORB.SP3";
  NavigationData data = vetted(read_navigation(testing::outside_data("nav/NAV223.23p")));
  EXPECT_GT(orbit_errors_m(data, kPrecise, System::kBeidou).maxCoeff(), 1e7);
  std::erase_if(data.ephemerides, [](const Ephemeris& eph) {
    return eph.id() == SatelliteId{System::kBeidou, 20};
  });
  const Eigen::ArrayXd errors_m = orbit_errors_m(data, kPrecise, System::kBeidou);
  EXPECT_GT(errors_m.size(), 500);
  EXPECT_NEAR(std::sqrt(errors_m.square().mean()), 1.29, 0.02);
}

}  // namespace
}  // namespace canopy::gnss
