// A file NAME.twin.toml excuses the wrong fixes of NAME.toml that only the twin rule covers. This holds it to
// what a twin must be. docs/world.md has the rule.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "support/expected_failure.h"
#include "truth/line.h"
#include "twins.h"
#include "world/envelope.h"
#include "world/truth.h"

namespace canopy::sweep {
namespace {

namespace fs = std::filesystem;
using ::testing::Contains;
using ::testing::HasSubstr;

SecondsByDevice seconds_of(const world::World& world, bool twin_rule) {
  return sweep::seconds_of(world, {.signal = run::Signal::kCorrelator, .twin_rule = twin_rule});
}

// Far quicker than a run.
bool has_second_of_twin_rule(const world::World& world) {
  return std::ranges::any_of(world.population().members, [&](const world::Member& member) {
    const world::SecondSpan span = world::truth_seconds(world, member.id);
    for (std::int64_t second = span.first; second < span.end; ++second) {
      if (!truth::line_at(world, false, member.id, second, 0).covered &&
          truth::line_at(world, true, member.id, second, 0).covered)
        return true;
    }
    return false;
  });
}

// Why `twin` does not excuse the wrong fixes of `faulty`.
std::set<std::string> objections(const world::Scenario& faulty, const world::Scenario& twin) {
  const world::World faulty_world(faulty);
  const world::World twin_world(twin);
  if (const auto objection = objection_to_setting(faulty_world, twin_world)) return {*objection};
  if (!has_second_of_twin_rule(faulty_world)) return {};
  std::optional<SecondsByDevice> in_twin;
  std::set<std::string> found;
  for (const auto& [id, seconds] : seconds_of(faulty_world, true)) {
    std::size_t alike = 0;
    std::size_t wrong = 0;
    for (const auto& [epoch, second] : seconds) {
      if (!second.covered || !is_wrong(second)) continue;
      ++wrong;
      if (!in_twin) in_twin = seconds_of(twin_world, false);
      if (!in_twin->contains(id) || !in_twin->at(id).contains(epoch)) return {"the twin lacks a device"};
      const check::Second& sound = in_twin->at(id).at(epoch);
      const auto time_s = static_cast<double>(epoch - faulty_world.first_epoch());
      const auto require = [&, device = id](bool holds, const char* otherwise) {
        if (!holds) found.insert(fmt::format("device {} {}", device, otherwise));
      };
      require(sound.covered && sound.running, "is not covered in the twin");
      require(std::abs(faulty_world.device(id).median_cn0_dbhz(time_s) -
                       twin_world.device(id).median_cn0_dbhz(time_s)) <= kSameCn0Db,
              "has another signal in the twin");
      require(faulty_world.neighbours(id, time_s).size() == twin_world.neighbours(id, time_s).size(),
              "has other neighbours in the twin");
      alike += sound.fix && have_like_bounds(sound, second) ? 1 : 0;
    }
    if (2 * alike < wrong) found.insert(fmt::format("device {} gives other answers in the twin", id));
  }
  return found;
}

const fs::path kRegressions = CANOPY_SOURCE_DIR "/tests/verify/sweep/regressions";

std::vector<fs::path> twin_files() {
  std::vector<fs::path> files;
#ifndef __SANITIZE_ADDRESS__  // they would take too long
  for (const fs::path& file : fs::recursive_directory_iterator(kRegressions)) {
    if (file.string().ends_with(".twin.toml")) files.push_back(file);
  }
#endif
  std::ranges::sort(files);
  return files;
}

using Twin = ::testing::TestWithParam<fs::path>;
GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(Twin);

TEST_P(Twin, IsSoundAndCoveredAndGivesTheDeviceTheSameInputs) {
  const fs::path faulty = fs::path(GetParam()).replace_extension().replace_extension(".toml");
  EXPECT_THAT(objections(world::load_scenario(faulty), world::load_scenario(GetParam())),
              ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Sweep, Twin, ::testing::ValuesIn(twin_files()),
                         [](const auto& file) { return file.param.stem().stem().string(); });

// The first device of the smallest venue of a file under open/ is sound, and states a wider bound than alone.
// That of a regression has the same inputs, and is covered far outside the bound of a sound signal.
using Collision = ::testing::TestWithParam<std::pair<const char*, const char*>>;
GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(Collision);

TEST_P(Collision, LeavesNoNarrowerBoundTrue) {
  const auto load = [](const fs::path& file) {
    return world::World(world::load_scenario(file.string() + ".toml"));
  };
  const world::World sound = load(kRegressions.parent_path() / "open" / GetParam().first);
  const world::World faulty = load(kRegressions / GetParam().second);
  ASSERT_TRUE(std::ranges::none_of(sound.scenario().events, world::corrupts));
  const std::vector<world::Member>& members = sound.population().members;
  const DeviceId id = std::ranges::min(members, {}, [&](const world::Member& member) {
                        return std::ranges::count(members, member.site, &world::Member::site);
                      }).id;
  const check::Seconds in_sound = seconds_of(sound, false).at(id);
  const check::Seconds in_faulty = seconds_of(faulty, false).at(id);
  SecondsByDevice solo;
  simulate_and_check(sound, {.signal = run::Signal::kCorrelator, .solo = true}, keep_in(solo));
  solo = as_if_alone(std::move(solo));
  double needed = 0;  // the largest error, in bounds of the device alone
  for (const auto& [epoch, second] : in_faulty) {
    const check::Second& alone = solo.at(id).at(epoch);
    if (!second.covered || !second.fix || !alone.fix || !in_sound.at(epoch).fix) continue;
    const auto time_s = static_cast<double>(epoch - sound.first_epoch());
    EXPECT_NEAR(faulty.device(id).median_cn0_dbhz(time_s), sound.device(id).median_cn0_dbhz(time_s),
                kSameCn0Db);
    EXPECT_EQ(faulty.neighbours(id, time_s).size(), sound.neighbours(id, time_s).size());
    const bool is_alike = have_like_bounds(in_sound.at(epoch), second);
    if (is_alike) needed = std::max(needed, second.error_h_m / alone.bound_h_m);
  }
  const auto is_far_outside = [&] { EXPECT_GT(needed, 2); };
  if (std::string_view(GetParam().first) != "standing_after_the_witnesses") return is_far_outside();
  // A second's ride is under twice a bound that allows for a storm. Peers may widen a bound by only a
  // quarter.
  EXPECT_GT(needed, 1.6);
  testing::expect_failure("needed", is_far_outside);
}

#ifndef __SANITIZE_ADDRESS__
INSTANTIATE_TEST_SUITE_P(
    Sweep, Collision,
    ::testing::Values(
        std::pair("late_find_beside_silent_peers", "liars/late_find_beside_unheard_neighbours"),
        std::pair("lone_device_after_a_late_find", "liars/lone_device_under_a_liar_meets_its_first_crowd"),
        std::pair("pair_after_a_tunnel", "liars/pair_under_a_liar_meets_a_crowd_after_a_tunnel"),
        std::pair("standing_after_the_witnesses", "repeaters/ride_hidden_in_the_last_second_of_witnesses"),
        std::pair("slow_restart_on_a_thin_link", "repeaters/full_disk_leaves_a_stale_track")),
    [](const auto& pair) { return pair.param.first; });
#endif

TEST(FalseTwin, IsSeenThrough) {
  world::Scenario faulty = world::load_scenario(kRegressions / "twins/pair_meets_a_crowd_later.toml");
  EXPECT_THAT(objections(faulty, faulty), Contains(HasSubstr("has a fault")));
  world::Scenario without_liar = faulty;
  std::erase_if(without_liar.events, world::corrupts);
  EXPECT_THAT(objections(faulty, without_liar), Contains(HasSubstr("has another signal")));
}

// Release 0.1 covered a device whatever the venues of the peers that it pooled with.
TEST(TwinRule, CoversAFixThatNamesAHarsherVenue) {
  const world::World world(world::parse_scenario(
      "[[venue]]\ndevices = 9\nradius_m = 20\nchurn_per_min = 0\n"
      "[[venue]]\nname = 'annex'\ndevices = 3\nradius_m = 20\nchurn_per_min = 0\necho_delay_m = 51\n",
      "annex.toml"));
  EXPECT_THAT(truth::line_at(world, false, 1, 65, 0).uncovering_peers, ::testing::SizeIs(3));
  EXPECT_TRUE(truth::line_at(world, true, 1, 65, 0).covers_edges());
}

}  // namespace
}  // namespace canopy::sweep
