// Each file under regressions/ once broke a promise, and each file under open/ still does. Its first lines
// say how. A regression runs as written, and as other_systems, other_seed and own_seed. These comments in a
// file set its limits:
//
// - "# least fixes: 200": the covered fixes that each run must give. The default is 20, and 0 is refused. A
//   run's name, as in "# least fixes other_systems: 10", sets it for that run alone.
// - "# no fix other_seed: weak_signal, no_grid": this run owes no fix, and the file says why. Twenty covered
//   seconds must have a fix or one of these reasons.
// - "# may refuse under: repeater": the fixes may come after events of this kind. While those last, 20
//   covered seconds of the run as written must have a solution that the device gives or refuses.
// - "# too few fixes other_seed: 8": this run must break no promise and give this many, but its least number
//   of fixes is an expected failure.
// - "# open: other_seed": this run still fails, and is kept in open/ as NAME_other_seed.toml.
// - "# compare with: solo": also run it without links, and check that it is never worse than alone.
// - "# compare with: solo, by sound bounds": the same, but every fix is judged by those. The
//   plain comparison is an expected failure, with the ceiling "# most breaches".
// - "# once at most: 2": an open scenario's ceiling before a fix raised it, which is an expected failure.
// - "# breaks: bounds, claim lever": what an open scenario breaks. Anything else fails the test. With
//   "compare with: solo", the default is never_worse_than_alone.
// - "# most breaches: 3": the ceiling on an open scenario's broken promises and false claims. It is required.
// - "# most breaches on eight seeds: 20": in place of that, where one seed's count moves with the noise.
//   It limits the sum over the file's seed and the next seven. Each run keeps every other limit.
// - "# too few fixes other_systems, mean of eight seeds: 4": likewise, in place of "too few fixes".
// - "# most breaches by sound bounds: 0": the ceiling on what is still worse than alone if each fix with a
//   bound of 10 km is judged by its sound bounds. "# by sound bounds from: 0" sets another width in place of
//   10 km.
// - "# least bounds under 3 km: 20": how many fixes from 20 s on must have both strict bounds so narrow.
// - "# most error over bound: 1.4": the ceiling on its worst covered fix. The default is 1.
// - "# moved by: 400": in place of that, where a liar that no device can see moves the signals by so many
//   metres. Every covered fix must hold its vertical bound. Its horizontal bound must hold the truth, or
//   the place to which a liar has moved that device's signals.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "check/promises.h"
#include "check/rules/fix_error.h"
#include "check/verdict.h"
#include "simulation/simulate.h"
#include "support/expected_failure.h"
#include "support/seeds.h"
#include "sweep/alone.h"
#include "sweep/checked_run.h"
#include "world/envelope.h"

namespace canopy::sweep {
namespace {

namespace fs = std::filesystem;

const fs::path kFolder = CANOPY_SOURCE_DIR "/tests/verify/sweep";
// Of covered fixes in one run, unless the file records another number.
constexpr const char* kLeastFixes = "20";
constexpr std::int64_t kLeastCoveredSeconds = 10;

#ifdef __SANITIZE_ADDRESS__
// All of them would take hours under the sanitizers, so the shortest of each threat stands for the rest.
std::vector<fs::path> regression_files() {
  const fs::path folder = kFolder / "regressions";
  return {folder / "clocks/two_peaks_after_a_small_step.toml", folder / "geometry/ranging_ramp.toml",
          folder / "liars/liar_on_a_starved_link.toml", folder / "rides/sideways_ride_half_power.toml",
          folder / "signal/one_reflection_alone.toml"};
}
std::vector<fs::path> open_files() { return {}; }
#else
std::vector<fs::path> files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  if (!fs::exists(folder)) return files;
  for (const fs::path& file : fs::recursive_directory_iterator(folder)) {
    if (file.extension() == ".toml") files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

std::vector<fs::path> regression_files() { return files_in(kFolder / "regressions"); }
std::vector<fs::path> open_files() { return files_in(kFolder / "open"); }
#endif

// What follows the key in a comment of the form "# key: value".
std::optional<std::string> recorded(const fs::path& file, const std::string& key) {
  const std::string lead = "# " + key + ": ";
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with(lead)) return line.substr(lead.size());
  }
  return std::nullopt;
}

// The parts of "a, b".
std::vector<std::string> items_of(const std::string& list) {
  std::vector<std::string> items;
  std::istringstream in(list);
  for (std::string item; std::getline(in >> std::ws, item, ',');) items.push_back(item);
  return items;
}

// A scenario that was found with three systems may be too harsh for the envelope of one, and would then test
// nothing.
void bring_within_limits(world::Scenario& scenario) {
  const world::EnvelopeLimits limits = world::envelope_limits(scenario.systems);
  scenario.ranging.blocked_excess_m = std::min(scenario.ranging.blocked_excess_m, limits.blocked_excess_m);
  for (world::Venue& venue : scenario.venues) {
    venue.rician_k_db = std::max(venue.rician_k_db, limits.least_rician_k_db);
    venue.echo_delay_m = std::min(venue.echo_delay_m, limits.echo_delay_m);
    venue.shared_excess_m = std::min(venue.shared_excess_m, limits.shared_excess_m);
  }
  // One satellite may be a reflection at a time, so each such event ends where the next begins.
  world::Event* earlier = nullptr;
  for (world::Event& event : scenario.events) {
    if (event.kind != world::EventKind::kReflection) continue;
    event.satellites = limits.reflections;
    if (earlier != nullptr) earlier->for_s = std::clamp(event.at_s - earlier->at_s, 0.0, earlier->for_s);
    earlier = &event;
  }
}

// The twin rule holds a file to the wider envelope of version 0.1, unless its twin lies beside it.
run::Options options_for(const fs::path& file) {
  return {.signal = run::Signal::kCorrelator,
          .audit = true,
          .twin_rule = !fs::exists(fs::path(file).replace_extension(".twin.toml"))};
}

// Whether the device had a solution, and either gave it or found it unsupported.
bool has_judged_a_solution(const check::Second& second) {
  constexpr std::array kRefusals{"own_signal_suspect", "bound_too_wide", "unconfirmed", "peers_disagree"};
  return second.fix || std::ranges::count(kRefusals, second.reason) > 0;
}

// Where the right answer to a fault is a refusal, the fixes that are counted come after it. They do not show
// that the devices ever met it.
void expect_fault_was_met(const world::World& world, const SecondsByDevice& pooled, const std::string& kind) {
  std::int64_t met = 0;
  for (const world::Event& event : world.scenario().events) {
    if (world::name_of(event.kind) != kind) continue;
    for (const auto& [device, seconds] : pooled) {
      met += std::ranges::count_if(seconds, [&](const auto& entry) {
        const auto at_s = static_cast<double>(entry.first - world.first_epoch());
        return at_s >= event.at_s && at_s + 1 <= event.end_s() && entry.second.covered &&
               has_judged_a_solution(entry.second);
      });
    }
  }
  EXPECT_GE(met, std::stoll(kLeastFixes));
}

// A device that hangs or never starts gives no fix either, so a run that owes none must give its reasons. The
// client writes `silent` by itself, so such a device must show on its link that it still runs at the end.
void expect_fixes_or_reasons(const SecondsByDevice& pooled, const std::vector<std::string>& stated) {
  std::map<std::string, std::int64_t> reasons;
  std::int64_t explained = 0;
  for (const auto& [device, seconds] : pooled) {
    for (const auto& [epoch, second] : seconds) {
      if (!second.covered || !second.running) continue;
      ++reasons[second.reason];
      explained += second.fix || std::ranges::count(stated, second.reason) > 0 ? 1 : 0;
    }
    const auto& [last_epoch, last] = *seconds.rbegin();
    if (!last.running || last.reason != "silent") continue;
    const auto has_traffic = [](const auto& entry) { return entry.second.link_bytes > 0; };
    EXPECT_TRUE(std::any_of(seconds.lower_bound(last_epoch - 2), seconds.end(), has_traffic)) << device;
  }
  EXPECT_GE(explained, std::stoll(kLeastFixes)) << ::testing::PrintToString(reasons);
}

// The breaches of "never worse than alone" that remain if each fix that rests on the assistance's 10 km is
// judged by its sound bounds. A twin excuses only those wide bounds.
std::uint64_t breaches_by_sound_bounds(const world::World& world, const SecondsByDevice& stated,
                                       const SecondsByDevice& solo, double wide_m = world::kMaxBadAssistM) {
  SecondsByDevice pooled = stated;
  for (auto& [device, seconds] : pooled) {
    for (auto& [epoch, second] : seconds) {
      if (second.bound_h_m < wide_m) continue;
      second.bound_h_m = second.sound_bound_h_m;
      second.bound_v_m = second.sound_bound_v_m;
    }
  }
  check::Tally tally;
  check_never_worse(world, pooled, solo, tally);
  for (const std::string& line : check::broken_lines(tally)) fmt::print("By sound bounds, {}\n", line);
  return tally.breaches();
}

// The checker keeps the size of each error, and this keeps its direction too.
class MovedFixes final : public simulation::Keeper, private run::Records {
 public:
  MovedFixes(const world::World& world, DeviceId id, double moved_m, int& count)
      : world_(world), id_(id), moved_m_(moved_m), count_(count) {}

  run::Records& records() override { return *this; }
  // A liar's offset explains a broken bound only if the fix is as near to the liar's place as it claims to
  // be.
  void close(const store::SimulatedDisk& /*disk*/) override {
    for (const check::OutputLine& fix : fixes_) {
      const auto truth = truths_.find(fix.epoch);
      if (truth == truths_.end() || !truth->second.covered) continue;
      SCOPED_TRACE(fmt::format("device {} at epoch {}", id_, fix.epoch));
      const Vec3 error_m = check::offset_enu_m(truth->second.place, fix.place.value());
      EXPECT_LE(std::abs(error_m.z()), fix.bound_v_m);
      if (error_m.head<2>().norm() <= fix.bound_h_m) continue;
      const auto end_s = static_cast<double>(fix.epoch + 1 - world_.first_epoch());
      const std::optional<int> liar = world_.device(id_).latest_event(world::EventKind::kLiar, end_s);
      ASSERT_TRUE(liar) << "no liar moves this device's signals";
      EXPECT_LE((error_m - moved_m_ * world_.event_direction(*liar)).head<2>().norm(), fix.bound_h_m);
      ++count_;
    }
  }

 private:
  void add_output(const hal::Output& output, double latency_ms) override {
    if (output.status == hal::Status::kFix) fixes_.push_back(check::output_line(output, latency_ms));
  }
  void add_truth(const check::TruthLine& truth) override { truths_[truth.epoch] = truth; }
  void add_audit(const check::AuditRecord& /*record*/) override {}

  const world::World& world_;
  DeviceId id_;
  double moved_m_;
  int& count_;
  std::vector<check::OutputLine> fixes_;
  std::map<Epoch, check::TruthLine> truths_;
};

// It runs the world again, which gives the same outputs.
void expect_violations_are_moved_by(double moved_m, const world::World& world, const run::Options& options,
                                    const check::Tally& tally) {
  int moved = 0;
  simulation::simulate(world, options,
                       [&](DeviceId id) { return std::make_unique<MovedFixes>(world, id, moved_m, moved); });
  EXPECT_GE(moved, tally.violations);
}

std::int64_t bounds_under_3_km(const world::World& world, const SecondsByDevice& pooled) {
  constexpr double kWidestM = 3000;
  constexpr Epoch kFromS = 20;
  std::int64_t count = 0;
  for (const auto& [device, seconds] : pooled) {
    for (const auto& [epoch, second] : seconds) {
      const bool is_narrow = second.fix && std::max(second.bound_h_m, second.bound_v_m) < kWidestM;
      count += is_narrow && epoch >= world.first_epoch() + kFromS ? 1 : 0;
    }
  }
  return count;
}

check::Tally run_file(const fs::path& file, const world::Scenario& scenario,
                      const std::optional<std::string>& no_fix_as = {}) {
  const world::World world(scenario);
  run::Options options = options_for(file);
  SecondsByDevice pooled;
  check::Tally tally = check::conclude(simulate_and_check(world, options, keep_in(pooled))).tally;
  std::int64_t covered_seconds = 0;
  for (const auto& [device, seconds] : pooled) {
    covered_seconds += std::ranges::count_if(
        seconds, [](const auto& entry) { return entry.second.covered && entry.second.running; });
  }
  EXPECT_GE(covered_seconds, kLeastCoveredSeconds);
  if (const std::optional<std::string> least = recorded(file, "least bounds under 3 km")) {
    EXPECT_GE(bounds_under_3_km(world, pooled), std::stoll(*least));
  }
  if (no_fix_as) expect_fixes_or_reasons(pooled, items_of(*no_fix_as));
  if (const auto moved_m = recorded(file, "moved by"))
    expect_violations_are_moved_by(std::stod(*moved_m), world, options, tally);
  // Another seed may leave the devices too close together for the envelope to cover the fault.
  const std::optional<std::string> refused = recorded(file, "may refuse under");
  if (refused && scenario.seed == world::load_scenario(file).seed)
    expect_fault_was_met(world, pooled, *refused);
  const bool by_sound_bounds = recorded(file, "compare with") == "solo, by sound bounds";
  if (by_sound_bounds || recorded(file, "compare with") == "solo") {
    options.solo = true;
    SecondsByDevice solo;
    simulate_and_check(world, options, keep_in(solo));
    if (by_sound_bounds) {
      EXPECT_EQ(breaches_by_sound_bounds(world, pooled, solo, 0), 0);
      check::Tally strict;
      check_never_worse(world, pooled, solo, strict);
      EXPECT_LE(strict.breaches(), std::stoull(recorded(file, "most breaches").value_or("0")));
      testing::expect_failure("strict.breaches()", [&] { EXPECT_EQ(strict.breaches(), 0); });
    } else {
      check_never_worse(world, pooled, solo, tally);
    }
    // No ceiling of an open bug covers these.
    check::Tally sound;
    check_sound_bounds_never_worse(world, pooled, solo, sound);
    EXPECT_THAT(check::broken_lines(sound), ::testing::IsEmpty());
    if (const std::optional<std::string> most = recorded(file, "most breaches by sound bounds")) {
      const std::optional<std::string> from_m = recorded(file, "by sound bounds from");
      EXPECT_LE(
          breaches_by_sound_bounds(world, pooled, solo, from_m ? std::stod(*from_m) : world::kMaxBadAssistM),
          std::stoull(*most));
    }
  }
  fmt::print("{} covered fixes, {} breaches, worst error over bound {:.2f}\n",
             tally.fixes - tally.uncovered_fixes, tally.breaches(), tally.error_over_bound.value);
  for (const std::string& line : check::broken_lines(tally)) fmt::print("{}\n", line);
  return tally;
}

std::string name_of(const fs::path& file) {
  std::string name = file.stem().string();
  std::ranges::replace_if(
      name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
  return name;
}

world::Scenario with_other_systems(const fs::path& file) {
  const bool to_one = world::load_scenario(file).systems.size() > 1;
  return world::load_scenario(file,
                              std::array{world::Change{"systems", to_one ? "['G']" : "['G', 'E', 'C']"}});
}

// Each file runs on three seeds: as it is written, with the other choice of systems, and with its own again.
constexpr std::array kRuns{"as_written", "other_systems", "other_seed"};
constexpr int kOtherSystems = 1;

constexpr const char* kHeldInOpen = "this run still fails, and its copy in open/ is held to a ceiling";

bool is_open(const fs::path& file, const char* run) {
  return recorded(file, "open").value_or("").find(run) != std::string::npos &&
         fs::exists(kFolder / "open" / fmt::format("{}_{}.toml", file.stem().string(), run));
}

std::uint64_t least_fixes(const fs::path& file, const char* run) {
  const std::uint64_t least = std::stoull(recorded(file, std::string("least fixes ") + run)
                                              .value_or(recorded(file, "least fixes").value_or(kLeastFixes)));
  EXPECT_GT(least, 0) << "a run that owes no fix states its reasons, as \"# no fix " << run << ": CODE\"";
  return least;
}

testing::Figures covered_fixes_by_seed(const fs::path& file, world::Scenario scenario) {
  return testing::over_seeds(static_cast<int>(scenario.seed), [&](int seed) {
    scenario.seed = seed;
    const check::Tally tally = run_file(file, scenario, std::nullopt);
    EXPECT_EQ(tally.breaches(), 0);
    return static_cast<double>(tally.fixes - tally.uncovered_fixes);
  });
}

using Regression = ::testing::TestWithParam<std::tuple<fs::path, int>>;

TEST_P(Regression, FixesAndBreaksNoPromise) {
  const auto& [file, run] = GetParam();
  if (is_open(file, kRuns.at(run))) GTEST_SKIP() << kHeldInOpen;
  world::Scenario scenario = world::load_scenario(file);
  if (run == kOtherSystems) {
    scenario = with_other_systems(file);
    if (scenario.systems.size() == 1) bring_within_limits(scenario);
  }
  scenario.seed += run;
  const std::optional<std::string> no_fix_as = recorded(file, std::string("no fix ") + kRuns.at(run));
  const check::Tally tally = run_file(file, scenario, no_fix_as);
  EXPECT_EQ(tally.breaches(), 0);
  if (no_fix_as) return;
  const std::uint64_t least = least_fixes(file, kRuns.at(run));
  const auto has_enough = [&] { EXPECT_GE(tally.fixes - tally.uncovered_fixes, least); };
  const std::string too_few = std::string("too few fixes ") + kRuns.at(run);
  if (const std::optional<std::string> floor = recorded(file, too_few)) {
    EXPECT_GE(tally.fixes - tally.uncovered_fixes, std::stoull(*floor));
  } else if (const std::optional<std::string> mean = recorded(file, too_few + ", mean of eight seeds")) {
    testing::expect_at_least(covered_fixes_by_seed(file, scenario), {.mean = std::stod(*mean)});
  } else {
    return has_enough();
  }
  testing::expect_failure("tally.uncovered_fixes", has_enough);
}

INSTANTIATE_TEST_SUITE_P(Sweep, Regression,
                         ::testing::Combine(::testing::ValuesIn(regression_files()),
                                            ::testing::Range(0, static_cast<int>(kRuns.size()))),
                         [](const auto& run) {
                           return name_of(std::get<0>(run.param)) + "_" + kRuns.at(std::get<1>(run.param));
                         });

using OwnSeedRegression = ::testing::TestWithParam<fs::path>;

// The file may lie outside the envelope of the other systems, so this run alone need have no covered fix.
TEST_P(OwnSeedRegression, BreaksNoPromiseWithTheOtherSystems) {
  if (is_open(GetParam(), "own_seed")) GTEST_SKIP() << kHeldInOpen;
  const world::World world(with_other_systems(GetParam()));
  const check::Verdict verdict = check::conclude(simulate_and_check(world, options_for(GetParam())));
  EXPECT_EQ(verdict.tally.breaches(), 0) << check::describe(verdict.tally);
  EXPECT_GT(verdict.tally.device_seconds, 0);
}

INSTANTIATE_TEST_SUITE_P(Sweep, OwnSeedRegression, ::testing::ValuesIn(regression_files()),
                         [](const auto& run) { return name_of(run.param); });

#ifndef __SANITIZE_ADDRESS__
// In each file under unheard/, beacons miss the neighbours that would show a fault. They run only as written.
using Unheard = ::testing::TestWithParam<fs::path>;

TEST_P(Unheard, FixesAndBreaksNoPromise) {
  const check::Tally tally = run_file(GetParam(), world::load_scenario(GetParam()));
  EXPECT_EQ(tally.breaches(), 0);
  EXPECT_GE(tally.fixes - tally.uncovered_fixes, least_fixes(GetParam(), kRuns.front()));
}

INSTANTIATE_TEST_SUITE_P(Sweep, Unheard, ::testing::ValuesIn(files_in(kFolder / "unheard")),
                         [](const auto& run) { return name_of(run.param); });
#endif

// The unlisted fifth on a seed on which beacons list the fifth in time, and on one on which a fix without a
// pool once claimed a count of the wrong peers. Most other seeds cover no fix.
TEST(UnlistedFifth, ThatBeaconsListInTimeBreaksNoPromise) {
  const fs::path file = kFolder / "unheard/unlisted_fifth_breaks_a_bound.toml";
  world::Scenario scenario = world::load_scenario(file);
  scenario.duration_s = 32;
  for (const int seed : {48, 194}) {
    scenario.seed = seed;
    const check::Tally tally = run_file(file, scenario);
    EXPECT_EQ(tally.breaches(), 0) << seed;
    EXPECT_GE(tally.fixes - tally.uncovered_fixes, std::stoi(kLeastFixes)) << seed;
  }
}

// The device proves a lock, loses it, and then follows the liars to where it sees nothing.
TEST(BeaconsListOnlyLiars, ALockThatIsLeftForThemStillCountsAgainstThem) {
  world::Scenario scenario =
      world::load_scenario(kFolder / "regressions/liars/beacons_list_only_liars_before_an_own_lock.toml");
  scenario.venues.front().cn0_dbhz = {17, 17};
  scenario.duration_s = 14;
  const world::World world(scenario);
  SecondsByDevice seconds;
  simulate_and_check(world, {.signal = run::Signal::kCorrelator}, keep_in(seconds));
  int fixes = 0;
  for (const auto& [epoch, second] : seconds.at(1)) {
    if (!second.fix || !second.covered) continue;
    ++fixes;
    EXPECT_LE(second.error_h_m, second.bound_h_m) << epoch - world.first_epoch();
  }
  EXPECT_GE(fixes, 6);
}

using Open = ::testing::TestWithParam<fs::path>;
GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(Open);

// Runs an open scenario, and holds it to its limits on fixes, on errors and on the kinds of breach.
std::uint64_t known_breaches(const fs::path& file, const world::Scenario& scenario) {
  const check::Tally tally = run_file(file, scenario);
  if (recorded(file, "breaks") != check::promise::kAnswers) {
    EXPECT_GE(tally.fixes - tally.uncovered_fixes, least_fixes(file, kRuns.front()));
  }
  if (!recorded(file, "moved by")) {
    EXPECT_LE(tally.error_over_bound.value, std::stod(recorded(file, "most error over bound").value_or("1")));
  }
  const bool is_compared = recorded(file, "compare with") == "solo";
  const std::string known =
      recorded(file, "breaks").value_or(is_compared ? std::string(check::promise::kNeverWorse) : "");
  for (const auto& [promise, found] : tally.broken)
    EXPECT_THAT(items_of(known), ::testing::Contains(promise)) << "\"# breaks:\" lists the known ones";
  return tally.breaches();
}

TEST_P(Open, GrowsNoWorse) {
  const fs::path& file = GetParam();
  const std::optional<std::string> on_all_seeds = recorded(file, "most breaches on eight seeds");
  const std::optional<std::string> most = on_all_seeds ? on_all_seeds : recorded(file, "most breaches");
  ASSERT_TRUE(most) << "the file must record its ceiling, as \"# most breaches: N\"";
  const std::uint64_t seeds = on_all_seeds ? testing::kSeeds : 1;
  world::Scenario scenario = world::load_scenario(file);
  std::uint64_t breaches = 0;
  for (std::uint64_t run = 0; run < seeds; ++run, ++scenario.seed) {
    SCOPED_TRACE(fmt::format("seed {}", scenario.seed));
    breaches += known_breaches(file, scenario);
  }
  EXPECT_LE(breaches, std::stoull(*most));
  const std::uint64_t owed = seeds * std::stoull(recorded(file, "once at most").value_or("0"));
  testing::expect_failure("breaches", [&] { EXPECT_LE(breaches, owed); });
}

INSTANTIATE_TEST_SUITE_P(Sweep, Open, ::testing::ValuesIn(open_files()),
                         [](const auto& run) { return name_of(run.param); });

}  // namespace
}  // namespace canopy::sweep
