// What a sweep found. Totals of different seeds add up, on one machine or many.
#pragma once

#include <filesystem>
#include <set>

#include "check/tally.h"
#include "sweep/setup.h"

namespace canopy::sweep {

struct Failure {
  std::uint64_t seed = 0;
  std::string what;
};

// A scenario's largest ratio of error to bound.
struct CloseCall {
  std::uint64_t seed = 0;
  double error_over_bound = 0;
  std::string circumstances;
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

  void merge(const KindTotals& other);
};

struct Totals {
  static constexpr std::size_t kMaxFailures = 100;
  static constexpr std::size_t kMaxCloseCalls = 10;

  Setup setup;
  std::set<std::uint64_t> seeds;  // every scenario that was run, failed ones too
  check::Tally tally;
  std::map<std::string, KindTotals> by_kind;
  std::uint64_t failed = 0;
  std::vector<Failure> failures;       // those of the lowest seeds
  std::vector<CloseCall> close_calls;  // the closest first
  double cpu_s = 0;

  // Throws InputError if the setups differ, or if a seed would count twice.
  void merge(const Totals& other);
};

// The totals of one scenario that ran to its end, and of one that did not.
Totals totals_of(const Setup& setup, std::uint64_t seed, const check::Tally& tally);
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
