#include <gmock/gmock.h>

#include "bulletin/floor.h"
#include "bulletin/orbits.h"
#include "gnss/orbit.h"
#include "gnss/rinex.h"
#include "support/data.h"
#include "support/expected_failure.h"
#include "support/refusal.h"
#include "venue_file/venue_file.h"
#include "world/constellation.h"

namespace canopy::bulletin {
namespace {

using gnss::NavigationData;
using ::testing::HasSubstr;

const gnss::GpsTime kNow = gnss::parse_utc("2024-03-01T08:40:00Z");

NavigationData sky(gnss::GpsTime time) {
  return world::built_in_constellation(time, time + 7200, gnss::SystemSet::all());
}

NavigationData carried(const NavigationData& file, gnss::GpsTime from) {
  return decode_orbits(encode_orbits(choose_orbits(file, from, from + 7200))).value();
}

void expect_same_orbits(const NavigationData& file, gnss::GpsTime from, double within_m) {
  const NavigationData own = gnss::vetted(file);
  const NavigationData passed_on = gnss::vetted(carried(file, from));
  ASSERT_GT(gnss::select_ephemerides(own, from).size(), 10);
  for (const gnss::Ephemeris* record : gnss::select_ephemerides(own, from)) {
    const gnss::Ephemeris* copy = gnss::select_ephemeris(passed_on, record->id(), from);
    ASSERT_NE(copy, nullptr);
    const auto one = gnss::satellite_state(*record, record->toe + 7200);
    const auto other = gnss::satellite_state(*copy, record->toe + 7200);
    EXPECT_LE((one.position - other.position).norm() + kLightSpeed * std::abs(one.clock_s - other.clock_s),
              within_m);
  }
  for (int after_s = 0; after_s < 7200; after_s += 60) {
    for (const gnss::Ephemeris* record : gnss::select_ephemerides(passed_on, from + after_s))
      EXPECT_NE(gnss::select_ephemeris(own, record->id(), from + after_s), nullptr);
    EXPECT_EQ(gnss::select_ephemerides(passed_on, from + after_s).size(),
              gnss::select_ephemerides(own, from + after_s).size())
        << after_s;
  }
}

TEST(Orbits, LoseNothingThatASatelliteSends) { expect_same_orbits(sky(kNow), kNow, 0); }

using RealOrbits = testing::NeedsOutsideData;
TEST_F(RealOrbits, MoveByCentimetresAtMost) {
  for (const auto& [name, time] :
       {std::pair("nav/brdc1820.10n", "2010-07-01T12:10:00Z"),
        std::pair("nav/MOJN00DNK_R_20201770000_01D_MN.rnx", "2020-06-25T09:25:00Z"),
        std::pair("nav/KMS300DNK_R_20221591000_01H_MN.rnx", "2022-06-08T10:30:00Z")}) {
    SCOPED_TRACE(name);
    expect_same_orbits(gnss::read_navigation(testing::outside_data(name)), gnss::parse_utc(time), 0.03);
  }
}

TEST(Orbits, AWarningInEitherTheBulletinOrTheOwnFileCounts) {
  NavigationData warning = sky(kNow);
  for (gnss::Ephemeris& record : warning.ephemerides) {
    if (record.prn == 5) record.health = 1;
    if (record.prn == 6) record.accuracy_m = record.e = NAN;
  }
  for (const NavigationData& merged : {merge_orbits(sky(kNow), carried(warning, kNow), kNow),
                                       merge_orbits(warning, carried(sky(kNow), kNow), kNow)}) {
    for (const int prn : {5, 6, 7})
      EXPECT_EQ(gnss::select_ephemeris(gnss::vetted(merged), prn, kNow) != nullptr, prn == 7) << prn;
  }
}

TEST(Orbits, CarryNoRecordThatALaterWarningHasEnded) {
  NavigationData file = sky(kNow);
  const gnss::Ephemeris last = *gnss::select_ephemeris(file, 5, kNow + 3600);
  std::erase_if(file.ephemerides, [&](const gnss::Ephemeris& record) { return record.toe > last.toe; });
  for (gnss::Ephemeris& record : file.ephemerides) record.sent = record.toe - 7200;
  const NavigationData older_file = file;
  gnss::Ephemeris& warning = file.ephemerides.emplace_back(last);
  warning.health = 63;
  warning.sent = kNow - 60;
  for (const double earlier_s : {16, 1800}) {
    warning.toe = last.toe - earlier_s;
    const NavigationData held = gnss::vetted(merge_orbits(older_file, carried(file, kNow), kNow));
    for (int after_s = 0; after_s < 7200; after_s += 300) {
      EXPECT_EQ(gnss::select_ephemeris(held, 5, kNow + after_s), nullptr) << after_s;
      EXPECT_NE(gnss::select_ephemeris(held, 6, kNow + after_s), nullptr) << after_s;
    }
  }
}

TEST(Orbits, AStaleFileDoesNotOutvoteABulletin) {
  NavigationData stale = sky(kNow);
  for (gnss::Ephemeris& record : stale.ephemerides) record.toc = record.toe = record.toe - 12 * 3600;
  const NavigationData latest = choose_orbits(sky(kNow), kNow, kNow + 1);
  EXPECT_EQ(gnss::select_ephemerides(gnss::vetted(merge_orbits(stale, latest, kNow)), kNow).size(),
            latest.ephemerides.size());
}

const std::string kCentral = "[[venue]]\nname = 'Central'\nplace = [47.6, -122.34, 20]\nradius_m = 100\n";

TEST(Floors, AreNamedOnlyInOrNearTheirVenue) {
  const Venues venues =
      decode_venues(
          encode_venues(venue_file::parse(
              kCentral + "floors = [{name = 'Quai é', height_m = 0}, {name = 'Hall', height_m = 5}]\n"
                         "[[venue]]\nname = 'North'\nplace = [47.602, -122.34, 20]\nradius_m = 100\n"
                         "floors = [{name = 'Mezzanine', height_m = 3}]",
              "v.toml")))
          .value();
  const auto floor_at = [&](double lat_deg, double height_m, double sigma_up_m = 1) {
    return FloorFinder().likely_floor(venues,
                                      {{lat_deg, -122.34, height_m}, {3, 3, sigma_up_m}, sigma_up_m == 1});
  };
  EXPECT_EQ(floor_at(47.6, 2), "Quai é");
  EXPECT_EQ(floor_at(47.6, 3.4), "");
  EXPECT_EQ(floor_at(47.6, 3.6), "");
  EXPECT_EQ(floor_at(47.6, 5), "Hall");
  EXPECT_EQ(floor_at(47.602, 1), "Mezzanine");
  EXPECT_EQ(floor_at(47.599, 6), "Hall");
  EXPECT_EQ(floor_at(47.598, 6), "");
  EXPECT_EQ(floor_at(47.6, 25), "");
  // Without a reference, only a venue's one floor is sure.
  EXPECT_EQ(floor_at(47.6, 6, 4), "");
  EXPECT_EQ(floor_at(47.6, 25, 10), "");
  EXPECT_EQ(floor_at(47.602, 25, 10), "Mezzanine");
}

TEST(Floors, OpenShowTheBarometersOwnBias) {
  const Venues venues{{"Central", {47.6, -122.34, 0}, 100, {{"low", -1}, {"high", 4}}}};
  const Vec3 sigma_m(3, 3, 4);  // the most that fixes state beside a reference barometer
  FloorFinder finder;
  const auto stay = [&](double reading_m, int seconds) {
    for (int k = 0; k < seconds; ++k) finder.learn(venues, {{47.6, -122.34, reading_m}, sigma_m, true});
    return finder.likely_floor(venues, {{47.6, -122.34, reading_m}, sigma_m, true});
  };
  // It reads 2.8 m too high, which only a change of floor can tell from 2.2 m too low.
  EXPECT_EQ(stay(2.8, 30), "");
  EXPECT_EQ(stay(7.8, 10), "high");
  EXPECT_EQ(stay(4.8, 1), "");
  // One that reads 2.2 m too low gives the same heights on the high floor, and in a street above it.
  const std::string on_the_stairs = stay(4.4, 1);
  const std::string back_down = stay(2.8, 60);
  EXPECT_NE(on_the_stairs, "high");
  EXPECT_NE(back_down, "high");
  testing::expect_failure("low", [&] {
    EXPECT_EQ(on_the_stairs, "low");
    EXPECT_EQ(back_down, "low");
  });
}

TEST(Floors, AWaitInTheStreetIsNotTakenForABias) {
  for (const auto& [storey_m, street_m] : {std::pair(5.0, 9.0), {4.0, 8.0}, {5.0, 10.0}}) {
    const Venues venues{{"Central", {47.6, -122.34, 0}, 100, {{"low", -1}, {"high", storey_m - 1}}}};
    FloorFinder finder;
    const auto named_at = [&](double height_m) {
      const FloorClues fix{{47.6, -122.34, height_m}, {3, 3, 4}, true};
      std::string name = finder.likely_floor(venues, fix);
      finder.learn(venues, fix);
      return name;
    };
    for (int second = 0; second < 50; ++second) ASSERT_EQ(named_at(street_m), "") << street_m;
    for (int step = 12; step > 0; --step)
      ASSERT_NE(named_at(std::lerp(storey_m, street_m, step / 12.0)), "low");
    for (int second = 0; second < 200; ++second)
      ASSERT_EQ(named_at(storey_m), "high") << street_m << " " << second;
  }
}

std::string named_on_the_lower_floor(double bias_m) {
  const Venues venues{{"Central", {47.6, -122.34, 0}, 100, {{"low", -1}, {"high", 4}}}};
  const FloorClues fix{{47.6, -122.34, bias_m}, {3, 3, 4}, true};
  FloorFinder finder;
  for (int second = 0; second < 600; ++second) finder.learn(venues, fix);
  return finder.likely_floor(venues, fix);
}

TEST(Floors, NoneIsNamedWhileTheBarometerMayBeHalfAStoreyOffEitherWay) {
  EXPECT_EQ(named_on_the_lower_floor(1.6), "low");
  for (const double bias_m : {2.2, 2.5, 2.8, 3.1}) EXPECT_EQ(named_on_the_lower_floor(bias_m), "") << bias_m;
}

// An exact barometer on the upper floor gives the same inputs.
TEST(Floors, OpenNoneIsWrongThoughTheBarometerIsAStoreyOff) {
  testing::expect_failure("high", [&] { EXPECT_NE(named_on_the_lower_floor(5), "high"); });
}

TEST(Floors, OpenOneIsRightThoughTheBarometerIsOverHalfAStoreyOff) {
  testing::expect_failure("low", [&] { EXPECT_EQ(named_on_the_lower_floor(2.8), "low"); });
}

TEST(VenueFile, NamesTheLineAndTheKeyOfASlip) {
  for (const auto& [more, message] : std::vector<std::pair<std::string, std::string>>{
           {"radius = 3", "v.toml:5: `radius` is an unknown key"},
           {"floors = [{name = 'a'}]", "v.toml:5: `height_m` is required"},
           {"floors = [{name = 1, height_m = 1}]", "`name` must be text"},
           {"floors = [{name = \"a\\nb\", height_m = 1}]", "no control character"},
           {"anchors = [{id = 7, place = [47.7, -122.34, 20]}]",
            "v.toml:5: `place` is 11118 m from the middle"},
           {"anchors = [{id = 7, place = [47.6, -122.34, 20]}, {id = 7, place = [47.6, -122.34, 21]}]",
            "two anchors have the id 7"},
           {kCentral, "v.toml:6: `name` is given twice"}}) {
    const std::string text = kCentral + more;
    EXPECT_THAT(testing::refusal([&] { venue_file::parse(text, "v.toml"); }), HasSubstr(message));
  }
  EXPECT_EQ(venue_file::parse(kCentral + "floors = []\nanchors = []", "v.toml").size(), 1);
}

}  // namespace
}  // namespace canopy::bulletin
