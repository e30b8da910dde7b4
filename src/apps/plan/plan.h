// Runs scenarios over skies, beside --solo, for every combination of the values that the user varies.
#pragma once

#include "plan/figures.h"
#include "plan/skies.h"
#include "run/options.h"

namespace canopy::plan {

inline constexpr std::size_t kMaxRuns = 100'000;

struct Request {
  std::vector<std::filesystem::path> scenarios;
  std::vector<std::string> sets;  // each "KEY=VALUE,VALUE,..."
  int skies = kUsualSkies;
  int first_sky = 1;
  bool keep_origin = false;
  bool solo = true;  // run each sky a second time, without links
  bool real_time = false;
  run::Options options;
  check::Span span;
  int jobs = 1;
  std::optional<double> anchors_for;  // the good-fix rate for which each venue's anchors are to be counted
};

// What one sky gave.
struct Sky {
  int number = 0;
  FiguresByVenue pooled;
  FiguresByVenue solo;
  std::vector<std::string> faults;  // broken promises, or why it did not finish
  FiguresByVenue pooled_groups{};   // a rider's figures, by the name of an event's group
  FiguresByVenue solo_groups{};
};

// One scenario with one combination of values.
struct Case {
  std::string scenario;
  std::string changes;  // as in "venue.devices=5 link.loss=0.1"
  std::vector<std::string> venues;
  std::vector<Sky> skies;
  world::Scenario setting;  // with those changes, and before a sky is chosen
  // The same with the anchors that are advised, if venues need different numbers. At most one.
  std::vector<Case> as_advised{};
  // Likewise, with those anchors in each venue's other layout, and beside a roof receiver's all-clear.
  std::vector<Case> in_other_layout{};
  std::vector<Case> with_roof{};

  // Over skies. An empty name is the whole scenario.
  Figures figures(const std::string& venue, FiguresByVenue Sky::*mode) const;
};

// `progress` is told how many skies are done, and of how many. Bad input is refused before anything runs.
std::vector<Case> run_plan(const Request& request,
                           const std::function<void(std::size_t, std::size_t)>& progress);

// Fills in their skies.
void run_cases(const Request& request, std::span<Case> cases,
               const std::function<void(std::size_t, std::size_t)>& progress);

// What the first scenario runs under one sky, with the first value of each key.
world::Scenario scenario_of(const Request& request, int sky);

bool passed(std::span<const Case> cases);

}  // namespace canopy::plan
