#include "report/bound_plot.h"

namespace canopy::report {

using nlohmann::json;

void BoundPlot::add(std::span<const Outcome> outcomes) {
  for (const Outcome& fix : outcomes) {
    if (!fix.error) continue;
    const auto count = [&](Cells& cells, double bound_m, double error_m, bool breaks) {
      Cell& cell = cells[{check::plot_cell(bound_m), check::plot_cell(error_m)}];
      ++cell.fixes;
      if (breaks) cell.worst = std::max(cell.worst, fix.grade());
    };
    count(horizontal_, fix.bound_h_m(), fix.error->horizontal_m, fix.breaks_horizontal());
    count(vertical_, fix.bound_v_m(), fix.error->vertical_m, fix.breaks_vertical());
  }
}

json BoundPlot::to_json() const {
  const auto rows = [](const Cells& cells) {
    json list = json::array();
    for (const auto& [place, cell] : cells)
      list.push_back({place.first, place.second, cell.fixes, cell.worst});
    return list;
  };
  return {{"per_decade", check::kPlotCellsPerDecade},
          {"horizontal", rows(horizontal_)},
          {"vertical", rows(vertical_)}};
}

}  // namespace canopy::report
