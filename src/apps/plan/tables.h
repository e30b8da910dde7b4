// A plan's results as tables, and as JSON.
#pragma once

#include "plan/plan.h"

namespace canopy::plan {

struct Table {
  std::string title;
  std::optional<std::size_t>
      venue;                    // its place in the file, since its name may be varied; none for the whole
  std::span<const Case> cases;  // of one scenario
  std::vector<std::vector<std::string>> rows;  // the headings first

  std::string venue_in(const Case& one) const { return venue ? one.venues.at(*venue) : ""; }
};

// Says how the figures were taken.
std::string label(const Request& request);
// For each scenario, a table for each venue, one for the whole, one of a rider's figures, and one of the lost
// seconds.
std::vector<Table> make_tables(const Request& request, std::span<const Case> cases);
// A line for each cause that limits a venue when it pools, the plan's assumptions, and the anchors needed.
std::vector<std::string> advice_lines(const Request& request, std::span<const Case> cases);
// Each broken promise, with the case and the sky.
std::vector<std::string> fault_lines(std::span<const Case> cases);
std::string verdict_line(std::span<const Case> cases);

// For a terminal.
std::string describe(const Request& request, std::span<const Case> cases);
std::string format_json(const Request& request, std::span<const Case> cases);

}  // namespace canopy::plan
