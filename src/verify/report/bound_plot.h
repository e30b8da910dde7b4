// Every fix, counted in cells of error against bound.
#pragma once

#include <nlohmann/json.hpp>

#include "report/outcome.h"

namespace canopy::report {

class BoundPlot {
 public:
  void add(std::span<const Outcome> outcomes);
  // page/bounds.js describes the form.
  nlohmann::json to_json() const;

 private:
  struct Cell {
    std::uint64_t fixes = 0;
    Grade worst = Grade::kGood;  // of those that break the bound on this axis
  };
  using Cells = std::map<std::pair<int, int>, Cell>;

  Cells horizontal_;
  Cells vertical_;
};

}  // namespace canopy::report
