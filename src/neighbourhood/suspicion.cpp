#include "neighbourhood/suspicion.h"

#include <Eigen/LU>

#include "neighbourhood/planar.h"

namespace canopy::neighbourhood {
namespace {

constexpr double kNeverS = -8;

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
  double outliers_m = 0;
  double nearest_m = 1e9;
  std::array<double, 3> newest_s{kNeverS, kNeverS, kNeverS};  // the newest first
};

// Each fault is tested alone, with the position free to take up what it can.
Suspicion judge(const Sums& sums, const Place& place) {
  const Mat2 inverse = sums.position.inverse();
  const Vec2 move_m = inverse * sums.position_right;
  const double bias_weight = sums.bias - sums.position_bias.dot(inverse * sums.position_bias);
  const double bias_right = sums.bias_right - sums.position_bias.dot(move_m) + bias_weight * place.bias_m;
  const Mat2 drift_weight = sums.drift - sums.position_drift * inverse * sums.position_drift;
  const Vec2 drift_right = sums.drift_right - sums.position_drift * move_m + drift_weight * place.drift_m_s;

  constexpr double kOutsideM = 6;
  Suspicion suspicion;
  // No bias is longer than a range that it is part of.
  const double most_m2 = square(std::max(sums.nearest_m, 1.0) / 6);
  const double linear_m2 = 1 / (std::max(bias_weight, 0.0) + 1 / most_m2);
  // A device outside the rest shows its bias only by the curve of its ranges, which the others can bend to
  // suit.
  suspicion.bias_variance_m2 = std::min(linear_m2 * square(1 + linear_m2 / square(kOutsideM)), most_m2);
  suspicion.bias_chi2 = square(std::max(bias_right, 0.0)) * linear_m2;
  suspicion.drift_chi2 =
      drift_right.dot((drift_weight + Mat2::Identity() / square(kSuspectDriftMS)).inverse() * drift_right);
  suspicion.middle_s = sums.position_drift.trace() / sums.position.trace();
  suspicion.seen_s = sums.newest_s.back();
  suspicion.outlier_share = sums.outliers / sums.count;
  suspicion.outlier_m = sums.outliers_m / std::max(sums.outliers, 1.0);
  return suspicion;
}

}  // namespace

BySlot<Suspicion> examine(const RangeGraph& graph, const Layout& layout) {
  BySlot<Sums> sums;
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range)) continue;
    const Misfit misfit = layout.misfit(range);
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
      double seen_s = outlier > 0 ? kNeverS : range.dt_s;
      for (double& newest_s : own.newest_s) {
        const double older_s = std::min(newest_s, seen_s);
        newest_s = std::max(newest_s, seen_s);
        seen_s = older_s;
      }
      own.outliers += outlier;
      own.outliers_m += outlier * std::abs(misfit.residual_m);
      own.nearest_m = std::min(own.nearest_m, range.range_m);
    };
    add(sums[range.to], weighted);
    add(sums[range.from], -weighted);
  }
  BySlot<Suspicion> result;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (sums[slot].count > 0) result[slot] = judge(sums[slot], layout.places[slot]);
  }
  return result;
}

double median_residual_m(int slot, const RangeGraph& graph, const Layout& layout) {
  std::vector<double> residuals_m{0};
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (layout.holds(range)) residuals_m.push_back(layout.misfit(range).residual_m);
  }
  const auto middle = residuals_m.begin() + std::ssize(residuals_m) / 2;
  std::nth_element(residuals_m.begin(), middle, residuals_m.end());
  return *middle;
}

void suspect_of_all(int slot, const RangeGraph& graph, Layout& layout) {
  Place& place = layout.places[slot];
  place.drifting = place.biased = true;
  place.bias_m = std::max(0.0, place.bias_m + median_residual_m(slot, graph, layout));
}

void explain_change(int slot, const RangeGraph& graph, Layout& layout) {
  constexpr double kLeastRanges = 5;
  constexpr double kMostOutlierShare = 0.25;
  // Movement changes ranges alike only if they all point one way.
  constexpr double kMostAlignment = 0.85;
  Place& place = layout.places[slot];
  const bool was_drifting = place.drifting;
  suspect_of_all(slot, graph, layout);
  double count = 0;
  double outliers = 0;
  Vec2 directions = Vec2::Zero();
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.holds(range)) continue;
    const Misfit misfit = layout.misfit(range);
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
  constexpr double kAtRestMS = 4;
  constexpr int kIterations = 4;
  constexpr double kSpinLeverageM2 = 400;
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

double recent_misfit_m(const RangeGraph& graph, const Layout& layout) {
  constexpr std::size_t kNewest = 10;
  // A range sees only the part of a move that lies along it, and the fit has followed some of the rest.
  constexpr double kFactor = 1.5;
  std::vector<const Range*> ranges;
  for (const int i : graph.at(kSelf)) {
    if (layout.holds(graph.ranges()[i])) ranges.push_back(&graph.ranges()[i]);
  }
  std::ranges::sort(ranges, std::greater(), &Range::dt_s);
  ranges.resize(std::min(ranges.size(), kNewest));
  // One pair may just be blocked, so the second largest counts.
  BySlot<double> outliers_m{};
  for (const Range* range : ranges) {
    const Misfit misfit = layout.misfit(*range);
    double& outlier_m = outliers_m[range->other(kSelf)];
    if (is_outlier(misfit)) outlier_m = std::max(outlier_m, std::abs(misfit.residual_m));
  }
  std::nth_element(outliers_m.begin(), outliers_m.begin() + 1, outliers_m.end(), std::greater());
  return kFactor * outliers_m[1];
}

double late_travel_m(const RangeGraph& graph, const Layout& layout, double until_s) {
  constexpr double kLeastGain = 1.2;
  double travel_m = 0;
  for (const double onset_s : {-0.6, -0.3, 0.0, 0.25}) {
    // Each gradient is by the step in velocity.
    std::vector<Misfit> misfits;
    Mat2 normal = Mat2::Identity() / square(kSuspectDriftMS);
    Vec2 right = Vec2::Zero();
    for (const int i : graph.at(kSelf)) {
      const Range& range = graph.ranges()[i];
      if (range.dt_s <= onset_s || !layout.holds(range)) continue;
      if (layout.places[range.other(kSelf)].biased) continue;
      Misfit& misfit = misfits.emplace_back(layout.misfit(range));
      misfit.gradient *= (range.to == kSelf ? 1 : -1) * (range.dt_s - onset_s);
      normal += misfit.gradient * misfit.gradient.transpose() / misfit.variance_m2;
      right += misfit.gradient * misfit.residual_m / misfit.variance_m2;
    }
    const Vec2 velocity_m_s = normal.inverse() * right;
    double gain = -velocity_m_s.squaredNorm() / square(kSuspectDriftMS) / 2;
    for (Misfit& misfit : misfits) {
      gain += misfit.loss();
      misfit.residual_m -= misfit.gradient.dot(velocity_m_s);
      gain -= misfit.loss();
    }
    if (gain > kLeastGain) travel_m = std::max(travel_m, velocity_m_s.norm() * (until_s - onset_s));
  }
  return travel_m;
}

bool is_adrift(const RangeGraph& graph, const Layout& layout) {
  const auto drifting = static_cast<std::size_t>(std::ranges::count_if(layout.places, &Place::drifting));
  return 3 * drifting > 2 * graph.connected().count();
}

}  // namespace canopy::neighbourhood
