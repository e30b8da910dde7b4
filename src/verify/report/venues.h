// The timeline and the counts of reasons, for each venue and for the whole run.
#pragma once

#include <nlohmann/json.hpp>

#include "report/outcome.h"

namespace canopy::report {

// The guests of a venue are shown as a venue of their own.
inline std::string group_name(const std::string& venue, bool of_guests) {
  return of_guests ? "guests of " + venue : venue;
}

// Of some device-seconds.
class Group {
 public:
  explicit Group(const check::RunInfo& run);

  void add(const Outcome& outcome);
  void add(Epoch epoch, const check::Second& second);
  void add_load(Epoch epoch, double kbit_s) { step_of(epoch).link_kbit_s.add(kbit_s); }
  nlohmann::json to_json() const;

 private:
  // More than a second in a long run.
  struct Step {
    check::Histogram latency_ms;
    check::Histogram link_kbit_s;
    std::uint64_t wrong_fixes = 0;
  };
  // Of device-seconds.
  struct Count {
    std::uint64_t eligible = 0;
    std::uint64_t all = 0;
  };

  Step& step_of(Epoch epoch);

  const check::RunInfo& run_;
  std::size_t step_s_;
  std::vector<Step> steps_;
  std::vector<check::Rate> fixing_;  // for each second
  std::vector<check::Rate> good_;    // in a run without truth, available
  std::map<std::string, Count> reasons_;
  std::map<std::string, Count> hypotheses_;
  // Fixes that are not good, by the hypothesis that set too wide a bound. The empty name is too large an
  // error.
  std::map<std::string, Count> poor_;
};

// As in the checker, a second counts in the venue in which its device then was.
class Venues {
 public:
  explicit Venues(const check::RunInfo& run) : run_(run), all_(run) {}

  // The records hold a truth line.
  void add(const check::DeviceRecords& records, std::span<const Outcome> outcomes);
  void add(const check::Seconds& seconds);
  // The first has no name, and is the whole run.
  nlohmann::json to_json() const;

 private:
  std::vector<Group*> groups_of(const std::string& venue, bool is_guest);

  const check::RunInfo& run_;
  Group all_;
  std::map<std::pair<std::string, bool>, Group> groups_;  // by venue, and whether it is of guests
};

}  // namespace canopy::report
