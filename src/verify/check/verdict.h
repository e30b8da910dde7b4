// Merges the machines of one run, and gives the figures and the verdict.
#pragma once

#include "check/faults.h"

namespace canopy::check {

struct EventFigures {
  EventInfo event;
  Rate good_during;                           // in its venue
  Rate good_of_drawn;                         // of its own devices
  std::map<std::string, Rate> good_by_venue;  // in every venue, while it lasted
  double recovery_s = 0;  // infinite if it never came; not-a-number if the run cannot show it
};

struct Verdict {
  RunInfo run;  // with the CPU use of all machines
  Span span;
  Tally tally;  // as in Summary
  Tally guests;
  RiderBreakdown riders;
  RiderBreakdown guest_riders;
  std::map<std::string, Rate> good_by_venue;  // a venue with all its copies
  std::map<std::string, Rate> good_by_copy;
  std::vector<EventFigures> events;
  Timeline timeline;  // of all venues
  Rate good_during_events;
  Rate good_outside_events;
  std::optional<FaultFigures> under_faults;  // if any was named
  double cluster_start_s = 0;                // when half of the running devices first had a fix at once
  std::vector<std::string> missing_machines;
  std::vector<std::string> unfinished_machines;
  std::vector<std::string> rejoined_machines;
  std::vector<std::string> crashing_machines;

  // What the records cannot show to be sound, in a sentence each.
  std::vector<std::string> unchecked() const;
  bool passed() const { return tally.breaches() == 0 && missing_machines.empty(); }
};

// `faults` are events that were applied from outside the scenario. Throws InputError if the summaries are of
// different runs, or one machine is there twice.
Verdict conclude(std::span<const Summary> machines, std::span<const EventInfo> faults = {},
                 const FailedMachines& failed = {});
inline Verdict conclude(const Summary& only_machine) { return conclude({&only_machine, 1}); }

// The figures as `canopy check` prints them. A bare tally, as of many runs, has no label of its own.
std::string describe(const Verdict& verdict);
std::string describe(const Tally& tally);
// One line for each broken promise, with its first example.
std::vector<std::string> broken_lines(const Tally& tally);
// Names and reasons come from files, and must not steer the terminal.
std::string printable(std::string text);
nlohmann::json figures(const Verdict& verdict);
nlohmann::json figures(const Tally& tally);

}  // namespace canopy::check
