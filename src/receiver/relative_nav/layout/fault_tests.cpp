#include "relative_nav/layout/fault_tests.h"

#include <Eigen/LU>

#include "base/statistics.h"
#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/layout/rest_frame.h"
#include "relative_nav/math/planar.h"

namespace canopy::relative_nav {
namespace {

// A step in a bias explains a change if it fits all but this share of so many ranges, and they do not all
// point one way, where movement would change them alike.
constexpr double kLeastRanges = 5;
constexpr double kMostOutlierShare = 0.25;
constexpr double kMostAlignment = 0.85;
// Devices whose drifts differ by less move together. A layout with less leverage than this has no spin.
constexpr double kAtRestMS = 4;
constexpr double kSpinLeverageM2 = 400;
constexpr int kIterations = 4;
constexpr double kNoRangeM = 1e9;

// The normal equations of one device's position, drift and bias, by blocks.
struct Sums {
  Mat2 position = 1e-4 * Mat2::Identity();
  Mat2 position_drift = Mat2::Zero();
  Mat2 drift = Mat2::Zero();
  Vec2 position_bias = Vec2::Zero();
  double bias = 0;
  Vec2 position_right = Vec2::Zero();
  Vec2 drift_right = Vec2::Zero();
  double bias_right = 0;
  double count = 0;
  double outliers = 0;
  // The shortest range of the last second, and the shortest older one, which may be from before a bias.
  std::array<double, 2> shortest_m{kNoRangeM, kNoRangeM};
};

// Each fault is tested alone, with the position free to take up what it can.
FaultTest test_of(const Sums& sums, const Place& place) {
  const Mat2 inverse = sums.position.inverse();
  const Vec2 move_m = inverse * sums.position_right;
  const double bias_weight = sums.bias - sums.position_bias.dot(inverse * sums.position_bias);
  const double bias_right = sums.bias_right - sums.position_bias.dot(move_m) + bias_weight * place.bias_m;
  const Mat2 drift_weight = sums.drift - sums.position_drift * inverse * sums.position_drift;
  const Vec2 drift_right = sums.drift_right - sums.position_drift * move_m + drift_weight * place.drift_m_s;

  FaultTest test;
  test.covariance_m2 = inverse;
  // No bias is longer than a range that it is part of.
  test.shortest_m = std::max(sums.shortest_m[sums.shortest_m[0] < kNoRangeM ? 0 : 1], 1.0);
  test.bias_variance_m2 = 1 / (std::max(bias_weight, 0.0) + square(kSigmas / test.shortest_m));
  test.bias_chi2 = square(std::max(bias_right, 0.0)) * test.bias_variance_m2;
  test.drift_chi2 =
      drift_right.dot((drift_weight + Mat2::Identity() / square(kSuspectDriftMS)).inverse() * drift_right);
  test.middle_s = sums.position_drift.trace() / sums.position.trace();
  test.outlier_share = sums.outliers / sums.count;
  return test;
}

}  // namespace

BySlot<FaultTest> test_for_faults(const RangeGraph& graph, const Layout& layout) {
  BySlot<Sums> sums;
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range)) continue;
    const RangeResidual misfit = layout.misfit(range);
    const double weight = misfit.weight();
    const Vec2 weighted = weight * misfit.gradient;
    const Mat2 outer = weighted * misfit.gradient.transpose();
    const double outlier = is_outlier(misfit) ? 1 : 0;
    const auto add = [&](Sums& own, const Vec2& towards) {
      own.position += outer;
      own.position_drift += outer * range.dt_s;
      own.drift += outer * square(range.dt_s);
      own.position_bias += towards;
      own.bias += weight;
      own.position_right += towards * misfit.residual_m;
      own.drift_right += towards * (misfit.residual_m * range.dt_s);
      own.bias_right += weight * misfit.residual_m;
      own.count += 1;
      own.outliers += outlier;
      double& shortest_m = own.shortest_m[range.dt_s < kNewS ? 1 : 0];
      shortest_m = std::min(shortest_m, range.range_m);
    };
    add(sums[range.to], weighted);
    add(sums[range.from], -weighted);
  }
  BySlot<FaultTest> result;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (sums[slot].count > 0) result[slot] = test_of(sums[slot], layout.places[slot]);
  }
  return result;
}

double median_residual_m(int slot, const RangeGraph& graph, const Layout& layout) {
  std::vector<double> residuals_m;
  residuals_m.reserve(graph.at(slot).size() + 1);
  residuals_m.push_back(0);
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (layout.holds(range)) residuals_m.push_back(layout.misfit(range).residual_m);
  }
  return ranked(residuals_m, residuals_m.size() / 2);
}

void suspect_of_all(int slot, const RangeGraph& graph, Layout& layout) {
  Place& place = layout.places[slot];
  place.drifting = place.biased = true;
  place.bias_m = std::max(0.0, place.bias_m + median_residual_m(slot, graph, layout));
}

void explain_change(int slot, const RangeGraph& graph, Layout& layout) {
  Place& place = layout.places[slot];
  const bool was_drifting = place.drifting;
  suspect_of_all(slot, graph, layout);
  double count = 0;
  double outliers = 0;
  Vec2 directions = Vec2::Zero();
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.holds(range)) continue;
    const RangeResidual misfit = layout.misfit(range);
    ++count;
    outliers += is_outlier(misfit) ? 1 : 0;
    directions += slot == range.to ? misfit.gradient : Vec2(-misfit.gradient);
  }
  if (count >= kLeastRanges && outliers <= kMostOutlierShare * count &&
      directions.norm() < kMostAlignment * count) {
    place.drifting = was_drifting;
  }
}

void rest_the_majority(Layout& layout) {
  const auto weight_of = [](const Vec2& drift_m_s) {
    return 1 / (1 + square(drift_m_s.squaredNorm() / square(kAtRestMS)));
  };
  Vec2 shared_m_s = Vec2::Zero();
  double most = 0;
  for (const Place& candidate : layout.places) {
    double support = 0;
    for (const Place& place : layout.places) {
      if (candidate.placed && place.placed) support += weight_of(place.drift_m_s - candidate.drift_m_s);
    }
    if (support > most) shared_m_s = candidate.drift_m_s;
    most = std::max(most, support);
  }
  Mat2 spin = Mat2::Zero();
  for (int iteration = 0; iteration < kIterations; ++iteration) {
    MatchMoments sums;
    for (const Place& place : layout.places) {
      if (!place.placed) continue;
      sums.add({place.position_m, place.drift_m_s, 0},
               weight_of(place.drift_m_s - shared_m_s - spin * place.position_m));
    }
    const double rate = (sums.moments()(1, 0) - sums.moments()(0, 1)) / (sums.leverage() + kSpinLeverageM2);
    spin << 0, -rate, rate, 0;
    shared_m_s = sums.shift_m(spin);
  }
  for (Place& place : layout.places) {
    if (!place.placed) continue;
    place.drifting = true;
    place.drift_m_s -= shared_m_s + spin * place.position_m;
  }
}

bool most_drift(const RangeGraph& graph, const Layout& layout) {
  const auto drifting = static_cast<std::size_t>(std::ranges::count_if(layout.places, &Place::drifting));
  return 3 * drifting > 2 * graph.connected().count() && !has_own_rest(layout);
}

}  // namespace canopy::relative_nav
