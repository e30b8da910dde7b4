// Each wrong answer that is still open has a twin in twins/: a sound scenario that gives the same devices the
// same inputs. No receiver can tell the two apart, so only a wider bound for the sound one could mend the
// other.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <functional>
#include <set>

#include "check/promises.h"
#include "gnss/geodesy.h"
#include "support/expected_failure.h"
#include "twins.h"
#include "world/envelope.h"
#include "world/hardware/sensors.h"

namespace canopy::sweep {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using world::World;

// A device cannot tell where so faint a signal comes from, and the envelope counts it as none.
constexpr double kDeafDbhz = 5;
// On a lossier link nothing arrives within a run.
constexpr double kMostLoss = 0.99;
// Within the noise of a range, and of a step of the assistance.
constexpr double kSameRangeM = 2;
constexpr double kSameAssistanceM = 5;

// The deviation of the differences between one device's pseudoranges in the two worlds.
double pseudoranges_apart_m(const world::Device& a, const world::Device& b, double time_s) {
  const auto range_m = [&](const world::Device& device, gnss::SatelliteId satellite) {
    return device.sky().path(satellite, time_s, device.antenna(time_s)).pseudorange_m +
           device.signal_conditions(time_s).reflection_m.at(satellite.index());
  };
  std::vector<double> apart_m;
  for (const gnss::SatelliteId satellite : a.satellites()) {
    if (a.sky().visible(satellite, time_s) && b.sky().visible(satellite, time_s))
      apart_m.push_back(range_m(a, satellite) - range_m(b, satellite));
  }
  const Eigen::Map<Eigen::ArrayXd> all_m(apart_m.data(), std::ssize(apart_m));
  return std::sqrt((all_m - all_m.mean()).square().mean());
}

bool has_same_signal(const world::Device& faulty, const world::Device& twin, double time_s) {
  const double faulty_dbhz = faulty.median_cn0_dbhz(time_s);
  const double twin_dbhz = twin.median_cn0_dbhz(time_s);
  if (std::max(faulty_dbhz, twin_dbhz) < kDeafDbhz) return true;
  return std::abs(faulty_dbhz - twin_dbhz) <= kSameCn0Db &&
         pseudoranges_apart_m(faulty, twin, time_s) <= kSameRangeM;
}

std::vector<DeviceId> heard_by(const World& world, DeviceId id, double time_s) {
  std::vector<DeviceId> heard = world.neighbours(id, time_s);
  std::erase_if(heard, [&](DeviceId other) {
    return !world.reaches(other, id, time_s) || world.link_settings(other, id, time_s).loss > kMostLoss;
  });
  return heard;
}

// A pair that is out of ranging's reach gives the same input at any distance.
double ranged_m(const World& world, DeviceId a, DeviceId b, double time_s) {
  constexpr double kUnranged = -1000;
  const double apart_m = (world.device(a).ecef(time_s) - world.device(b).ecef(time_s)).norm();
  return apart_m > world.scenario().ranging.range_m.value_or(apart_m) ? kUnranged : apart_m;
}

// What differs between one device's inputs in the two worlds. `pools` if any peer's grid reaches it.
std::vector<const char*> differences(const World& faulty, const World& twin, DeviceId id, double time_s,
                                     bool solo, bool pools) {
  std::vector<const char*> found;
  if (!has_same_signal(faulty.device(id), twin.device(id), time_s)) found.push_back("another signal");
  const auto assisted = [&](const World& world) {
    gnss::Geodetic place = world::read_assistance(world, world.device(id), time_s).position;
    place.height_m = 0;  // a bad_assist event cannot set its error
    return gnss::to_ecef(place);
  };
  if ((assisted(faulty) - assisted(twin)).norm() > kSameAssistanceM) found.push_back("another assistance");
  if (solo) return found;
  if (faulty.scenario().link.listed && faulty.neighbours(id, time_s) != twin.neighbours(id, time_s))
    found.push_back("another list");
  if (!pools) return found;
  const std::vector<DeviceId> peers = heard_by(faulty, id, time_s);
  if (peers != heard_by(twin, id, time_s)) return {"other peers"};
  for (const DeviceId peer : peers) {
    const auto differs = [&](DeviceId other) {
      return std::abs(ranged_m(faulty, peer, other, time_s) - ranged_m(twin, peer, other, time_s)) >
             kSameRangeM;
    };
    if (differs(id)) found.push_back("other ranges");
    // Their reports carry their ranges to each other.
    if (std::ranges::any_of(peers, differs)) found.push_back("peers with other ranges");
    if (!has_same_signal(faulty.device(peer), twin.device(peer), time_s))
      found.push_back("peers with other signals");
  }
  return found;
}

bool pools(const check::Seconds& seconds) {
  return std::ranges::any_of(seconds, [](const auto& entry) { return entry.second.peers > 0; });
}

// Why `twin` does not show that the wrong fixes of `faulty` could not be known. With `widened`, the same for
// that device's fixes that only a wide bound keeps from being wrong: they err by more than their sound bound,
// or than `misled_m`.
std::set<std::string> objections(const World& faulty, const World& twin, bool solo,
                                 std::optional<DeviceId> widened = {}, double misled_m = INFINITY) {
  if (const auto objection = objection_to_setting(faulty, twin)) return {*objection};
  const run::Options options{.signal = run::Signal::kCorrelator, .solo = solo};
  const SecondsByDevice in_twin = seconds_of(twin, options);
  std::set<std::string> found;
  std::size_t wrong = 0;
  std::size_t alike = 0;
  for (const auto& [id, seconds] : seconds_of(faulty, options)) {
    const auto object = [&, device = id](const char* what) {
      found.insert(fmt::format("device {} has {}", device, what));
    };
    std::optional<Epoch> last;
    for (const auto& [epoch, second] : seconds) {
      const bool counts = widened ? id == *widened && second.fix &&
                                        second.error_h_m > std::min(second.sound_bound_h_m, misled_m)
                                  : is_wrong(second);
      if (!second.covered || !counts) continue;
      const check::Second& sound = in_twin.at(id).at(epoch);
      if (!sound.covered || !sound.running || is_wrong(sound)) object("no right, covered answer");
      last = epoch;
      ++wrong;
      alike += sound.fix && have_like_bounds(sound, second) ? 1 : 0;
    }
    if (!last) continue;
    if (pools(seconds) != pools(in_twin.at(id))) object("other peers");
    for (Epoch epoch = faulty.first_epoch(); epoch <= *last; ++epoch) {
      // A device reads its assistance once a second, from the start of its process.
      const auto second_s = static_cast<double>(epoch - faulty.first_epoch());
      const double time_s = second_s + std::fmod(faulty.device(id).started_s(second_s + 1), 1);
      for (const char* what : differences(faulty, twin, id, time_s, solo, pools(seconds))) object(what);
    }
  }
  if (wrong == 0) found.insert("no covered fix is wrong");
  if (2 * alike < wrong) found.insert("the twin states other bounds");
  return found;
}

world::Scenario load(const std::string& name) {
  return world::load_scenario(CANOPY_SOURCE_DIR "/tests/verify/sweep/" + name + ".toml");
}

#ifndef __SANITIZE_ADDRESS__  // they would take too long
using OpenTwin = ::testing::TestWithParam<std::string>;

TEST_P(OpenTwin, IsSoundAndGivesTheWrongDevicesTheSameInputs) {
  EXPECT_THAT(objections(World(load("open/" + GetParam())), World(load("twins/" + GetParam())), false),
              ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Sweep, OpenTwin,
                         ::testing::Values("eleven_in_a_long_tunnel", "eleven_in_a_long_tunnel_by_beacons"),
                         [](const auto& name) { return name.param; });

// So no bound under a calm sky can be narrower than that storm's error.
TEST(StormTwin, IsSoundAndGivesEveryDeviceTheSameInputs) {
  const World storm(load("regressions/signal/storm_that_looks_calm"));
  const World calm(load("twins/storm_that_looks_calm"));
  EXPECT_EQ(objection_to_setting(storm, calm), std::nullopt);
  int fixes = 0;
  for (const auto& [id, seconds] : seconds_of(calm, {.signal = run::Signal::kCorrelator})) {
    for (const auto& [epoch, second] : seconds) {
      EXPECT_FALSE(is_wrong(second));
      fixes += second.covered && second.fix ? 1 : 0;
      const auto second_s = static_cast<double>(epoch - storm.first_epoch());
      const double time_s = second_s + std::fmod(storm.device(id).started_s(second_s + 1), 1);
      EXPECT_THAT(differences(storm, calm, id, time_s, false, true), ::testing::IsEmpty());
    }
  }
  EXPECT_GE(fixes, 60);
}

TEST(StormTwin, IsSeenThroughWithoutTheReflectionThatHidesTheStorm) {
  world::Scenario storm = load("regressions/signal/storm_that_looks_calm");
  std::erase_if(storm.events,
                [](const world::Event& event) { return event.kind == world::EventKind::kReflection; });
  EXPECT_THAT(differences(World(storm), World(load("twins/storm_that_looks_calm")), 1, 10, true, false),
              Contains(HasSubstr("another signal")));
}

TEST(UnheardTwins, AreSoundAndGiveTheMisledDeviceTheSameInputs) {
  const auto objections_to = [](const std::string& name, DeviceId id, double misled_m) {
    return objections(World(load("unheard/" + name)), World(load("twins/" + name)), false, id, misled_m);
  };
  EXPECT_THAT(objections_to("guest_hears_only_liars", 1, INFINITY), ::testing::IsEmpty());
  // Alone with GPS, its sound bound is about 250 m, and a little more than that grows by an image's width.
  EXPECT_THAT(objections_to("unlisted_fifth_breaks_a_bound", 6, check::kAvailableBoundM),
              ::testing::IsEmpty());
}

// Sound riders at 80 and 95 m/s have the inputs of the eleven whom a liar moves in a short tunnel.
using FastTwin = ::testing::TestWithParam<std::string>;

TEST_P(FastTwin, IsSoundAndGivesAMisledDeviceTheSameInputs) {
  const World faulty(load("regressions/liars/" + GetParam()));
  EXPECT_THAT(objections(faulty, World(load("twins/" + GetParam())), false, 1), ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Sweep, FastTwin,
                         ::testing::Values("ten_under_a_liar_meet_a_larger_crowd",
                                           "ten_under_a_liar_by_beacons"),
                         [](const auto& name) { return name.param; });

TEST(SoloTwin, IsSoundAndGivesTheMisledDeviceTheSameInputs) {
  EXPECT_THAT(objections(World(load("twins/solo_under_a_liar")), World(load("twins/solo_rider")), true, 12),
              ::testing::IsEmpty());
}

int covered_wrong_fixes(const std::function<void(world::Scenario&)>& change) {
  world::Scenario scenario = load("twins/two_liars_solo");
  change(scenario);
  const SecondsByDevice seconds =
      seconds_of(World(scenario), {.signal = run::Signal::kCorrelator, .solo = true});
  int wrong = 0;
  for (const auto& [epoch, second] : seconds.at(12)) {
    wrong += is_wrong(second) && second.covered ? 1 : 0;
  }
  return wrong;
}

// So thin a link has no witnesses, which leaves clause (b).
TEST(JumpOfAnInstant, CoversNoFix) {
  EXPECT_EQ(covered_wrong_fixes([](world::Scenario& scenario) { scenario.link.kbit_s = 5; }), 0);
}

// Its twin lacks the liar of a millisecond.
TEST(JumpOfAnInstant, OpenASoloRunIsCoveredByWitnessesThatItCannotHear) {
  const int wrong =
      covered_wrong_fixes([](world::Scenario& scenario) { scenario.events.erase(scenario.events.begin()); });
  testing::expect_failure("wrong", [&] { EXPECT_EQ(wrong, 0); });
}

TEST(JumpInATunnel, BreaksNoBoundIfTheAssistanceFollowsTheDevice) {
  for (const bool solo : {false, true}) {
    world::Scenario scenario =
        load(solo ? "twins/solo_under_a_liar" : "regressions/liars/ten_under_a_liar_meet_a_larger_crowd");
    scenario.assist.follows = true;
    int moved = 0;
    for (const auto& [id, seconds] :
         seconds_of(World(scenario), {.signal = run::Signal::kCorrelator, .solo = solo})) {
      for (const auto& [epoch, second] : seconds) {
        if (!second.covered || !second.fix) continue;
        moved += second.error_h_m > 300 ? 1 : 0;
        EXPECT_FALSE(is_wrong(second)) << solo << " " << id << " " << epoch;
      }
    }
    EXPECT_GT(moved, 0) << solo;
  }
}
#endif

TEST(SoloTwin, IsSeenThroughWithoutItsRideOrIfItsAssistanceFollows) {
  const World faulty(load("twins/solo_under_a_liar"));
  EXPECT_THAT(objections(faulty, faulty, true), Contains(HasSubstr("has a fault")));
  const auto differences_from = [&](const world::Scenario& twin) {
    return differences(faulty, World(twin), faulty.device_count(), 45, true, false);
  };
  world::Scenario twin = load("twins/solo_rider");
  twin.assist.follows = true;
  EXPECT_THAT(differences_from(twin), Contains(HasSubstr("another assistance")));
  std::erase_if(twin.events,
                [](const world::Event& event) { return event.kind == world::EventKind::kCarry; });
  EXPECT_THAT(differences_from(twin), Contains(HasSubstr("another signal")));
}

}  // namespace
}  // namespace canopy::sweep
