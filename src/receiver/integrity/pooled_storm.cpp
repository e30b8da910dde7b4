#include "integrity/pooled_storm.h"

#include <numeric>

#include "base/work.h"
#include "gnss/atmosphere.h"

namespace canopy::integrity {
namespace {

using Eigen::Index;
using Eigen::MatrixXd;
using Eigen::VectorXd;

// The deviation of a peer's free place and clock. It keeps a peer with under four peaks solvable.
constexpr double kFreeM = 3000;
constexpr int kPlaneTerms = 3;

// The sum of the kept devices' residuals, each without its own place and clock. `seen` are their joint
// ranges, and `all` those of the whole pool, about which the influence is linearised.
Residuals residuals_of_devices(std::span<const Pseudorange> seen, std::span<const Pseudorange> all,
                               const Influence& influence, const VectorXd& kept) {
  const Index count = std::ssize(seen);
  Eigen::MatrixX4d places(count, 4);
  std::vector<Index> rows;
  Eigen::ArrayXd advances_m(count);
  Eigen::ArrayXd per_power(count);  // a device's weight for each share of a peak
  for (Index r = 0; const Pseudorange& range : seen) {
    const auto whole = std::ranges::find(all, range.direction, &Pseudorange::direction);
    rows.push_back(whole - all.begin());
    places.row(r) = gradient(range).head<4>();
    advances_m[r] = whole->advance_m;
    // The weights of a peak's devices add up to the peak's own.
    const double power = influence.power.row(rows.back()).max(0.0).matrix().dot(kept);
    per_power[r++] = 1 / (power * (range.own_m2.overbound - range.echo_margin_m2));
  }

  Residuals sum{MatrixXd::Zero(count, count), VectorXd::Zero(count)};
  MatrixXd taken(count, 4 * static_cast<Index>(kept.sum()));  // the root of what the free states take away
  VectorXd weights(count);
  VectorXd scores(count);
  for (Index device = 0, column = 0; device < kept.size(); ++device) {
    if (kept[device] == 0) continue;
    for (Index r = 0; const Index row : rows) {
      const double power = influence.power(row, device);
      weights[r] = power > 0 ? per_power[r] * power : 0;
      scores[r] = power > 0 ? weights[r] * advances_m[r] + per_power[r] * influence.pull_m(row, device) : 0;
      ++r;
    }
    auto root = taken.middleCols<4>(column);
    column += 4;
    root = weights.asDiagonal() * places;
    const Eigen::LLT<Eigen::Matrix4d> states(places.transpose().lazyProduct(root) +
                                             Eigen::Matrix4d::Identity() / square(kFreeM));
    sum.normal.diagonal() += weights;
    sum.right += scores - root.lazyProduct(Eigen::Vector4d(states.solve(places.transpose() * scores)));
    for (Index r = 0; r < count; ++r)
      root.row(r) = states.matrixL().solve(Eigen::Vector4d(root.row(r))).transpose();
  }
  sum.normal.noalias() -= taken * taken.transpose();
  sum.chi2 = sum.right.dot(sum.normal.ldlt().solve(sum.right));
  return sum;
}

// Fits the plane, and weighs the ranges against its deviations as if they had `share` of their variances.
void fit_plane(const Residuals& calm, const Vec3& sigmas, double share, PooledStorm& storm) {
  const Mat3 unit = (sigmas / std::sqrt(share)).asDiagonal();
  const MatrixXd errors_m = plane_gradients(storm.ranges) * unit;
  storm.residuals = calm;
  const Mat3 left = storm.residuals.allow_for(errors_m);
  storm.covariance = unit * left * unit;
  storm.gains = unit * left * (errors_m.transpose() * calm.normal);
  storm.plane = unit * left * (errors_m.transpose() * calm.right);
}

// The chi-square of each fit that lacks `wrong` ranges, laid out as PooledStorm::shares. The other elements
// are infinite.
MatrixXd chi2_without(const Residuals& all, int wrong) {
  const auto& [normal, right, chi2] = all;
  MatrixXd subsets = MatrixXd::Constant(right.size(), right.size(), kUnbounded);
  for (Index i = 0; i < right.size(); ++i) {
    const double single = chi2 - square(right[i]) / normal(i, i);
    if (wrong == 1) subsets(i, i) = single;
    for (Index j = 0; wrong > 1 && j < i; ++j) {
      const double link = normal(j, i) / normal(i, i);
      subsets(j, i) = single - square(right[j] - link * right[i]) / (normal(j, j) - link * normal(j, i));
    }
  }
  return subsets.cwiseMax(0);
}

}  // namespace

MatrixXd Residuals::allow_for(const MatrixXd& errors_m) {
  const MatrixXd weighted = normal * errors_m;
  const MatrixXd identity = MatrixXd::Identity(errors_m.cols(), errors_m.cols());
  MatrixXd covariance = (errors_m.transpose() * weighted + identity).llt().solve(identity);
  const VectorXd evidence = errors_m.transpose() * right;
  const VectorXd estimate = covariance * evidence;
  chi2 -= evidence.dot(estimate);
  right.noalias() -= weighted * estimate;
  normal.noalias() -= weighted * covariance * weighted.transpose();
  return covariance;
}

MatrixXd time_errors_m(std::span<const Pseudorange> ranges, double time_limit_s) {
  constexpr int kErrors = gnss::kSystems.size();
  MatrixXd errors_m(std::ssize(ranges), kErrors);
  for (Index r = 0; const Pseudorange& range : ranges)
    errors_m.row(r++) = gradient(range).segment<kErrors>(kTime);
  errors_m.col(0) *= std::sqrt(time_variance_ms2(time_limit_s));
  errors_m.rightCols<kErrors - 1>() *= std::sqrt(kSystemOffsetM2.overbound);
  return errors_m;
}

Eigen::MatrixX3d plane_gradients(std::span<const Pseudorange> ranges) {
  Eigen::MatrixX3d gradients(std::ssize(ranges), 3);
  for (Index r = 0; const Pseudorange& range : ranges)
    gradients.row(r++) = gnss::plane_gradient(range.direction);
  return gradients;
}

std::optional<PooledStorm> pooled_storm(std::span<const Pseudorange> ranges, const Influence& influence,
                                        const VectorXd& kept, const SeparationInput& question) {
  const int wrong = question.wrong_satellites;
  // Each further view would multiply the subsets, and adds little: its devices have other clocks and places.
  Views views = views_by(ranges, influence, kept, wrong);
  PooledStorm storm;
  storm.wrong_satellites = wrong;
  storm.ranges = std::move(views.ranges);
  storm.ranges.resize(storm.ranges.size() -
                      std::reduce(views.further.begin(), views.further.end(), std::size_t{0}));
  const int freedom = static_cast<int>(storm.ranges.size()) - kTime - wrong - kPlaneTerms;
  if (freedom < 1) return std::nullopt;
  work::count_us(150 + 2 * kept.sum());

  const double slopes_evidence =
      std::max(question.earlier.storm, storm_evidence(storm.ranges, question.time_limit_s));
  // A fit that allows for the widest storm allows for each smaller one too.
  const StormSize size = widest_storm(slopes_evidence, wrong);
  const Vec3 sigmas = gnss::storm_sigmas().cwiseProduct(Vec3(size.level, size.slopes, size.slopes));
  for (Pseudorange& range : storm.ranges) range.clocks = {};
  Venue venue = venue_of(storm.ranges, {});
  storm.bend_m_deg = size.bend_m_deg;
  add_bend(storm.ranges, size.bend_m_deg, venue.expected_share);

  Residuals calm = residuals_of_devices(storm.ranges, ranges, influence, kept);
  calm.allow_for(time_errors_m(storm.ranges, question.time_limit_s));
  VectorXd shared_m(std::ssize(storm.ranges));
  for (Index r = 0; const Pseudorange& range : storm.ranges)
    shared_m[r++] = std::sqrt(range.shared_m2.overbound + range.ambiguity_m2);
  calm.allow_for(shared_m.asDiagonal());

  fit_plane(calm, sigmas, venue.expected_share, storm);
  const double evidence =
      rare_evidence({storm.residuals.chi2, static_cast<double>(freedom + wrong)},
                    {calm.chi2, static_cast<double>(freedom + wrong + kPlaneTerms)}, venue);
  storm.risk =
      row_of(Threat::kIonosphere).risk / chance_of(Threat::kIonosphere, std::max(evidence, slopes_evidence));
  const double best_chi2 = chi2_without(storm.residuals, wrong).minCoeff();
  venue.least_share = std::max(venue.least_share, best_chi2 / freedom / 2);
  const VenueQuantiles quantiles(venue, question.earlier, freedom, storm.risk);

  // A share scales the whole covariance, in which the storm's own variance is known. So the fit takes about
  // the share that its regions will rest on, and none rests on less.
  const double least_share = quantiles.share_at(best_chi2);
  fit_plane(calm, sigmas, least_share, storm);
  storm.shares = chi2_without(storm.residuals, wrong).unaryExpr([&](double chi2) {
    return chi2 < kUnbounded ? std::max(quantiles.share_at(chi2), least_share) : 0;
  });
  if (!storm.shares.allFinite() || !storm.residuals.normal.allFinite() || !storm.plane.allFinite())
    return std::nullopt;
  return storm;
}

}  // namespace canopy::integrity
