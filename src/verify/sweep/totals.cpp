#include "sweep/totals.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "check/promises.h"
#include "check/summary.h"
#include "check/verdict.h"
#include "os/file.h"
#include "sweep/circumstances.h"

namespace canopy::sweep {

using nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Setup, signal, size, audit, focus, near_file, near_toml,
                                                systems, solo, steps, navigation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Failure, seed, what, toml, kind)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RareMisses, missed, allowed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CloseCall, seed, error_over_bound, circumstances, toml)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(KindTotals, scenarios, violations, eligible, good, available,
                                                fixes, within_15_m, confidence_sum, worst, false_claims)

namespace {

constexpr int kFormatVersion = 1;
constexpr std::uintmax_t kMaxFileBytes = 64U << 20U;
constexpr std::size_t kMostKindsInName = 4;
constexpr double kMostChanceOfFalseAlarm = 1e-7;

template <typename T, typename Order>
void keep_first(std::vector<T>& kept, const std::vector<T>& more, std::size_t limit, Order order) {
  kept.insert(kept.end(), more.begin(), more.end());
  std::ranges::sort(kept, {}, order);
  kept.resize(std::min(kept.size(), limit));
}

void add_failures(std::vector<Failure>& kept, const std::vector<Failure>& more) {
  kept.insert(kept.end(), more.begin(), more.end());
  std::ranges::sort(kept, {}, [](const Failure& failure) { return std::tie(failure.kind, failure.seed); });
  std::map<std::string, std::size_t> counts;
  std::erase_if(kept,
                [&](const Failure& failure) { return ++counts[failure.kind] > Totals::kMaxFailuresOfKind; });
}

// It is part of a file's name.
std::string kind_of_failure(const check::Tally& tally) {
  std::vector<std::string> names;
  for (const auto& [promise, found] : tally.broken) {
    const bool is_claim = promise.starts_with(check::promise::kClaimPrefix);
    std::string name = promise.substr(is_claim ? check::promise::kClaimPrefix.size() : 0);
    std::ranges::replace_if(
        name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
    if (names.size() < kMostKindsInName) names.push_back(std::move(name));
  }
  return fmt::format("{}", fmt::join(names, "+"));
}

std::string what_failed(const world::World& world, const check::Tally& tally) {
  std::vector<std::string> lines = check::broken_lines(tally);
  const auto add_worst = [&](std::string_view what, const check::Worst& worst) {
    lines.push_back(fmt::format("the worst is {:.2f} times {}: {}", worst.value, what,
                                circumstances(world, worst.device, worst.epoch)));
  };
  if (tally.violations > 0 && tally.error_over_bound.value > 0)
    add_worst("its bound", tally.error_over_bound);
  for (const auto& [kind, claims] : tally.claims) {
    if (claims.wrong > 0) add_worst("its claim of " + kind, claims.worst);
  }
  return fmt::format("{}", fmt::join(lines, "\n    "));
}

KindTotals kind_totals(const check::Tally& tally) {
  KindTotals kind{1, tally.violations, tally.good.of, tally.good.hits, tally.available.hits};
  kind.false_claims = tally.false_claims();
  kind.worst = tally.error_over_bound.value;
  for (const check::ConfidenceTenth& tenth : tally.calibration) {
    kind.fixes += tenth.within_15_m.of;
    kind.within_15_m += tenth.within_15_m.hits;
    kind.confidence_sum += tenth.confidence_sum;
  }
  return kind;
}

std::string describe_kinds(const std::map<std::string, KindTotals>& by_kind) {
  const auto row = [](const auto&... cells) {
    return fmt::format("  {:<24}{:>10}{:>11}{:>14}{:>7}{:>8}{:>11}{:>12}{:>13}\n", cells...);
  };
  const auto percent = [](auto part, std::uint64_t whole) {
    if (whole == 0) return std::string("-");
    return fmt::format("{:.1f}%", 100 * static_cast<double>(part) / static_cast<double>(whole));
  };
  std::string out = "\nBy kind of scenario\n";
  out += row("", "scenarios", "violations", "false claims", "worst", "good", "available", "confidence",
             "within 15 m");
  for (const auto& [name, kind] : by_kind) {
    out += row(name, kind.scenarios, kind.violations, kind.false_claims, fmt::format("{:.2f}", kind.worst),
               percent(kind.good, kind.eligible), percent(kind.available, kind.eligible),
               percent(kind.confidence_sum, kind.fixes), percent(kind.within_15_m, kind.fixes));
  }
  return out;
}

}  // namespace

void KindTotals::merge(const KindTotals& other) {
  scenarios += other.scenarios;
  violations += other.violations;
  false_claims += other.false_claims;
  eligible += other.eligible;
  good += other.good;
  available += other.available;
  fixes += other.fixes;
  within_15_m += other.within_15_m;
  confidence_sum += other.confidence_sum;
  worst = std::max(worst, other.worst);
}

// Chernoff's bound holds for a sum of independent shares, however the claims within each depend on one
// another.
bool RareMisses::exceed_their_risk() const {
  return missed > allowed &&
         missed - allowed + missed * std::log(allowed / missed) < std::log(kMostChanceOfFalseAlarm);
}

bool Totals::passed() const {
  return failed == 0 && std::ranges::none_of(
                            rare_misses, [](const auto& entry) { return entry.second.exceed_their_risk(); });
}

void Totals::merge(const Totals& other) {
  if (setup != other.setup) throw InputError("these sweeps differ in their options, or one is a hunt");
  for (const std::uint64_t seed : other.seeds) {
    if (seeds.contains(seed)) throw InputError(fmt::format("seed {} would count twice", seed));
  }
  seeds.insert(other.seeds.begin(), other.seeds.end());
  tally.merge(other.tally);
  for (const auto& [name, kind] : other.by_kind) by_kind[name].merge(kind);
  scenarios += other.scenarios;
  failed += other.failed;
  cpu_s += other.cpu_s;
  add_failures(failures, other.failures);
  for (const auto& [kind, count] : other.failed_by_kind) failed_by_kind[kind] += count;
  for (const auto& [kind, misses] : other.rare_misses) {
    rare_misses[kind].missed += misses.missed;
    rare_misses[kind].allowed += misses.allowed;
  }
  keep_first(close_calls, other.close_calls, kMaxCloseCalls,
             [](const CloseCall& call) { return std::pair(-call.error_over_bound, call.seed); });
}

void Totals::add(std::uint64_t seed, const world::World& world, const check::Tally& found,
                 const std::vector<std::string>& kinds) {
  seeds = {seed};
  ++scenarios;
  tally.merge(found);
  for (const std::string& name : kinds) by_kind[name].merge(kind_totals(found));
  const check::Worst& worst = found.error_over_bound;
  if (worst.value > (close_calls.empty() ? 0 : close_calls.front().error_over_bound)) {
    close_calls = {
        {seed, worst.value, circumstances(world, worst.device, worst.epoch), to_toml(world.scenario())}};
  }
  for (const auto& [kind, claims] : found.claims) {
    if (claims.allowed == 0) continue;
    rare_misses[kind].missed += static_cast<double>(claims.rare) / static_cast<double>(claims.checked);
    rare_misses[kind].allowed += claims.allowed / static_cast<double>(claims.checked);
  }
  // A wrong answer takes the place of any lesser failure.
  if (found.breaches() == 0 || (failed > 0 && !found.has_wrong_answer())) return;
  failed = 1;
  failures = {{seed, what_failed(world, found), to_toml(world.scenario()), kind_of_failure(found)}};
  failed_by_kind = {{failures.front().kind, 1}};
}

Totals totals_of_crash(const Setup& setup, std::uint64_t seed, std::string what) {
  Totals totals;
  totals.setup = setup;
  totals.seeds = {seed};
  totals.scenarios = totals.failed = 1;
  totals.failures = {{seed, std::move(what)}};
  totals.failed_by_kind = {{totals.failures.front().kind, 1}};
  return totals;
}

std::string repeat_command(const Setup& setup, std::uint64_t seed) {
  return fmt::format("canopy {} --first-seed {} --count 1 --signal {}{}{}{}",
                     setup.steps > 0 ? "hunt" : "sweep", seed, setup.signal, scenario_options(setup),
                     setup.audit ? "" : " --no-audit", setup.solo ? "" : " --no-solo");
}

std::string describe(const Setup& setup, const Failure& failure) {
  const std::string file = setup.steps > 0 ? ""
                                           : fmt::format("    its scenario file: canopy sweep --print {}{}\n",
                                                         failure.seed, scenario_options(setup));
  return fmt::format("FAILED seed {}: {}\n    repeat: {}\n{}", failure.seed, failure.what,
                     repeat_command(setup, failure.seed), file);
}

std::string describe(const Totals& totals) {
  const check::Tally& tally = totals.tally;
  std::string out = fmt::format(
      "{} scenarios, {} signal, {:.0f} CPU-seconds: {} fixes ({} covered) in {} independent cluster-epochs, "
      "{} violations, {} false claims\n\n",
      totals.scenarios, totals.setup.signal, totals.cpu_s, tally.fixes, tally.fixes - tally.uncovered_fixes,
      tally.cluster_epochs, tally.violations, tally.false_claims());
  out += check::describe(tally) + describe_kinds(totals.by_kind);
  if (!totals.close_calls.empty()) out += "\nLargest error over bound\n";
  for (const CloseCall& call : totals.close_calls) {
    out += fmt::format("  {:.2f}  seed {}, {}\n", call.error_over_bound, call.seed, call.circumstances);
  }
  out += fmt::format("\n{} of {} seeds failed\n", totals.failed, totals.seeds.size());
  for (const auto& [kind, count] : totals.failed_by_kind)
    out += fmt::format("  {:>8}  {}\n", count, check::printable(kind));
  std::set<std::string> shown;
  for (const Failure& failure : totals.failures) {
    if (shown.insert(failure.kind).second) out += describe(totals.setup, failure);
  }
  for (const auto& [kind, misses] : totals.rare_misses) {
    if (!misses.exceed_their_risk()) continue;
    out += fmt::format("FAILED claim {}: missed {:.0f} times as often as its risk allows\n",
                       check::printable(kind), misses.missed / misses.allowed);
  }
  return out;
}

// `figures` and `plot_cells_per_decade` are for readers of the file; merging needs only the rest.
std::string format_totals(const Totals& totals) {
  const json object = {{"sweep_format", kFormatVersion},
                       {"setup", totals.setup},
                       {"seeds", totals.seeds},
                       {"scenarios", totals.scenarios},
                       {"tally", check::tally_to_json(totals.tally)},
                       {"by_kind", totals.by_kind},
                       {"failed", totals.failed},
                       {"failed_by_kind", totals.failed_by_kind},
                       {"rare_misses", totals.rare_misses},
                       {"failures", totals.failures},
                       {"close_calls", totals.close_calls},
                       {"cpu_s", totals.cpu_s},
                       {"figures", check::figures(totals.tally)},
                       {"plot_cells_per_decade", check::kPlotCellsPerDecade}};
  return object.dump(-1, ' ', false, json::error_handler_t::replace) + "\n";
}

Totals parse_totals(std::string_view text) {
  try {
    const json object = json::parse(text);
    if (object.at("sweep_format") != kFormatVersion) throw InputError("it has another format version");
    Totals totals;
    object.at("setup").get_to(totals.setup);
    object.at("seeds").get_to(totals.seeds);
    totals.scenarios = object.value("scenarios", totals.seeds.size());
    totals.tally = check::tally_from_json(object.at("tally"));
    object.at("by_kind").get_to(totals.by_kind);
    object.at("failed").get_to(totals.failed);
    object.at("failures").get_to(totals.failures);
    totals.failed_by_kind = object.value("failed_by_kind", totals.failed_by_kind);
    totals.rare_misses = object.value("rare_misses", totals.rare_misses);
    object.at("close_calls").get_to(totals.close_calls);
    object.at("cpu_s").get_to(totals.cpu_s);
    return totals;
  } catch (const json::exception& error) {
    throw InputError(fmt::format("it is not a sweep's totals ({})", error.what()));
  }
}

void write_totals(const Totals& totals, const std::filesystem::path& file) {
  os::require_replaceable(file, "\"sweep_format\"", "the totals of an earlier sweep");
  os::replace_file(file, format_totals(totals));
}

Totals read_totals(const std::filesystem::path& file) {
  const std::string text = os::read_file(file, kMaxFileBytes);
  try {
    return parse_totals(text);
  } catch (const InputError& error) {
    throw InputError(fmt::format("cannot read {}: {}", file.string(), error.what()));
  }
}

}  // namespace canopy::sweep
