// Each sort of claim is made by hand, once true and once just false, against a world whose truth is known.
#include <gmock/gmock.h>

#include <fstream>

#include "check/checker.h"
#include "check/claims/judge.h"
#include "check/verdict.h"
#include "gnss/geodesy.h"
#include "hal/ring.h"
#include "support/scratch.h"

namespace canopy::check {
namespace {

using hal::Premise;
using hal::Quantity;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

enum class Outcome { kNotJudged, kTrue, kFalse };

// Devices 1 to 12 are the hall, and 13 and 14 the room. Events last from 60 to 70 s.
constexpr DeviceId kInHall = 1;
constexpr DeviceId kInRoom = 13;
constexpr int kBefore = 50;
constexpr int kDuring = 65;

world::World world_with(const std::string& room_event, world::Mishaps mishaps = {}) {
  const std::string venue = "[[venue]]\nchurn_per_min = 0\nradius_m = 20\n";
  return world::World(
      world::parse_scenario(venue + "name = 'hall'\ndevices = 12\n" + venue +
                            "name = 'room'\ndevices = 2\n[[event]]\nvenue = 'room'\n" + room_event),
      std::move(mishaps));
}

const std::string kLiar = "kind = 'liar'\noffset_m = 100";

// `state` adds one claim.
template <typename State>
Outcome outcome(const world::World& world, DeviceId device, int second, const State& state) {
  claims::Record record{world.first_epoch() + second, 0, {}};
  record.claims.peers = {2, 3, 13, 14};
  state(record.claims);
  Tally tally;
  judge_claims(world, device, record, std::nullopt, {}, tally);
  EXPECT_EQ(tally.breaches(), tally.false_claims());
  if (tally.claims.empty()) return Outcome::kNotJudged;
  return tally.false_claims() > 0 ? Outcome::kFalse : Outcome::kTrue;
}

Outcome of_limit(const world::World& world, DeviceId device, int second, Quantity quantity, double most,
                 const Premise& premise = {}) {
  return outcome(world, device, second,
                 [&](hal::Claims& claims) { claims.limit("made", quantity, most, premise); });
}

// Whether a claim is judged at all under this premise.
bool holds(const world::World& world, DeviceId device, int second, const Premise& premise) {
  return of_limit(world, device, second, Quantity::kNeighbours, 99, premise) == Outcome::kTrue;
}

Vec3 moved(const Vec3& ecef, const Vec3& enu_m) {
  return ecef + gnss::enu_from_ecef(gnss::to_geodetic(ecef)).transpose() * enu_m;
}

TEST(Claims, ARegionMustHoldThePlaceAtTheFixsInstant) {
  const world::World world = world_with("kind = 'carry'\nspeed_m_s = 30");
  const auto off_by = [&](const Vec3& enu_m, double at_s = kDuring + 1) {
    return outcome(world, kInRoom, kDuring, [&](hal::Claims& claims) {
      claims.region("made", moved(world.device(kInRoom).ecef(at_s), enu_m), 5, 20);
    });
  };
  EXPECT_EQ(off_by({3, 3.9, -19.9}), Outcome::kTrue);
  EXPECT_EQ(off_by({3, 4.1, 0}), Outcome::kFalse);
  EXPECT_EQ(off_by({0, 0, -20.1}), Outcome::kFalse);
  EXPECT_EQ(off_by({0, 0, 0}, kDuring + 0.5), Outcome::kFalse);
}

TEST(Claims, TheHiddenAreThoseNotNamedWhoseBeaconsHaveHadAWitnesssLink) {
  const auto expect_hidden = [](const std::string& event, double truth, std::uint32_t distance = ~0U) {
    const world::World world = world_with(event);
    for (const double most : {truth, truth - 0.5}) {
      const Outcome judged = outcome(world, kInHall, kDuring, [&](hal::Claims& claims) {
        hal::Limit& limit = claims.limit("made", Quantity::kHiddenNeighbours, most);
        limit.peers = {2, 3, 4};
        limit.for_s = 4;
        limit.ring_distance = distance;
      });
      EXPECT_EQ(judged, most == truth ? Outcome::kTrue : Outcome::kFalse) << event;
    }
  };
  expect_hidden("kind = 'link'\nloss = 0.6", 10);
  expect_hidden("kind = 'link'\nloss = 0.7", 8);
  expect_hidden("kind = 'forge'\noffset_m = 9\nbeacons = 'silent'", 8);
  std::uint32_t nearest = ~0U;
  for (DeviceId id = 5; id <= 14; ++id) nearest = std::min(nearest, hal::ring_distance(kInHall, id));
  expect_hidden(kLiar, 1, nearest);
}

TEST(Claims, ARegionOfTheSignalIsWhereALiarPutsIt) {
  const world::World world = world_with(kLiar);
  const auto at_the_device = [&](double radius_m, bool of_signal) {
    return outcome(world, kInRoom, kDuring, [&](hal::Claims& claims) {
      claims.region("made", world.device(kInRoom).ecef(kDuring + 1), radius_m).places[0].of_signal =
          of_signal;
    });
  };
  EXPECT_EQ(at_the_device(1, false), Outcome::kTrue);
  EXPECT_EQ(at_the_device(99, true), Outcome::kFalse);
  EXPECT_EQ(at_the_device(101, true), Outcome::kTrue);
}

TEST(Claims, ALeverIsAWeightedStepFromPeers) {
  const world::World world = world_with(kLiar);
  const auto place = [&](DeviceId id) { return world.device(id).ecef(kBefore + 0.4); };
  const auto lever = [&](const Vec3& step_m) {
    return outcome(world, kInHall, kBefore, [&](hal::Claims& claims) {
      claims.region("made", step_m, 0.1, 0.1).places = {{0, 1, 0.4}, {2, -0.25, 0.4}, {3, -0.75, 0.4}};
    });
  };
  EXPECT_EQ(lever(place(1) - 0.25 * place(2) - 0.75 * place(3)), Outcome::kTrue);
  EXPECT_EQ(lever(place(1) - 0.75 * place(2) - 0.25 * place(3)), Outcome::kFalse);
}

TEST(Claims, OffsetsAreJudgedOverTheSoundDevicesAlone) {
  const world::World world = world_with(kLiar);
  const auto with_errors = [&](int second, double of_peer_m, double of_liar_m) {
    const auto place = [&](DeviceId id, double weight, double error_m) {
      const Vec3 own = world.device(kInHall).ecef(second + 1);
      return hal::Place{id, weight, 1, false,
                        moved(world.device(id).ecef(second + 1), {error_m, 0, 0}) - own};
    };
    return outcome(world, kInHall, second, [&](hal::Claims& claims) {
      hal::Region& lever = claims.region("made", Vec3::Zero(), 10);
      lever.of_offsets = true;
      lever.places = {place(kInHall, 0.25, 0), place(2, 0.25, of_peer_m), place(kInRoom, 0.5, of_liar_m)};
    });
  };
  EXPECT_EQ(with_errors(kDuring, 19, 500), Outcome::kTrue);
  EXPECT_EQ(with_errors(kDuring, 21, 0), Outcome::kFalse);
  EXPECT_EQ(with_errors(kBefore, 21, 0), Outcome::kTrue);
  EXPECT_EQ(with_errors(kBefore, 0, 21), Outcome::kFalse);
}

TEST(Claims, EachQuantityTripsJustPastItsTrueValue) {
  struct Case {
    std::string event;
    DeviceId device;
    Quantity quantity;
    double truth;
  };
  const std::string all_liars = kLiar + "\n[[event]]\nvenue = 'hall'\n" + kLiar;
  for (const auto& [event, device, quantity, truth] : std::vector<Case>{
           {kLiar, kInRoom, Quantity::kOwnSignalOffsetM, 100},
           {kLiar, kInHall, Quantity::kOwnSignalOffsetM, 0},
           {kLiar, kInHall, Quantity::kWrongPeers, 2},
           {"kind = 'bad_ranging'\nexcess_m = 9", kInHall, Quantity::kWrongPeers, 2},
           {"kind = 'reflection'\nsatellites = 3\nexcess_m = 9", kInHall, Quantity::kWrongPeers, 2},
           {"kind = 'reflection'\nsatellites = 2\nexcess_m = 9", kInHall, Quantity::kReflectedSatellites, 2},
           {kLiar, kInHall, Quantity::kWrongBeyondFifth, 0},
           {all_liars, kInHall, Quantity::kWrongBeyondFifth, 11},
           {kLiar, kInHall, Quantity::kNeighbours, 13},
           {kLiar, kInHall, Quantity::kWitnesses, 11},
           {"kind = 'isolate'", kInRoom, Quantity::kWitnesses, 0}}) {
    const world::World world = world_with(event);
    EXPECT_EQ(of_limit(world, device, kDuring, quantity, truth + 0.01), Outcome::kTrue) << event;
    EXPECT_EQ(of_limit(world, device, kDuring, quantity, truth - 0.01), Outcome::kFalse) << event;
  }
}

TEST(Claims, ReflectionsAtAFewPeersCountAgainstTheWrongPeers) {
  const world::World world = world_with("kind = 'reflection'\nsatellites = 2\nexcess_m = 9");
  EXPECT_EQ(of_limit(world, kInHall, kDuring, Quantity::kReflectedSatellites, 0, {.wrong_peers = 2}),
            Outcome::kTrue);
  EXPECT_EQ(of_limit(world, kInHall, kDuring, Quantity::kReflectedSatellites, 1, {.wrong_peers = 1}),
            Outcome::kFalse);
  EXPECT_EQ(of_limit(world, kInRoom, kDuring, Quantity::kReflectedSatellites, 1, {.wrong_peers = 4}),
            Outcome::kFalse);
}

// The one has ten neighbours, whose datagrams also wait for a crowd that is out of its reach.
TEST(Claims, AMovedSignalHasAsManyWitnessesAsTheEnvelopeCounts) {
  const world::World world(world::parse_scenario(R"(
    link = {range_m = 100, delay_ms = [50, 300], air_mbit_s = 0.6}
    venue = [{name = "one", devices = 1, radius_m = 2, floors = 1, churn_per_min = 0},
             {name = "ten", devices = 10, radius_m = 2, floors = 1, east_m = 70, churn_per_min = 0},
             {name = "crowd", devices = 40, radius_m = 2, floors = 1, east_m = 140, churn_per_min = 0}]
    event = [{kind = "liar", venue = "one", at_s = 60, for_s = 10, share = 1, offset_m = 100}])"));
  EXPECT_EQ(of_limit(world, 1, kBefore, Quantity::kWitnesses, 9.9), Outcome::kTrue);
  EXPECT_EQ(of_limit(world, 1, kDuring, Quantity::kWitnesses, 9.9), Outcome::kFalse);
}

TEST(Claims, ALowerLimitTripsToo) {
  const world::World world = world_with(kLiar);
  const auto at_least = [&](double least) {
    return outcome(world, kInHall, kDuring, [&](hal::Claims& claims) {
      claims.limit("made", Quantity::kWitnesses, hal::kNoLimit).least = least;
    });
  };
  EXPECT_EQ(at_least(11), Outcome::kTrue);
  EXPECT_EQ(at_least(12), Outcome::kFalse);
}

TEST(Claims, TheTimeIsHeldAgainstTheOscillator) {
  const world::World world = world_with(kLiar);
  const auto early_by = [&](LocalNs error_ns) {
    return outcome(world, kInHall, kBefore, [&](hal::Claims& claims) {
      claims.fix_instant = world.device(kInHall).oscillator().local_ns(kBefore + 1) - error_ns;
      claims.limit("made", Quantity::kTimeErrorS, 0.0025);
    });
  };
  EXPECT_EQ(early_by(2 * kNsPerMs), Outcome::kTrue);
  EXPECT_EQ(early_by(3 * kNsPerMs), Outcome::kFalse);
  EXPECT_EQ(early_by(-3 * kNsPerMs), Outcome::kFalse);
}

TEST(Claims, AreCountedApartWithWifiRangingButForTheDeadline) {
  const world::World world = world_with(kLiar + "\n[ranging]\nerrors = 'wifi'");
  claims::Record record{world.first_epoch() + kDuring, (kDuring + 2) * kNsPerSecond, {}};
  record.claims.peers = {13, 14};
  record.claims.limit("made", Quantity::kWrongPeers, 0, {});
  Tally tally;
  judge_claims(world, kInHall, record, 0, {}, tally);
  EXPECT_EQ(tally.claims["made"].excused, 1);
  EXPECT_EQ(tally.claims["made"].wrong, 0);
  EXPECT_EQ(tally.claims["deadline"].wrong, 1);
  EXPECT_EQ(tally.breaches(), 1);
}

TEST(Claims, TheDeadlineIsHeldAgainstTrueTime) {
  const world::World world = world_with(kLiar);
  const auto false_claims = [&](std::int64_t after_window_ms) {
    constexpr std::int64_t kClockZeroNs = 777 * kNsPerSecond;
    const std::int64_t deadline_ns = kClockZeroNs + (kBefore + 1) * kNsPerSecond + after_window_ms * kNsPerMs;
    Tally tally;
    judge_claims(world, kInHall, {world.first_epoch() + kBefore, deadline_ns, {}}, kClockZeroNs, {}, tally);
    return tally.false_claims();
  };
  EXPECT_EQ(false_claims(249), 0);
  EXPECT_EQ(false_claims(251), 1);
}

TEST(Claims, AreJudgedOnlyUnderATruePremise) {
  const world::World liar = world_with(kLiar + "\nat_s = 60.5");
  for (const int second : {59, 60, 61}) {
    EXPECT_EQ(holds(liar, kInRoom, second, {.own_signal = Premise::OwnSignal::kSound}), second == 59);
    EXPECT_EQ(holds(liar, kInRoom, second, {.own_signal = Premise::OwnSignal::kMoved}), second == 61);
    EXPECT_EQ(holds(liar, kInHall, second, {.wrong_peers = 1}), second == 59);
    EXPECT_TRUE(holds(liar, kInHall, second, {.wrong_peers = 2}));
  }
  const world::World ride = world_with("kind = 'carry'\nspeed_m_s = 5");
  for (const int second : {59, 60, 66, 71, 73}) {
    const bool rides = second >= 60 && second < 73;
    EXPECT_EQ(holds(ride, kInHall, second, {.ride = Premise::Ride::kSome, .ride_s = 3}), rides) << second;
    EXPECT_EQ(holds(ride, kInHall, second, {.ride = Premise::Ride::kNone, .ride_s = 3}), !rides) << second;
  }
  const world::World jump = world_with("kind = 'clock_jump'\njump_us = 1000");
  EXPECT_TRUE(holds(jump, kInRoom, 59, {.no_clock_step = true}));
  EXPECT_FALSE(holds(jump, kInRoom, 99, {.no_clock_step = true}));
  const world::World storm(world::parse_scenario(
      "venue = [{churn_per_min = 0}]\nevent = [{kind = 'storm', at_s = 60, extra_m = 5}]"));
  EXPECT_TRUE(holds(storm, 1, 59, {.no_storm = true}));
  EXPECT_FALSE(holds(storm, 1, 60, {.no_storm = true}));
}

TEST(Claims, AMissOfOneThatStatesItsRiskFailsTheRunUnlessAHigherRungHolds) {
  const world::World world = world_with(kLiar);
  claims::Record record{world.first_epoch() + kDuring, 0, {}};
  record.claims.peers = {13, 14};
  record.claims.limit("rung", Quantity::kWrongPeers, 1).risk = 5e-4;
  Tally alone;
  judge_claims(world, kInHall, record, std::nullopt, {}, alone);
  EXPECT_EQ(alone.breaches(), 1);
  record.claims.limit("top", Quantity::kWrongPeers, 2);
  Tally tally;
  judge_claims(world, kInHall, record, std::nullopt, {}, tally);
  EXPECT_EQ(tally.breaches(), 0);
  EXPECT_EQ(tally.claims.at("rung 1e-3").rare, 1);
  EXPECT_EQ(tally.claims.at("rung 1e-3").allowed, 5e-4);
}

TEST(Claims, ARungThatIsMissedFarMoreOftenThanItsRiskAllowsFailsTheRun) {
  const world::World world = world_with(kLiar);
  const auto breaches = [&](double risk) {
    claims::Record record{world.first_epoch() + kDuring, 0, {}};
    record.claims.peers = {13, 14};
    record.claims.limit("rung", Quantity::kWrongPeers, 1).risk = risk;
    record.claims.limit("top", Quantity::kWrongPeers, 2);
    Summary summary;
    judge_claims(world, kInHall, record, std::nullopt, {}, summary.tally);
    return conclude(summary).tally.breaches();
  };
  EXPECT_EQ(breaches(5e-4), 0);
  EXPECT_EQ(breaches(2e-5), 1);
}

TEST(Claims, OfUncoveredFixesAreNotJudged) {
  const world::World world = world_with(kLiar);
  const auto false_claims = [&](bool covered, std::vector<DeviceId> uncovering) {
    RunInfo run;
    run.start_epoch = world.first_epoch();
    run.duration_s = world.scenario().duration_s;
    Checker checker(run, {}, &world);
    claims::Record record{world.first_epoch() + kDuring, 0, {}};
    record.claims.peers = {2, 3};
    record.claims.limit("made", Quantity::kOwnSignalOffsetM, 0);
    checker.add_claims(kInRoom, record);
    TruthLine truth;
    truth.device = kInRoom;
    truth.epoch = record.epoch;
    truth.covered = covered;
    truth.uncovering_peers = std::move(uncovering);
    checker.add_truth(truth);
    return checker.finish().tally.false_claims();
  };
  EXPECT_EQ(false_claims(true, {}), 1);
  EXPECT_EQ(false_claims(false, {}), 0);
  EXPECT_EQ(false_claims(true, {3}), 0);
  EXPECT_EQ(false_claims(true, {4}), 1);
}

TEST(Claims, ThatNameAnUnknownDeviceAreRefused) {
  const world::World world = world_with(kLiar);
  EXPECT_THAT(
      [&] {
        outcome(world, kInHall, kBefore,
                [](hal::Claims& claims) { claims.region("made", Vec3::Zero(), 1).places[0].device = 99; });
      },
      ::testing::ThrowsMessage<InputError>(HasSubstr("names device 99, which does not exist")));
}

TEST(ClaimsFile, KeepsEveryMember) {
  claims::Record written{7, 8, {}};
  written.claims.peers = {2, 3};
  written.claims.fix_instant = 123'456'789'012'345'678;
  const Premise premise{Premise::OwnSignal::kMoved, Premise::Ride::kNone, 2, true, 3, true};
  written.claims.region("region", {1, 2, 3}, 4, hal::kNoLimit, premise).places = {
      {5, -0.25, 0.5, true, {7, 8, 9}}};
  written.claims.regions.back().of_offsets = true;
  hal::Limit& limit = written.claims.limit("limit", Quantity::kWitnesses, hal::kNoLimit);
  limit.least = 6;
  limit.risk = 1e-5;
  limit.peers = {9};
  const std::filesystem::path file =
      std::filesystem::path(::testing::TempDir()) / ("claims" + std::to_string(getpid()));
  ASSERT_TRUE(claims::append(file, written));
  std::string line;
  std::getline(std::ifstream(file), line);
  std::filesystem::remove(file);

  const auto [epoch, deadline_ns, read] = claims::parse(line);
  EXPECT_EQ(std::tuple(epoch, deadline_ns, read.fix_instant), std::tuple(7, 8, written.claims.fix_instant));
  EXPECT_THAT(read.peers, ElementsAre(2, 3));
  const hal::Region& region = read.regions.at(0);
  EXPECT_EQ(std::tuple(region.kind, region.ecef_m, region.horizontal_m, region.vertical_m),
            std::tuple("region", Vec3(1, 2, 3), 4, hal::kNoLimit));
  EXPECT_THAT(region.premise, ::testing::FieldsAre(premise.own_signal, premise.ride, 2, true, 3, true));
  EXPECT_THAT(region.places, ElementsAre(::testing::FieldsAre(5, -0.25, 0.5, true, Vec3(7, 8, 9))));
  EXPECT_TRUE(region.of_offsets);
  const hal::Limit& back = read.limits.at(0);
  EXPECT_EQ(std::tuple(back.kind, back.quantity, back.least, back.most, back.risk, back.peers),
            std::tuple(limit.kind, limit.quantity, limit.least, limit.most, limit.risk, limit.peers));
  EXPECT_THROW(claims::parse(line.substr(0, line.size() / 2)), InputError);
}

TEST(Claims, ATornLineIsCutOffBeforeTheNext) {
  const testing::Scratch scratch;
  const std::filesystem::path file = scratch.path() / "1.claims.jsonl";
  for (const Epoch epoch : {1, 2}) ASSERT_TRUE(claims::append(file, {epoch, 0, {}}));
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 9);
  ASSERT_TRUE(claims::append(file, {3, 0, {}}));

  std::vector<Epoch> epochs;
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) epochs.push_back(claims::parse(line).epoch);
  EXPECT_THAT(epochs, ElementsAre(1, 3));
}

TEST(Claims, DevicesOfASilentMachineAreNoWitnessesUntilItHasBeenBackForFourSeconds) {
  const world::World world = world_with(kLiar, {.silences = {{20, 30, {2, 3, 4, 5}}}, .outages = {}});
  const auto is_false = [&](int second, double most) {
    claims::Record record{world.first_epoch() + second, 0, {}};
    record.claims.limit("witnesses", Quantity::kWitnesses, most);
    Tally tally;
    judge_claims(world, kInHall, record, std::nullopt, {}, tally);
    return tally.false_claims() > 0;
  };
  for (const int second : {18, 34}) EXPECT_TRUE(is_false(second, 12.5)) << second;
  for (const int second : {20, 33}) {
    EXPECT_FALSE(is_false(second, 9)) << second;
    EXPECT_TRUE(is_false(second, 8.5)) << second;
  }
}

TEST(Claims, AClockStepFarAwayExcusesNoWrongTime) {
  const world::World world(world::parse_scenario(
      "[[venue]]\nname = 'hall'\ndevices = 14\nchurn_per_min = 0\n[[venue]]\nname = 'far'\neast_m = 5000\n"
      "[[event]]\nvenue = 'far'\nkind = 'clock_jump'\njump_us = 1000"));
  EXPECT_TRUE(holds(world, kInHall, 99, {.no_clock_step = true}));
}

// The promises that a covered fix of a device in the room breaks. It claims what `state` adds.
std::vector<std::string> broken_by(const world::World& world, RunInfo run, int second,
                                   const std::function<void(hal::Claims&)>& state) {
  run.audit = true;
  run.start_epoch = world.first_epoch();
  run.duration_s = world.scenario().duration_s;
  Checker checker(run, {}, &world);
  claims::Record record{world.first_epoch() + second, 0, {}};
  state(record.claims);
  checker.add_claims(kInRoom, record);
  TruthLine truth;
  OutputLine fix;
  truth.device = fix.device = kInRoom;
  truth.epoch = fix.epoch = record.epoch;
  fix.status = hal::Status::kFix;
  checker.add_truth(truth);
  checker.add_output(fix);
  std::vector<std::string> names;
  for (const auto& [name, breaches] : checker.finish().tally.broken) {
    if (name.starts_with("claim")) names.push_back(name);
  }
  return names;
}

TEST(Claims, ATrueHypothesisMustRemain) {
  const world::World world = world_with(kLiar + "\nat_s = 60.5");
  const auto assuming = [&](int second, Premise::OwnSignal own_signal, double off_m) {
    return broken_by(world, {}, second, [&](hal::Claims& claims) {
      claims.region("made", moved(world.device(kInRoom).ecef(second + 1), {off_m, 0, 0}), 5, 5,
                    {.own_signal = own_signal});
      claims.region("of_signal", world.device(kInRoom).ecef(second + 1), 500).places[0].of_signal = true;
    });
  };
  EXPECT_THAT(assuming(kDuring, Premise::OwnSignal::kMoved, 0), ElementsAre());
  EXPECT_THAT(assuming(kDuring, Premise::OwnSignal::kSound, 0), ElementsAre("claim true_hypothesis"));
  EXPECT_THAT(assuming(60, Premise::OwnSignal::kSound, 0), ElementsAre());
  EXPECT_THAT(assuming(60, Premise::OwnSignal::kSound, 50), ElementsAre("claim true_hypothesis"));
}

TEST(Claims, MayBeLostOnlyWhileTheMachineIsDown) {
  const world::World world = world_with(kLiar);
  RunInfo run;
  run.down = {{world.first_epoch() + 20, world.first_epoch() + 30}};
  const auto none = [](hal::Claims&) {};
  EXPECT_THAT(broken_by(world, run, 25, none), ElementsAre());
  EXPECT_THAT(broken_by(world, run, kBefore, none), ElementsAre("claims_stated"));
  run.complete = false;
  EXPECT_THAT(broken_by(world, run, kBefore, none), ElementsAre("claims_stated"));
}

TEST(Claims, PeersThatTurnWrongWithinTheWindowLeaveOnlyARegionThatHolds) {
  const world::World world = world_with(kLiar + "\nat_s = 60.9");
  const auto false_claims = [&](int second, double off_m) {
    claims::Record record{world.first_epoch() + second, 0, {}};
    record.claims.peers = {13, 14};
    record.claims.region("made", moved(world.device(kInHall).ecef(second + 1), {off_m, 0, 0}), 5, 5,
                         {.wrong_peers = 0});
    Tally tally;
    require_true_hypothesis(world, kInHall, record, tally);
    return tally.false_claims();
  };
  EXPECT_EQ(false_claims(60, 0), 0);
  EXPECT_EQ(false_claims(60, 50), 1);
  EXPECT_EQ(false_claims(61, 0), 1);
}

TEST(Claims, AFaultThatBeginsWithinTheWindowExcusesNoPremiseThatIsFalseThroughout) {
  const world::World world = world_with(kLiar + "\nat_s = 60.9");
  claims::Record record{world.first_epoch() + 60, 0, {}};
  record.claims.peers = {13, 14};
  record.claims.region("made", world.device(kInHall).ecef(61), 5, 5,
                       {.own_signal = Premise::OwnSignal::kMoved});
  Tally tally;
  require_true_hypothesis(world, kInHall, record, tally);
  EXPECT_EQ(tally.false_claims(), 1);
}

}  // namespace
}  // namespace canopy::check
