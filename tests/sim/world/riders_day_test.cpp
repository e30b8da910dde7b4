// Groups, headings, transfers and used devices.

#include "support.h"
#include "world/earlier_day.h"
#include "world/envelope.h"
#include "world/truth.h"

namespace canopy::world {
namespace {

using ::testing::HasSubstr;

std::string venue(const std::string& name, const std::string& keys) {
  return "\n[[venue]]\nname = '" + name + "'\nchurn_per_min = 0\nradius_m = 20\nfloors = 1\n" + keys + "\n";
}

// Four people walk from a hall to a shop 80 m east, from 10 s.
World shopping(const std::string& shop_keys = "", const std::string& rest = "") {
  return World(parse_scenario(venue("hall", "devices = 4") +
                              venue("shop", "devices = 2\neast_m = 80\n" + shop_keys) +
                              event("transfer", "at_s = 10\nvenue = 'hall'\nto = 'shop'") + rest));
}

double distance_m(const World& world, DeviceId id, int site, double time_s) {
  return (world.device(id).ecef(time_s) - world.population().sites[site].centre_ecef).norm();
}

TEST(Group, LaterEventsTakeTheDevicesOfTheEarliest) {
  const World world(steady(40, event("pause", "at_s = 70\ngroup = 'a'") +
                                   event("fade", "at_s = 20\ndb = 9\nshare = 0.25\ngroup = 'a'") +
                                   event("isolate", "at_s = 20\nshare = 0.25\ngroup = 'b'")));
  const auto& drawn = world.population().drawn;
  EXPECT_EQ(drawn[1].size(), 10);
  EXPECT_EQ(drawn[0], drawn[1]);
  EXPECT_NE(drawn[2], drawn[1]);
}

TEST(Group, OfACrowdIsItsArrivals) {
  const World world(steady(5, event("crowd", "at_s = 10\nfor_s = 50\ndevices = 3\ngroup = 'a'") +
                                  event("fade", "at_s = 10\ndb = 9\ngroup = 'a'") +
                                  event("kill", "at_s = 90\ngroup = 'a'")));
  EXPECT_THAT(world.population().drawn[1], ::testing::ElementsAre(6, 7, 8));
  EXPECT_THAT(world.population().drawn[2], ::testing::IsEmpty());
}

TEST(Heading, IsClockwiseFromNorthAndRidesAddAsVectors) {
  const auto ride = [](int heading_deg, int speed_m_s) {
    return event("carry", "speed_m_s = " + std::to_string(speed_m_s) +
                              "\nheading_deg = " + std::to_string(heading_deg));
  };
  const World world(steady(1, "walking = 0" + ride(0, 60) + ride(270, 80)));
  const Vec3 way_m = world.device(1).motion(70).position - world.device(1).motion(60).position;
  EXPECT_LT((way_m - Vec3(-800, 600, 0)).norm(), 1e-6);
  EXPECT_TRUE(covered(world, 1, 65));
  EXPECT_FALSE(covered(World(steady(1, ride(0, 61) + ride(270, 80))), 1, 65));
}

TEST(Heading, CanAimALiar) {
  const World world(steady(1, event("liar", "offset_m = 500\nheading_deg = 180")));
  const Device& liar = world.device(1);
  EXPECT_LT((liar.antenna(65).position - liar.motion(65).position - Vec3(0, -500, 0)).norm(), 1e-6);
}

TEST(Transfer, IsAWalkThatEndsInTheVenue) {
  const World world = shopping();
  const World still(parse_scenario(venue("hall", "devices = 4")));
  for (DeviceId id = 1; id <= 4; ++id) {
    const Device& device = world.device(id);
    EXPECT_EQ(device.walk(9.9).position, still.device(id).walk(9.9).position);
    for (int tick = 0; tick < 1200; ++tick) {
      const double time_s = tick / 10.0;
      ASSERT_LE((device.walk(time_s + 0.1).position - device.walk(time_s).position).norm(), 0.18 + 1e-9);
      ASSERT_EQ(device.site_at(time_s).name == "shop", distance_m(world, id, 1, time_s) <= 20.001) << time_s;
    }
    EXPECT_EQ(truth_at(world, id, 9, 0).venue, "hall");
    EXPECT_EQ(truth_at(world, id, 110, 0).venue, "shop");
  }
}

TEST(Transfer, BringsTheVenuesSignalSkyAndEnvelope) {
  const World world = shopping("cn0_dbhz = 40\nsky_blocked_deg = [0, 180]\necho_delay_m = 60");
  const Device& walker = world.device(1);
  EXPECT_LT(walker.median_cn0_dbhz(5), 20);
  EXPECT_GT(walker.median_cn0_dbhz(110), 38);
  EXPECT_EQ(walker.signal_conditions(15).until_s, 20);
  EXPECT_EQ(walker.signal_conditions(20).until_s, walker.member().moves.at(0).arrival_s);
  EXPECT_THAT(walker.blocked(5), ::testing::IsEmpty());
  EXPECT_EQ(walker.blocked(110), world.device(5).blocked(110));
  EXPECT_FALSE(walker.sees(walker.blocked(110).at(0), 110));
  EXPECT_TRUE(covered(world, 1, 5));
  EXPECT_FALSE(covered(world, 1, 110));
}

TEST(Transfer, OutOfABlockedSkyShowsNewSatellites) {
  const World world(parse_scenario(venue("hall", "devices = 1\nsky_blocked_deg = [0, 180]") +
                                   venue("yard", "devices = 1") + event("transfer", "to = 'yard'")));
  EXPECT_EQ(world.device(1).satellites(), world.device(2).satellites());
  EXPECT_EQ(truth_at(world, 1, 59, 0).satellites.size(), truth_at(world, 1, 61, 0).satellites.size());
}

TEST(Transfer, LaterEventsDrawFromTheVenueThatADeviceIsIn) {
  const World world = shopping("", event("pause", "at_s = 100\nvenue = 'hall'") +
                                       event("repeater", "at_s = 100\nvenue = 'shop'\noffset_m = 50"));
  EXPECT_THAT(world.population().drawn[1], ::testing::IsEmpty());
  EXPECT_EQ(world.population().drawn[2].size(), 6);
  const auto antenna = [&](DeviceId id) {
    return world.device(id).site().to_ecef(world.device(id).antenna(105).position);
  };
  EXPECT_LT((antenna(1) - antenna(5)).norm(), 0.01);
  EXPECT_NEAR(world.device(1).antenna(105).relay_m, distance_m(world, 1, 1, 105), 0.01);
}

TEST(Transfer, ToAFarVenueGivesNeighboursAndWitnessesThere) {
  const World world(parse_scenario("duration_s = 700\nlink.range_m = 60\n" + venue("hall", "devices = 1") +
                                   venue("shop", "devices = 10\neast_m = 900") +
                                   event("transfer", "at_s = 0\nvenue = 'hall'\nto = 'shop'")));
  EXPECT_EQ(count_witnesses(world, world.device(1), 100), 0);
  EXPECT_EQ(count_witnesses(world, world.device(1), 690), 10);
  EXPECT_EQ(world.neighbours(2, 690).size(), 10);
}

TEST(Transfer, BoardsATrainWhereItHasStoppedAndLeavesItAtItsNextStop) {
  const std::string ride = "venue = 'train'\nspeed_m_s = 30\nfor_s = 10\nheading_deg = 0\nat_s = ";
  const World world(parse_scenario(
      "duration_s = 200\n" + venue("first", "devices = 1\nnorth_m = 300\neast_m = 45") +
      venue("train", "devices = 1") + venue("second", "devices = 0\nnorth_m = 600\neast_m = 45") +
      event("carry", ride + "0") + event("transfer", "at_s = 5\nvenue = 'first'\nto = 'train'\ngroup = 'a'") +
      event("carry", ride + "80") + event("transfer", "at_s = 85\nto = 'second'\ngroup = 'a'")));
  const std::vector<Move>& moves = world.member(1).moves;
  EXPECT_EQ(moves.at(0).start_s, 10);
  EXPECT_EQ(moves.at(1).start_s, 90);
  EXPECT_EQ(world.device(1).site_at(85).name, "train");
  EXPECT_LT((world.device(1).ecef(85) - world.device(2).ecef(85)).norm(), 40.1);
  EXPECT_LT(distance_m(world, 1, 2, 190), 20.1);
}

TEST(Transfer, NeedsAVenueThatExists) {
  for (const auto& [keys, says] :
       {std::pair{"", "'event.to' is missing"}, {"to = 'x'", "no venue has that name"}}) {
    EXPECT_THAT([keys = keys] { steady(1, event("transfer", keys)); },
                ::testing::ThrowsMessage<InputError>(HasSubstr(says)));
  }
}

TEST(UsedDevices, HadTheSameTunerAndAnOscillatorAtAnotherTemperature) {
  const World world(
      parse_scenario("clock.carrier_offset_hz = [-1200, 1200]\n" + venue("hall", "devices = 12")));
  std::vector<DeviceId> ids;
  for (std::size_t k = 0; k < kEarlierCrowd; ++k) ids.push_back(world.population().members[k].id);
  const World earlier(earlier_day(world, ids));
  double squares = 0;
  for (const DeviceId id : ids) {
    const Oscillator& then = earlier.device(id).oscillator();
    const Oscillator& now = world.device(id).oscillator();
    EXPECT_EQ(then.carrier_offset_hz(), now.carrier_offset_hz());
    EXPECT_NE(then.origin_ns(), now.origin_ns());
    const double apart_ppm = 1e6 * (then.frequency_error(0) - now.frequency_error(0));
    EXPECT_LT(std::abs(apart_ppm), 1.01);
    squares += square(apart_ppm);
  }
  EXPECT_NEAR(std::sqrt(squares / kEarlierCrowd), 0.41, 0.2);
}

TEST(UsedDevices, HadAnEarlierDayElsewhere) {
  const World world(
      parse_scenario("sparse_ids = true\ndevice.used = 0.5\n" + venue("hall", "devices = 400")));
  const std::vector<Member>& members = world.population().members;
  EXPECT_NEAR(static_cast<double>(std::ranges::count(members, true, &Member::used)), 200, 40);
  const DeviceId id = members[7].id;
  const World earlier(earlier_day(world, std::array{members[9].id, id}));
  EXPECT_LT(earlier.first_epoch(), world.first_epoch() - 36'000);
  EXPECT_GT((earlier.device(id).ecef(35) - world.device(id).ecef(0)).norm(), 1800);
  EXPECT_FALSE(truth_at(earlier, id, 20, 0).signal);
  EXPECT_GE(count_witnesses(earlier, earlier.device(id), 35), kWitnessesNeeded);
}

}  // namespace
}  // namespace canopy::world
