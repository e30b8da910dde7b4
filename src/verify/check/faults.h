// The figures of a run whose machines were made to fail from outside its scenario.
#pragma once

#include "check/summary.h"

namespace canopy::check {

// Machines, by their index, whose records cannot show what was done to them.
struct FailedMachines {
  std::vector<int> hindered;  // frozen, or given a slow disk
  std::vector<int> emptied;   // came back without their folder
};

// Of the seconds in which some fault lasts, or of all others. The rates are of good fixes in the eligible
// seconds that have signal.
struct PeriodFigures {
  Rate all;
  Rate in_crowds;
  std::map<std::string, Rate> by_venue;
  Waits after_tunnel;  // those that begin in the period
};

struct FaultFigures {
  PeriodFigures outside;
  PeriodFigures during;
  // Of the machines that neither failed nor were ever down.
  int sound_machines = 0;
  Rate missed;
  Histogram latency_ms;
};

// Throws InputError if the run has no such machine, or an emptied one has records from the run's start.
void require_known(const FailedMachines& failed, std::span<const Summary> machines);

FaultFigures fault_figures(std::span<const Summary> machines, std::span<const EventInfo> faults,
                           const FailedMachines& failed);

// The epoch at which an emptied machine came back, or 0 for any other. Its earlier logs went with its disk.
Epoch logs_lost_before(const Summary& machine, const FailedMachines& failed);

}  // namespace canopy::check
