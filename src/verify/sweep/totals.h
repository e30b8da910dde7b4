// What a sweep found. Totals of different seeds add up, on one machine or many.
#pragma once

#include <filesystem>
#include <set>

#include "check/tally.h"
#include "sweep/setup.h"
#include "world/world.h"

namespace canopy::sweep {

struct Failure {
  std::uint64_t seed = 0;
  std::string what;
  std::string toml{};          // its scenario, unless it crashed
  std::string kind = "crash";  // the broken promises and false claims, as in "bounds+lever"
};

// A scenario's largest ratio of error to bound.
struct CloseCall {
  std::uint64_t seed = 0;
  double error_over_bound = 0;
  std::string circumstances;
  std::string toml{};
};

// The counts of the scenarios of one kind.
struct KindTotals {
  std::uint64_t scenarios = 0;
  std::uint64_t violations = 0;
  std::uint64_t eligible = 0;  // device-seconds; the rest count among these
  std::uint64_t good = 0;
  std::uint64_t available = 0;
  std::uint64_t fixes = 0;
  std::uint64_t within_15_m = 0;
  double confidence_sum = 0;
  double worst = 0;  // error over bound
  std::uint64_t false_claims = 0;

  void merge(const KindTotals& other);
};

// The misses of one kind of claim that is stated with a risk of its own. One unlucky draw of peers lasts for
// many fixes and is shared by neighbours, so each scenario counts only once, with the share of its claims.
struct RareMisses {
  double missed = 0;
  double allowed = 0;

  // Whether chance would give so many less than once in ten million.
  bool exceed_their_risk() const;
};

struct Totals {
  static constexpr std::size_t kMaxFailuresOfKind = 10;
  static constexpr std::size_t kMaxCloseCalls = 10;

  Setup setup;
  std::set<std::uint64_t> seeds;  // all that were run, failed ones too
  std::uint64_t scenarios = 0;    // a hunt runs several for each seed
  check::Tally tally;
  std::map<std::string, KindTotals> by_kind;
  std::uint64_t failed = 0;                             // seeds
  std::vector<Failure> failures;                        // by kind, and of each kind those of the lowest seeds
  std::map<std::string, std::uint64_t> failed_by_kind;  // seeds
  std::map<std::string, RareMisses> rare_misses;        // by kind of claim
  std::vector<CloseCall> close_calls;                   // the closest first
  double cpu_s = 0;

  // Counts one more scenario of the one seed that these totals are of, in the table's rows `kinds`.
  void add(std::uint64_t seed, const world::World& world, const check::Tally& found,
           const std::vector<std::string>& kinds);
  // Throws InputError if the setups differ, or if a seed would count twice.
  void merge(const Totals& other);
  bool passed() const;
};

// The totals of a seed that did not run to its end.
Totals totals_of_crash(const Setup& setup, std::uint64_t seed, std::string what);

// The command that runs just this seed again.
std::string repeat_command(const Setup& setup, std::uint64_t seed);
std::string describe(const Setup& setup, const Failure& failure);
std::string describe(const Totals& totals);

// As JSON. Parsing throws InputError.
std::string format_totals(const Totals& totals);
Totals parse_totals(std::string_view text);

// The file is replaced in one step. Both throw InputError.
void write_totals(const Totals& totals, const std::filesystem::path& file);
Totals read_totals(const std::filesystem::path& file);

}  // namespace canopy::sweep
