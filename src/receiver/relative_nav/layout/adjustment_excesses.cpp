// What an adjustment says of the faults that it has left free.
#include "relative_nav/layout/adjustment.h"

namespace canopy::relative_nav {

Adjustment::Excesses Adjustment::excesses(const RangeGraph& graph, const Layout& layout,
                                          std::span<const int> pairs_left_out,
                                          const Response& response) const {
  const Eigen::Index most = std::ranges::count_if(columns_.bias, [](int column) { return column >= 0; }) +
                            std::ssize(pairs_left_out);
  Eigen::MatrixXd gradients = Eigen::MatrixXd::Zero(columns_.excess + 1, most);
  Eigen::VectorXd before_m(most);
  Eigen::VectorXd noise_m2 = Eigen::VectorXd::Zero(most);
  Eigen::Index count = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    // A bias that changes is negative at the instant if it began just after.
    if (columns_.bias[slot] < 0) continue;
    gradients(columns_.bias[slot], count) = 1;
    before_m[count++] = layout.places[slot].bias_m;
  }
  for (const int pair : pairs_left_out) {
    const Range& range = *std::ranges::find(graph.ranges(), pair, &Range::pair);
    const Place& from = layout.places[range.from];
    const Place& to = layout.places[range.to];
    if (from.drifting || to.drifting) continue;
    const RangeResidual misfit = layout.misfit(range);
    gradients.block<2, 1>(columns_.position[range.from], count) = misfit.gradient;
    gradients.block<2, 1>(columns_.position[range.to], count) = -misfit.gradient;
    noise_m2[count] = range.noise_m2;
    before_m[count++] = misfit.residual_m + layout.excess_m + from.bias_m + to.bias_m;
  }
  Eigen::MatrixXd columns(gradients.rows(), count);
  for (Eigen::Index i = 0; i < count; ++i) columns.col(i) = normals_.solve(gradients.col(i));
  Excesses result{before_m.head(count) + columns.transpose() * normals_.right(),
                  gradients.leftCols(count).transpose() * columns,
                  gradients.leftCols(count).transpose() * response.columns};
  result.covariance_m2.diagonal() += noise_m2.head(count);
  return result;
}

}  // namespace canopy::relative_nav
