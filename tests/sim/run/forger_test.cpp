// A forger's datagrams are authentic, are paid for in full, and tell the lie that the event asks for.
#include "run/forger.h"

#include <gtest/gtest.h>

#include "correlation/grid.h"
#include "correlation/sky.h"
#include "relative_nav/measurements/report.h"
#include "run/keys.h"
#include "run/radio.h"
#include "run/records.h"
#include "world/envelope.h"

namespace canopy::run {
namespace {

using world::Forgery;

constexpr double kNowS = 20.8;

world::Scenario with_forgers(double share, Forgery grids, Forgery reports) {
  world::Scenario scenario;
  scenario.venues.emplace_back().name = "hall";
  scenario.venues[0].churn_per_min = 0;
  world::Event& event = scenario.events.emplace_back();
  event.kind = world::EventKind::kForge;
  event.at_s = 10;
  event.for_s = 20;
  event.share = share;
  event.grids = grids;
  event.reports = reports;
  event.offset_m = 60;
  event.time_s = 1e-3;
  event.db = 10;
  event.two_faced = true;
  return scenario;
}

world::Scenario with_bulletins_withheld() {
  world::Scenario scenario = with_forgers(0.9, Forgery::kHonest, Forgery::kHonest);
  scenario.events[0].db = scenario.events[0].time_s = 0;
  scenario.events[0].bulletins = world::Relaying::kWithheld;
  return scenario;
}

class Forging {
 public:
  Forging(Forgery grids, Forgery reports) : Forging(with_forgers(0.1, grids, reports)) {}
  explicit Forging(const world::Scenario& scenario) : world(scenario) {
    grid.reference =
        device::rounded({world.first_epoch() + 20, 5 * kNsPerSecond, 0, world.device(id).ecef(kNowS)});
    grid.looks = 40;
    for (const device::Satellite& satellite : sky()) {
      const device::Taps taps = device::gps_shape().slice_of(0);
      grid.slices.push_back({.id = satellite.id, .taps = taps, .turn = 0.5F, .level = 1, .looks = 40});
    }
    const relative_nav::Report report{5 * kNsPerSecond, Vec2::Zero(), 20, {{1, 5 * kNsPerSecond, 7000, 100}}};
    honest = {link::SharedGrid{grid.reference.epoch, 'a', encode_grid(grid)}, pack(report), {}};
  }

  device::Sky sky() const { return device::sky_at(world.flown_navigation(), grid.reference); }
  Bytes datagram_to(DeviceId to) const {
    link::Header header;
    header.from = id;
    header.second = static_cast<std::uint32_t>(grid.reference.epoch);
    return link::Sealer(id, link::shared_keyring(network_key(world), id))
        .seal(to, header, encode_message(honest, header.second));
  }
  link::Message heard_by(DeviceId to, double time_s = kNowS) {
    const Bytes datagram = datagram_to(to);
    const Bytes forged = forger.alter(to, datagram, time_s);
    EXPECT_LE(forged.size(), datagram.size() - payload(honest).size() + device::kMostGridBytes);
    return link::open_datagram(network_key(world), to, forged).value_or(link::Received{}).message;
  }
  static Bytes payload(const link::Message& message) {
    return message.grid.value_or(link::SharedGrid{}).payload;
  }
  device::Grid grid_heard_by(DeviceId to) {
    return device::decode_grid(payload(heard_by(to)), grid.reference.epoch).value_or(device::Grid{});
  }

  world::World world;
  DeviceId id = world.population().drawn[0].front();
  Forger forger{world, id};
  device::Grid grid;
  link::Message honest;
};

TEST(Forger, EveryKindChangesWhatIsSentOnlyWhileItsEventLasts) {
  for (const Forgery kind :
       {Forgery::kShifted, Forgery::kScattered, Forgery::kLate, Forgery::kNoise, Forgery::kGarbage}) {
    Forging forging(kind, kind);
    const link::Message heard = forging.heard_by(100);
    ASSERT_TRUE(heard.grid);
    EXPECT_NE(Forging::payload(heard), Forging::payload(forging.honest));
    EXPECT_NE(heard.report, forging.honest.report);
    EXPECT_EQ(Forging::payload(forging.heard_by(100, 31)), Forging::payload(forging.honest));
  }
}

TEST(Forger, ShiftedPeaksAgreeOnOnePlaceAndAreLouder) {
  Forging forging(Forgery::kShifted, Forgery::kHonest);
  const device::Grid grid = forging.grid_heard_by(100);
  const device::Sky sky = forging.sky();
  ASSERT_EQ(grid.slices.size(), sky.size());
  for (std::size_t k = 0; k < sky.size(); ++k) {
    const double expected_m = 60 * sky[k].direction.dot(forging.world.event_direction(0));
    EXPECT_NEAR(device::gps_shape().find_peak_m(grid.slices[k].taps, 200), expected_m, 10);
    EXPECT_NEAR(grid.slices[k].level, 10, 1.5);
  }
}

TEST(Forger, ATwoFacedOneMovesItsReferenceBothWays) {
  Forging forging(Forgery::kMoved, Forgery::kHonest);
  const Vec3 offset = 60 * forging.world.event_direction(0);
  EXPECT_LT((forging.grid.reference.offset_to(forging.grid_heard_by(100).reference) - offset).norm(), 2);
  EXPECT_LT((forging.grid.reference.offset_to(forging.grid_heard_by(101).reference) + offset).norm(), 2);
}

TEST(Forger, ItsLinkPaysForTheLongerDatagramAndIsToldOfIt) {
  const Forging forging(Forgery::kNoise, Forgery::kHonest);
  Radio radio(forging.world, forging.id, false);
  const Bytes honest = forging.datagram_to(1);
  const std::size_t sent = radio.send(1, honest, kNowS).size;
  ASSERT_GT(sent, honest.size());
  const std::size_t header_bytes = hal::LinkOffer{}.header_bytes;
  EXPECT_EQ(radio.link_bytes(static_cast<std::int64_t>(kNowS)), sent + header_bytes);
  EXPECT_EQ(radio.offer(kNowS).header_bytes, header_bytes + sent - honest.size());
}

TEST(Forger, ForgersCountInTheEnvelopesFifth) {
  for (const double share : {0.15, 0.3}) {
    const world::World world(with_forgers(share, Forgery::kShifted, Forgery::kHonest));
    EXPECT_TRUE(world::covered(world, 1, 5));
    EXPECT_EQ(world::covered(world, 1, 20), share < 0.2);
  }
}

TEST(Forger, AnyNumberMaySpoilBulletinsInsideTheEnvelope) {
  Forging forging(with_bulletins_withheld());
  EXPECT_TRUE(world::covered(forging.world, 1, 20));
  EXPECT_TRUE(world::sound(forging.world.device(forging.id), 20));
  EXPECT_TRUE(run_info(forging.world, {}).events.at(0).only_bulletins);
  EXPECT_EQ(Forging::payload(forging.heard_by(100)), Forging::payload(forging.honest));

  world::Scenario louder = with_bulletins_withheld();
  louder.events[0].db = 1;
  EXPECT_FALSE(world::covered(world::World(louder), 1, 20));
}

}  // namespace
}  // namespace canopy::run
