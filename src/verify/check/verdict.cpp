#include "check/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "check/promises.h"
#include "check/rules/provenance.h"
#include "check/rules/sequence_rules.h"

namespace canopy::check {
namespace {

using Timelines = std::map<std::string, Timeline>;

// One cut-off can be chance: its neighbour's second may have been a poor one.
constexpr std::uint64_t kCutOffsToJudge = 5;

std::string machine_name(const RunInfo& run, std::size_t index) {
  return index < run.hosts.size() ? fmt::format("{} ({})", index, run.hosts[index]) : "this one";
}

void require_same_run(const Summary& first, const Summary& other) {
  const auto identity = [](const Summary& summary) {
    const RunInfo& run = summary.run;
    // The id covers the scenario's content, and its file may have another name on each machine.
    return std::tuple(run.run_id.empty() ? run.name : "", run.seed, run.signal, run.virtual_time, run.solo,
                      run.audit, run.twin_rule, run.start_epoch, run.duration_s, run.hosts.size(),
                      run.events.size(), summary.good_of_drawn.size());
  };
  if (identity(first) != identity(other) || other.good_of_drawn.size() != other.run.events.size()) {
    throw InputError(
        fmt::format("these are not the machines of one run: {} with seed {} on {} machines, and {} "
                    "with seed {} on {}, or their options differ",
                    first.run.name, first.run.seed, std::max<std::size_t>(first.run.hosts.size(), 1),
                    other.run.name, other.run.seed, std::max<std::size_t>(other.run.hosts.size(), 1)));
  }
  if (first.run.run_id != other.run.run_id) {
    throw InputError(fmt::format(
        "machines {} and {} are not of one run: they differ in their --start-at, scenario, options or hosts",
        first.run.host_index, other.run.host_index));
  }
  if (first.span != other.span) {
    const auto words = [](const Span& span) { return span == Span{} ? "by default" : in_words(span); };
    throw InputError(fmt::format("machines {} and {} were checked with different --from or --to: {}, and {}",
                                 first.run.host_index, other.run.host_index, words(first.span),
                                 words(other.span)));
  }
}

// A summary shows only that its machine lived when it was made. Records are written a few seconds late.
bool is_about_to_finish(const Summary& machine) {
  constexpr double kRecordsLagS = 5;
  return machine.logs_lag && std::ranges::any_of(machine.timelines, [&](const auto& venue) {
           return static_cast<double>(venue.second.good.size()) >= machine.run.duration_s - kRecordsLagS;
         });
}

void take_roll(std::span<const Summary> machines, Verdict& verdict) {
  std::vector<bool> present(std::max<std::size_t>(verdict.run.hosts.size(), 1));
  const bool has_ended =
      std::ranges::any_of(machines, [](const Summary& machine) { return machine.run.complete; });
  for (const Summary& machine : machines) {
    require_same_run(machines.front(), machine);
    const std::string name = machine_name(machine.run, machine.run.host_index);
    if (present.at(machine.run.host_index)) {
      throw InputError(fmt::format("machine {} is given twice; check separate runs one at a time",
                                   machine.run.host_index));
    }
    present[machine.run.host_index] = true;
    if (!machine.run.complete) verdict.unfinished_machines.push_back(name);
    // It has died, and has not come back by the end of the run.
    if (has_ended && !machine.run.complete && !is_about_to_finish(machine))
      verdict.missing_machines.push_back(name);
    if (!machine.run.down.empty()) verdict.rejoined_machines.push_back(name);
    if (machine.run.crashes > 0) {
      verdict.crashing_machines.push_back(name);
      verdict.tally.breach(promise::kNoCrash, fmt::format("canopyd ended by itself {} times on machine {}",
                                                          machine.run.crashes, machine.run.host_index));
    }
  }
  for (std::size_t index = 0; index < present.size(); ++index) {
    if (!present[index]) verdict.missing_machines.push_back(machine_name(verdict.run, index));
  }
}

void add_series(std::vector<Rate>& sum, const std::vector<Rate>& series) {
  sum.resize(std::max(sum.size(), series.size()));
  for (std::size_t t = 0; t < series.size(); ++t) sum[t].merge(series[t]);
}

Timelines add_machines(std::span<const Summary> machines, Verdict& verdict) {
  Timelines timelines;
  std::map<std::string, std::set<Epoch>> fixed_epochs;
  verdict.run.cpu = {};
  for (const EventInfo& event : verdict.run.events) verdict.events.push_back({event, {}, {}, {}, 0});
  for (const Summary& machine : machines) {
    verdict.tally.merge(machine.tally);
    verdict.guests.merge(machine.guests);
    verdict.riders.merge(machine.riders);
    verdict.guest_riders.merge(machine.guest_riders);
    verdict.run.cpu.device_seconds += machine.run.cpu.device_seconds;
    verdict.run.cpu.canopyd_s += machine.run.cpu.canopyd_s;
    verdict.run.cpu.world_s += machine.run.cpu.world_s;
    for (const auto& [venue, timeline] : machine.timelines) {
      for (Timeline* sum : {&timelines[venue], &verdict.timeline}) {
        add_series(sum->good, timeline.good);
        add_series(sum->fixing, timeline.fixing);
      }
    }
    for (const auto& [venue, tally] : machine.venues) {
      verdict.good_by_copy[venue].merge(tally.good);
      std::set<Epoch>& epochs = fixed_epochs[venue];
      tally.fixed_epochs.for_each([&](Epoch epoch) { epochs.insert(epoch); });
    }
    for (std::size_t k = 0; k < verdict.events.size(); ++k) {
      verdict.events[k].good_of_drawn.merge(machine.good_of_drawn[k]);
    }
  }
  for (const auto& [venue, epochs] : fixed_epochs) verdict.tally.cluster_epochs += epochs.size();
  return timelines;
}

// Machines that were down at the same time make one event. An emptied one does not know when it went down.
std::vector<EventInfo> power_losses(std::span<const Summary> machines, const FailedMachines& failed) {
  std::vector<Downtime> times;
  for (const Summary& machine : machines) {
    std::ranges::copy_if(machine.run.down, std::back_inserter(times),
                         [&](const Downtime& time) { return time.to > logs_lost_before(machine, failed); });
  }
  std::ranges::sort(times, {}, &Downtime::from);
  std::vector<EventInfo> events;
  for (const Downtime& time : times) {
    const auto from_s = static_cast<double>(time.from - machines.front().run.start_epoch);
    const double to_s = from_s + static_cast<double>(time.to - time.from);
    if (events.empty() || from_s > events.back().at_s + events.back().for_s) {
      events.push_back({"power_loss", from_s, 0, "", {}, 0});
    }
    events.back().for_s = std::max(events.back().for_s, to_s - events.back().at_s);
  }
  return events;
}

bool concerns(const EventInfo& event, const std::string& venue) {
  return event.venue.empty() || event.venue == venue;
}

// Over the windows that lie wholly in [from_s, to_s].
Rate rate_between(const std::vector<Rate>& series, double from_s, double to_s) {
  Rate rate;
  for (std::size_t t = 0; t < series.size() && static_cast<double>(t + 1) <= to_s; ++t) {
    if (static_cast<double>(t) >= from_s) rate.merge(series[t]);
  }
  return rate;
}

double recovery_s(const EventInfo& event, double first_event_s, const Timelines& timelines) {
  std::vector<Rate> good;
  for (const auto& [venue, timeline] : timelines) {
    if (concerns(event, venue)) add_series(good, timeline.good);
  }
  const double target = rate_between(good, 0, first_event_s).value() - kRecoveredWithin;
  const double end_s = event.at_s + event.for_s;
  double result_s = std::numeric_limits<double>::quiet_NaN();
  // A venue that had no good fixes has nothing to recover.
  if (!(target > 0)) return result_s;
  for (std::size_t t = 0; t + kRateWindowS <= good.size(); ++t) {
    if (static_cast<double>(t) < end_s) continue;
    Rate window;
    for (const Rate& second : std::span(good).subspan(t, kRateWindowS)) window.merge(second);
    if (window.of == 0) continue;
    if (window.value() >= target) return static_cast<double>(t) - end_s;
    result_s = kInfinity;
  }
  return result_s;
}

void judge_events(const Timelines& timelines, Verdict& verdict) {
  for (const auto& [venue, timeline] : timelines) {
    for (std::size_t t = 0; t < timeline.good.size(); ++t) {
      bool disturbed = false;
      for (EventFigures& figures : verdict.events) {
        if (!lasts_at(figures.event, static_cast<double>(t))) continue;
        figures.good_by_venue[venue].merge(timeline.good[t]);
        if (!concerns(figures.event, venue)) continue;
        figures.good_during.merge(timeline.good[t]);
        disturbed = true;
      }
      (disturbed ? verdict.good_during_events : verdict.good_outside_events).merge(timeline.good[t]);
      verdict.good_by_venue[venue].merge(timeline.good[t]);
    }
  }
  std::ranges::stable_sort(verdict.events, {},
                           [](const EventFigures& figures) { return figures.event.at_s; });
  for (EventFigures& figures : verdict.events) {
    figures.recovery_s = recovery_s(figures.event, verdict.events.front().event.at_s, timelines);
  }
}

double cluster_start_s(const std::vector<Rate>& fixing) {
  const auto started = std::ranges::find_if(fixing, [](const Rate& rate) { return rate.value() >= 0.5; });
  return started == fixing.end() ? kInfinity : static_cast<double>(started - fixing.begin() + 1);
}

void judge_confidence(const CutOffs& cut, Tally& tally) {
  if (cut.count < kCutOffsToJudge || cut.after_sum < cut.before_sum) return;
  const auto count = static_cast<double>(cut.count);
  tally.breach(promise::kConfidence,
               fmt::format("over {} losses of all peers, mean confidence went from {:.3f} to {:.3f}",
                           cut.count, cut.before_sum / count, cut.after_sum / count));
}

// By Markov's bound, sound devices fail this in at most one run of so many, however their misses hang
// together.
void judge_rare_misses(Tally& tally) {
  constexpr double kMostOverAllowed = 1e4;
  for (const auto& [kind, claims] : tally.claims) {
    if (static_cast<double>(claims.rare) <= kMostOverAllowed * claims.allowed) continue;
    tally.breach(
        std::string(promise::kClaimPrefix) + kind,
        fmt::format("missed {} times, where the stated risks allow {:.2g}", claims.rare, claims.allowed));
  }
}

// The client writes `missed` by itself, so devices that hang keep every other promise.
void require_an_answer(Tally& tally) {
  if (tally.answered.hits > 0 || tally.answered.of == 0) return;
  tally.breach(promise::kAnswers,
               "no device gave a `fix` or a `no_fix`, though some ran for 10 s under an open sky");
}

}  // namespace

std::vector<std::string> Verdict::unchecked() const {
  std::vector<std::string> gaps;
  if (tally.fixes == 0) {
    gaps.emplace_back("No device had a fix.");
  } else if (!run.scored) {
    gaps.emplace_back("No truth was given, so errors are unknown and no bound could be checked.");
  } else if (tally.uncovered_fixes == tally.fixes) {
    gaps.emplace_back("No fix was inside the integrity envelope, so none was held to its bounds.");
  }
  if (tally.grids_unverifiable > 0)
    gaps.push_back(fmt::format("{} grids could not be traced to a log.", tally.grids_unverifiable));
  if (!missing_machines.empty()) {
    gaps.push_back(fmt::format("{} of {} machines are missing, and could not be checked.",
                               missing_machines.size(), run.hosts.size()));
  }
  if (!unfinished_machines.empty()) {
    gaps.push_back(run.hosts.size() > 1 ? fmt::format("{} of {} machines did not finish.",
                                                      unfinished_machines.size(), run.hosts.size())
                                        : "The run did not finish.");
  }
  return gaps;
}

Verdict conclude(std::span<const Summary> machines, std::span<const EventInfo> faults,
                 const FailedMachines& failed) {
  if (machines.empty()) throw InputError("there is no run to check");
  Verdict verdict;
  verdict.run = machines.front().run;
  verdict.span = machines.front().span;
  take_roll(machines, verdict);
  require_known(failed, machines);
  const Timelines timelines = add_machines(machines, verdict);
  verify_across_machines(machines, failed, verdict.tally);
  for (const CutOffs cut : {verdict.tally.cut_offs, verdict.guests.cut_offs})
    judge_confidence(cut, verdict.tally);
  judge_rare_misses(verdict.tally);
  require_an_answer(verdict.tally);

  for (const EventInfo& event : power_losses(machines, failed))
    verdict.events.push_back({event, {}, {}, {}, 0});
  for (const EventInfo& event : faults) verdict.events.push_back({event, {}, {}, {}, 0});
  judge_events(timelines, verdict);
  if (!faults.empty() || !failed.hindered.empty() || !failed.emptied.empty())
    verdict.under_faults = fault_figures(machines, faults, failed);
  verdict.cluster_start_s = cluster_start_s(verdict.timeline.fixing);
  return verdict;
}

}  // namespace canopy::check
