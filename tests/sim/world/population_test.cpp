#include <algorithm>
#include <bit>
#include <thread>

#include "support.h"

namespace canopy::world {
namespace {

using testing::ElementsAre;

auto present(const World& world, double time_s) {
  return std::ranges::count_if(world.population().members,
                               [&](const Member& m) { return m.present(time_s); });
}

TEST(Population, ChurnReplacesThoseWhoLeave) {
  const World world(parse_scenario("duration_s = 600\n[[venue]]\ndevices = 1000"));
  for (const double time_s : {0.0, 17.3, 599.9}) EXPECT_EQ(present(world, time_s), 1000);
  EXPECT_NEAR(world.device_count(), 2000, 100);
}

TEST(Population, CopiesLieOnALatticeAtTheOriginsHeight) {
  const World world(parse_scenario("[[venue]]\ncopies = 9\nspacing_m = 20000\ndevices = [2, 4]"));
  const std::vector<Site>& sites = world.population().sites;
  EXPECT_EQ(sites[8].name, "central.8");
  EXPECT_NEAR((sites[4].centre_ecef - gnss::to_ecef(world.scenario().origin)).norm(), 0, 1e-6);
  EXPECT_NEAR((sites[5].centre_ecef - sites[4].centre_ecef).norm(), 20000, 1);
  EXPECT_NEAR(gnss::to_geodetic(sites[8].centre_ecef).height_m, 20, 1e-6);
  EXPECT_EQ(world.population().groups.size(), 9);
}

TEST(Population, GroupsHoldEveryVenueThatCanEverBeHeard) {
  const std::string chain =
      "[[venue]]\n[[venue]]\nname = 'b'\neast_m = 500\n[[venue]]\nname = 'c'\neast_m = 1000\n"
      "[[venue]]\nname = 'd'\neast_m = 2000\n";
  const auto groups = [&](const std::string& rest) { return populate(parse_scenario(chain + rest)).groups; };
  EXPECT_THAT(groups(""), ElementsAre(ElementsAre(0, 1, 2), ElementsAre(3)));
  EXPECT_EQ(groups(event("carry", "venue = 'c'\nspeed_m_s = 50")).size(), 1);
  EXPECT_EQ(groups(event("link", "range_m = 900")).size(), 1);
}

TEST(Population, NeighboursAreExactlyThoseInRange) {
  const World world(load_scenario(CANOPY_SOURCE_DIR "/scenarios/interchange.toml"));
  for (DeviceId id = 1; id <= world.device_count(); id += 17) {
    std::vector<DeviceId> expected;
    for (DeviceId other = 1; other <= world.device_count(); ++other) {
      const double distance_m = (world.device(id).ecef(90) - world.device(other).ecef(90)).norm();
      if (other != id && world.member(other).present(90) && distance_m <= 300) expected.push_back(other);
    }
    EXPECT_EQ(world.neighbours(id, 90), expected);
  }
}

TEST(Population, ADeviceIsTheSameWhoeverAsksAndInWhateverOrder) {
  const Scenario scenario = load_scenario(CANOPY_SOURCE_DIR "/scenarios/district.toml");
  const World alone(scenario);
  const World shared(scenario);
  {
    const auto ask = [&] {
      for (DeviceId id = 200; id > 0; --id) shared.device(id).sky();
    };
    const std::array<std::jthread, 2> threads{std::jthread(ask), std::jthread(ask)};
  }
  EXPECT_EQ(alone.device(77).ecef(33), shared.device(77).ecef(33));
  EXPECT_EQ(alone.device(77).oscillator().local_ns(33), shared.device(77).oscillator().local_ns(33));
}

TEST(Trajectory, PeopleStayInsideAndWalkAtWalkingPace) {
  const World world(steady(400, "floors = 3"));
  int walkers = 0;
  int climbers = 0;
  for (DeviceId id = 1; id <= 400; ++id) {
    const Device& device = world.device(id);
    for (int step = 0; step < 240; ++step) {
      const Motion now = device.motion(step * 0.5);
      ASSERT_LE(now.position.head<2>().norm(), 120);
      ASSERT_THAT(now.position.z(), testing::AllOf(testing::Ge(-1e-9), testing::Le(10 + 1e-9)));
      ASSERT_LE((device.motion(step * 0.5 + 0.5).position - now.position).norm(), 0.9 + 1e-9);
    }
    const Vec3 moved = device.motion(120).position - device.motion(0).position;
    walkers += moved.norm() > 0 ? 1 : 0;
    climbers += moved.z() != 0 ? 1 : 0;
  }
  EXPECT_NEAR(walkers, 240, 30);
  EXPECT_GT(climbers, 40);
}

TEST(Events, DrawTheirShareOfEachCopy) {
  const World world(
      steady(25, "copies = 2" + event("kill", "share = 0.3") + event("pause", "share = 0.001")));
  EXPECT_EQ(world.population().drawn[0].size(), 2 * 8);
  EXPECT_EQ(world.population().drawn[1].size(), 2);
}

TEST(Events, ACrowdComesAndGoesAndIsDrawnByLastingEvents) {
  const World world(steady(10, event("crowd", "devices = 400\nfor_s = 30") + event("pause", "at_s = 59") +
                                   event("isolate", "at_s = 59\nshare = 0.5")));
  EXPECT_EQ(present(world, 59.9), 10);
  EXPECT_EQ(present(world, 65), 410);
  EXPECT_EQ(present(world, 95), 10);
  EXPECT_EQ(world.population().drawn[1].size(), 10);
  EXPECT_NEAR(world.population().drawn[2].size(), 205, 30);
}

TEST(Events, OverlapsAddUpAndTheLaterValueWins) {
  const World world(steady(2, event("fade", "db = 3") + event("fade", "at_s = 65\ndb = 4") +
                                  event("link", "at_s = 62\nloss = 0.5") +
                                  event("link", "loss = 0.9\nkbit_s = 10") + event("disk", "sync_ms = 50") +
                                  event("disk", "at_s = 61\nfull = true")));
  const Device& device = world.device(1);
  const SignalConditions signal = device.signal_conditions(66);
  const gnss::SatelliteId satellite = device.sky().satellites().front();
  EXPECT_DOUBLE_EQ(signal.cn0_dbhz[satellite.index()], device.drawn_cn0_dbhz(satellite) - 7);
  EXPECT_EQ(signal.from_s, 65);
  EXPECT_EQ(signal.until_s, 70);
  EXPECT_EQ(world.link_settings(1, 2, 66).loss, 0.5);
  EXPECT_EQ(world.link_settings(1, 2, 66).kbit_s, 10);
  EXPECT_EQ(world.link_settings(1, 2, 72).loss, 0.02);
  EXPECT_EQ(device.process_conditions(66).sync_ms, 50);
  EXPECT_TRUE(device.process_conditions(66).disk_full);
}

TEST(Events, PickVisibleSatellitesAlikeForAllTheirDevices) {
  const World world(steady(
      2, event("strong_satellite", "satellites = 2\ncn0_dbhz = 44") + event("reflection", "excess_m = 80")));
  const SignalConditions signal = world.device(1).signal_conditions(61);
  EXPECT_EQ(signal.strong.size(), 2);
  EXPECT_EQ(signal.reflected.size(), 1);
  EXPECT_EQ(signal.cn0_dbhz[signal.strong.ids().at(0).index()], 44);
  const gnss::SatelliteId reflected = signal.reflected.ids().at(0);
  EXPECT_TRUE(world.sky(0).visible(reflected, 61));
  EXPECT_EQ(world.device(2).signal_conditions(61).reflection_m[reflected.index()], 80);
}

TEST(Events, CarryMovesTheDeviceAndLiarOnlyItsAntenna) {
  const World world(steady(2, event("carry", "speed_m_s = 15") + event("liar", "offset_m = 120")));
  const Device& device = world.device(1);
  EXPECT_TRUE((device.motion(100).position - device.walk(100).position).isApprox(Vec3(150, 0, 0)));
  EXPECT_NEAR(device.motion(65).velocity.x() - device.walk(65).velocity.x(), 15, 1e-9);
  EXPECT_NEAR((device.antenna(65).position - device.motion(65).position).norm(), 120, 1e-9);
  EXPECT_EQ(device.antenna(70).position, device.motion(70).position);
  const gnss::SatelliteId satellite = device.sky().satellites().front();
  EXPECT_DOUBLE_EQ(device.signal_conditions(65).cn0_dbhz[satellite.index()],
                   device.drawn_cn0_dbhz(satellite) + 20);
}

TEST(Events, SampleGapsDropTheirMillisecondsEachSecond) {
  const World world(steady(1, event("sample_gap", "gap_ms = 130")));
  for (int second = 59; second <= 70; ++second) {
    int dropped = 0;
    for (int ms = 0; ms < 1000; ++ms) dropped += world.device(1).sample_dropped(second + ms / 1000.0) ? 1 : 0;
    EXPECT_EQ(dropped, second >= 60 && second < 70 ? 130 : 0);
  }
}

}  // namespace
}  // namespace canopy::world
