#include "check/faults.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/rules/sequence_rules.h"

namespace canopy::check {
namespace {

bool is_among(const Summary& machine, const std::vector<int>& indices) {
  return std::ranges::count(indices, machine.run.host_index) > 0;
}

}  // namespace

void require_known(const FailedMachines& failed, std::span<const Summary> machines) {
  const auto count = std::max<std::ptrdiff_t>(std::ssize(machines.front().run.hosts), 1);
  for (const std::vector<int>* indices : {&failed.hindered, &failed.emptied}) {
    for (const int index : *indices) {
      if (index < 0 || index >= count)
        throw InputError(
            fmt::format("there is no machine {}: the run's {} are numbered from 0", index, count));
    }
  }
  for (const Summary& machine : machines) {
    const RunInfo& run = machine.run;
    if (is_among(machine, failed.emptied) && (run.down.empty() || run.down.front().from > run.start_epoch))
      throw InputError(
          fmt::format("machine {} was not emptied: its records begin with the run", run.host_index));
  }
}

FaultFigures fault_figures(std::span<const Summary> machines, std::span<const EventInfo> faults,
                           const FailedMachines& failed) {
  FaultFigures figures;
  const auto period_of = [&](double window_s) -> PeriodFigures& {
    const auto lasts = [&](const EventInfo& fault) { return lasts_at(fault, window_s); };
    return std::ranges::any_of(faults, lasts) ? figures.during : figures.outside;
  };
  for (const Summary& machine : machines) {
    for (const auto& [venue, timeline] : machine.timelines) {
      for (std::size_t t = 0; t < timeline.with_signal.size(); ++t) {
        PeriodFigures& period = period_of(static_cast<double>(t));
        period.all.merge(timeline.with_signal[t]);
        period.by_venue[venue].merge(timeline.with_signal[t]);
      }
      for (std::size_t t = 0; t < timeline.in_crowds.size(); ++t)
        period_of(static_cast<double>(t)).in_crowds.merge(timeline.in_crowds[t]);
    }
    for (const auto& [start, waits] : machine.riders.by_start) {
      if (start.cause == Start::Cause::kSignal)
        period_of(static_cast<double>(start.at_ms) / 1000).after_tunnel.merge(waits);
    }
    if (!machine.run.down.empty() || !machine.run.complete || is_among(machine, failed.hindered)) continue;
    ++figures.sound_machines;
    figures.missed.merge(machine.tally.missed);
    figures.latency_ms.merge(machine.tally.latency_ms);
  }
  return figures;
}

Epoch logs_lost_before(const Summary& machine, const FailedMachines& failed) {
  return is_among(machine, failed.emptied) ? machine.run.down.at(0).to : 0;
}

}  // namespace canopy::check
