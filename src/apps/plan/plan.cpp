#include "plan/plan.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "check/folder.h"
#include "realtime/session.h"
#include "simulation/memory.h"
#include "sweep/checked_run.h"
#include "sweep/workers.h"

namespace canopy::plan {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sky, number, pooled, solo, faults, pooled_groups, solo_groups)

namespace {

// The user can see that a plan has stalled, and a large scenario may take days.
constexpr int kCpuLimitS = 30 * 86400;

using Changes = std::vector<world::Change>;

std::vector<Changes> combinations(const Request& request) {
  std::vector<Changes> all(1);
  for (const std::string& set : request.sets) {
    const Changes values = world::parse_changes(set);
    const std::string& key = values.front().key;
    if (key == "seed" || key == "start")
      throw InputError(fmt::format("each sky has its own {}; choose skies with --first-sky", key));
    if (std::ranges::count(all.front(), key, &world::Change::key) > 0)
      throw InputError(fmt::format("{} is set twice; give all its values in one --set", key));
    if (all.size() * values.size() * request.scenarios.size() * request.skies > kMaxRuns)
      throw InputError(fmt::format("these values and skies make more than {} runs", kMaxRuns));
    std::vector<Changes> longer;
    for (const Changes& changes : all) {
      for (const world::Change& value : values) longer.emplace_back(changes).push_back(value);
    }
    all = std::move(longer);
  }
  return all;
}

bool keeps_origin(const Request& request) {
  return request.keep_origin ||
         std::ranges::any_of(request.sets, [](const std::string& set) { return set.starts_with("origin"); });
}

class TemporaryFolder {
 public:
  TemporaryFolder() : path_(std::filesystem::temp_directory_path() / "canopy-plan-XXXXXX") {
    if (mkdtemp(path_.data()) == nullptr) os::fail("cannot make " + path_);
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }
  const std::string& path() const { return path_; }

 private:
  std::string path_;
};

check::Summary run_in_real_time(const world::World& world, const run::Options& options,
                                const check::SecondsObserver& observe, const check::Span& span) {
  const TemporaryFolder temporary;
  run::Folder folder(temporary.path());
  run::Manifest manifest(world, options, "plan", "");
  const run::StopSignals signals;
  run::Progress progress(world.scenario().duration_s, true);
  const int crashes =
      realtime::run_share(world, options, {}, sweep::usable_cores(), manifest, folder, progress);
  if (!manifest.info.complete) throw std::runtime_error("it was stopped");
  if (crashes > 0) throw std::runtime_error(fmt::format("canopyd ended by itself {} times", crashes));
  return check::check_folder(check::RunFolder(folder.path()), span, {}, observe);
}

Sky run_sky(const Request& request, const world::Scenario& scenario, int number) {
  const world::World world(scenario);
  const auto run_once = [&](bool solo, sweep::SecondsByDevice& seconds) {
    run::Options options = request.options;
    options.solo = solo;
    options.audit = true;
    const check::SecondsObserver keep = sweep::keep_in(seconds);
    return check::conclude(request.real_time ? run_in_real_time(world, options, keep, request.span)
                                             : sweep::simulate_and_check(world, options, keep, request.span));
  };
  Sky sky{number, {}, {}, {}};
  const auto note = [&](const check::Verdict& verdict, std::string_view mode) {
    for (const std::string& line : check::broken_lines(verdict.tally))
      sky.faults.push_back(fmt::format("{}{}", mode, line));
  };
  sweep::SecondsByDevice pooled_seconds;
  check::Verdict pooled = run_once(false, pooled_seconds);
  if (request.solo) {
    sweep::SecondsByDevice solo_seconds;
    const check::Verdict solo = run_once(true, solo_seconds);
    sweep::check_never_worse(world, pooled_seconds, solo_seconds, pooled.tally);
    sky.solo = measure(solo, solo_seconds);
    sky.solo_groups = measure_groups(solo);
    note(solo, "solo: ");
  }
  sky.pooled = measure(pooled, pooled_seconds);
  sky.pooled_groups = measure_groups(pooled);
  note(pooled, "");
  return sky;
}

}  // namespace

Figures Case::figures(const std::string& venue, FiguresByVenue Sky::*mode) const {
  std::vector<Figures> each;
  for (const Sky& sky : skies) {
    if ((sky.*mode).contains(venue)) each.push_back((sky.*mode).at(venue));
  }
  return over_skies(each);
}

std::vector<Case> run_plan(const Request& request,
                           const std::function<void(std::size_t, std::size_t)>& progress) {
  check::require_seconds(request.span);
  std::vector<Case> cases;
  for (const std::filesystem::path& file : request.scenarios) {
    for (const Changes& changes : combinations(request)) {
      const world::World world(world::load_scenario(file, changes));
      if (!request.real_time) simulation::require_memory(world, request.options);
      Case& added =
          cases.emplace_back(Case{file.stem(), "", {}, std::vector<Sky>(request.skies), world.scenario()});
      for (const auto& [key, value] : changes)
        added.changes += fmt::format("{}{}={}", added.changes.empty() ? "" : " ", key, value);
      for (const world::Venue& venue : world.scenario().venues) added.venues.push_back(venue.name);
    }
  }
  const auto has_guests = [](const Case& one) {
    return std::ranges::any_of(one.setting.venues, &world::Venue::guests);
  };
  if (std::ranges::any_of(cases, has_guests)) {
    for (Case& one : cases) one.venues.emplace_back(kGuests);
  }
  run_cases(request, cases, progress);
  return cases;
}

void run_cases(const Request& request, std::span<Case> cases,
               const std::function<void(std::size_t, std::size_t)>& progress) {
  const std::size_t total = cases.size() * request.skies;
  const auto number_of = [&](std::size_t job) {
    return request.first_sky + static_cast<int>(job % request.skies);
  };
  sweep::Workers workers(kCpuLimitS);
  for (std::size_t started = 0, done = 0; done < total; ++done) {
    progress(done, total);
    for (; started < total && static_cast<int>(workers.running()) < request.jobs; ++started) {
      workers.start(started, [&] {
        const int number = number_of(started);
        const Sky sky =
            run_sky(request, under_sky(cases[started / request.skies].setting, number, keeps_origin(request)),
                    number);
        return nlohmann::json(sky).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
      });
    }
    const sweep::JobResult result = workers.next();
    cases[result.job / request.skies].skies[result.job % request.skies] =
        result.finished ? nlohmann::json::parse(result.text).get<Sky>()
                        : Sky{number_of(result.job), {}, {}, {result.text}};
  }
  progress(total, total);
}

world::Scenario scenario_of(const Request& request, int sky) {
  return under_sky(world::load_scenario(request.scenarios.front(), combinations(request).front()), sky,
                   keeps_origin(request));
}

bool passed(std::span<const Case> cases) {
  return std::ranges::all_of(cases, [](const Case& one) {
    return std::ranges::all_of(one.skies, [](const Sky& sky) { return sky.faults.empty(); });
  });
}

}  // namespace canopy::plan
