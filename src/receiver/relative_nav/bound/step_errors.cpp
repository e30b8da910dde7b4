#include "relative_nav/bound/step_errors.h"

#include "relative_nav/math/planar.h"

namespace canopy::relative_nav {
namespace {

// The errors of shorter steps are within the margin on the ranges' own variance.
constexpr double kLeastStepM = 3;

}  // namespace

double step_variance_m2(const RangeGraph& graph, const Layout& layout, const Adjustment& adjustment,
                        std::span<const Vec2> gains) {
  // For each device, the lever's move by one deviation of its heading, and by one of its scale.
  BySlot<Mat2> moves_m;
  moves_m.fill(Mat2::Zero());
  for (std::size_t i = 0; i < graph.ranges().size(); ++i) {
    const Range& range = graph.ranges()[i];
    const Vec2 to_step_m = range.step_m + range.from_step_m;
    if (!adjustment.uses(i) ||
        to_step_m.squaredNorm() + range.from_step_m.squaredNorm() < square(kLeastStepM))
      continue;
    const Vec2& gain = gains[i];
    const Vec2 along = layout.offset_m(range).normalized();
    const auto by_errors_m = [&](const Vec2& step_m) {
      return Eigen::RowVector2d(kHeadingSigmaRad * along.dot(perpendicular(step_m)),
                                kScaleSigma * along.dot(step_m));
    };
    moves_m[range.to] += gain * by_errors_m(to_step_m);
    moves_m[range.from] -= gain * by_errors_m(range.from_step_m);
  }
  Mat2 covariance_m2 = Mat2::Zero();
  for (const Mat2& move_m : moves_m) covariance_m2 += move_m * move_m.transpose();
  return major_variance(covariance_m2);
}

}  // namespace canopy::relative_nav
