#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <Eigen/Eigenvalues>
#include <random>

#include "gnss/atmosphere.h"
#include "integrity/beside_storm.h"
#include "integrity/bound.h"

namespace canopy::integrity {
namespace {

using Eigen::Index;
using Eigen::MatrixXd;
using Eigen::VectorXd;

constexpr double kNoiseM = 16;  // of one device's range

struct Scene {
  int satellites = 24;
  int systems = 3;
  int peers = 12;
  Vec3 storm = Vec3::Zero();
  double misplaced_m = 0;    // the deviation of each peer's error of place and clock
  double reflection_m = 0;   // of the two lowest satellites at the peers, and of the next two at the device
  double feigned_m_deg = 0;  // a slope that only the first peer has
  unsigned seed = 1;
};

// The device is the first of the pool, and truly at the reference. The devices' shares differ between
// satellites, so a misplaced peer bends the joint ranges.
Evidence evidence_of(const Scene& scene) {
  std::mt19937_64 random(scene.seed);
  const auto gaussian = [&] { return std::normal_distribution<>()(random); };
  const Index devices = 1 + scene.peers;
  MatrixXd misplaced_m = scene.misplaced_m * MatrixXd::NullaryExpr(4, devices, gaussian);
  misplaced_m.col(0).setZero();
  Evidence evidence;
  evidence.wrong_satellites = scene.systems > 1 ? 2 : 1;
  Source own{{}, {Margin{}}};
  // No layout is known.
  Source pool{{}, {{.allowance = {.plane_m = 300}}}};
  Influence& influence = evidence.influence;
  influence.devices.resize(static_cast<std::size_t>(devices));
  influence.devices.front().is_self = true;
  influence.deflection.setConstant(scene.satellites, 40);
  influence.power.resize(scene.satellites, devices);
  influence.pull_m.resize(scene.satellites, devices);
  for (int s = 0; s < scene.satellites; ++s) {
    const double elevation = (10 + 75.0 * s / scene.satellites) * kRadPerDeg;
    const Vec3 direction(std::sin(2.4 * s) * std::cos(elevation), std::cos(2.4 * s) * std::cos(elevation),
                         std::sin(elevation));
    Pseudorange range{.system = gnss::kSystems[static_cast<std::size_t>(s % scene.systems)],
                      .direction = direction,
                      .own_m2 = {square(kNoiseM), square(kNoiseM)},
                      .shared_m2 = shared_variance(scene.systems > 1 ? 10 : 4, 0, direction.z()),
                      .deflection = 40};
    const Vec3 by_plane = gnss::plane_gradient(direction);
    const double delay_m = by_plane.dot(scene.storm) + 3 * std::exponential_distribution<>()(random);
    VectorXd advances_m = misplaced_m.transpose() * gradient(range).head<4>() +
                          VectorXd::NullaryExpr(devices, [&] { return kNoiseM * gaussian() - delay_m; });
    if (s < 2) advances_m.tail(scene.peers).array() -= scene.reflection_m;
    if (s == 2 || s == 3) advances_m[0] -= scene.reflection_m;
    advances_m[1] -= by_plane[1] * scene.feigned_m_deg;
    VectorXd shares = VectorXd::NullaryExpr(devices, [&] { return std::exp(0.3 * gaussian()); });
    shares /= shares.sum();
    range.advance_m = advances_m[0];
    own.ranges.push_back(range);
    range.advance_m = shares.dot(advances_m);
    range.own_m2 = {square(kNoiseM) * shares.squaredNorm(), square(kNoiseM) * shares.squaredNorm()};
    pool.ranges.push_back(range);
    influence.power.row(s) = shares;
    influence.pull_m.row(s) = shares.array() * (advances_m.array() - range.advance_m);
  }
  influence.noise = influence.power.square().colwise() / influence.power.square().rowwise().sum();
  influence.variance = influence.noise;
  evidence.fix_m = separate(own.ranges, {Vec3::Zero(), 0, evidence.wrong_satellites, {}}).centre_m;
  evidence.own = own;
  evidence.pool = pool;
  return evidence;
}

SeparationInput question_of(const Evidence& evidence) {
  return {evidence.fix_m, 0, evidence.wrong_satellites, {}};
}

PooledStorm storm_of(const Evidence& evidence, double earlier_evidence = 0) {
  SeparationInput question = question_of(evidence);
  question.earlier.storm = earlier_evidence;
  VectorXd peers = VectorXd::Ones(evidence.influence.power.cols());
  peers[0] = 0;
  return pooled_storm(evidence.pool->ranges, evidence.influence, peers, question).value();
}

std::vector<std::vector<Index>> choices_of(Index count, int wrong) {
  std::vector<std::vector<Index>> choices;
  for (Index i = 0; i < count; ++i) {
    if (wrong == 1) choices.push_back({i});
    for (Index j = 0; wrong > 1 && j < i; ++j) choices.push_back({j, i});
  }
  return choices;
}

// The reference for the search. It writes out both estimators for each pair of subsets, without any downdate.
double level_by_refitting(const PooledStorm& storm, const Evidence& evidence) {
  std::vector<Pseudorange> own = evidence.own->ranges;
  add_bend(own, storm.bend_m_deg, venue_of(own, {}).expected_share);
  const Index count = std::ssize(own);
  MatrixXd rows(count, kStates);
  VectorXd advances_m(count);
  VectorXd weights(count);
  MatrixXd shared_m2 = time_errors_m(own, 0) * time_errors_m(own, 0).transpose();
  for (Index r = 0; const Pseudorange& range : own) {
    rows.row(r) = gradient(range);
    advances_m[r] = range.advance_m;
    weights[r] = 1 / range.fit_m2();
    shared_m2(r, r) += storm.ranges[static_cast<std::size_t>(r)].shared_m2.overbound;
    ++r;
  }
  StateMatrix prior = prior_information();
  prior(kTime, kTime) += 1 / time_variance_ms2(0);
  struct Fit {
    Mat2 covariance;
    MatrixXd gains;
    double chi2;
  };
  std::vector<Fit> fits;
  const std::vector<std::vector<Index>> choices = choices_of(count, evidence.wrong_satellites);
  for (const std::vector<Index>& out : choices) {
    VectorXd kept = weights;
    kept(out).setZero();
    const MatrixXd weighted = kept.asDiagonal() * rows;
    const MatrixXd covariance = (rows.transpose() * weighted + prior).inverse();
    const VectorXd right = weighted.transpose() * advances_m;
    fits.push_back({covariance.topLeftCorner<2, 2>(), covariance.topRows<2>() * weighted.transpose(),
                    kept.dot(advances_m.cwiseAbs2()) - right.dot(covariance * right)});
  }
  const int freedom = static_cast<int>(count) - kTime - evidence.wrong_satellites;
  const Misfit best{std::ranges::min(fits, {}, &Fit::chi2).chi2, static_cast<double>(freedom)};
  const VenueQuantiles quantiles(venue_of(evidence.own->ranges, best), {}, freedom, storm.risk);

  double level_m = 0;
  const MatrixXd& normal = storm.residuals.normal;
  for (const std::vector<Index>& out : choices) {
    const MatrixXd steps = storm.gains(Eigen::all, out) * normal(out, out).inverse();
    const Vec3 plane = storm.plane - steps * storm.residuals.right(out);
    const Mat3 plane_covariance = storm.covariance + steps * storm.gains(Eigen::all, out).transpose();
    const MatrixXd with_plane = shared_m2 * (storm.gains - steps * normal(out, Eigen::all)).transpose();
    const double share = storm.shares(out.front(), out.back());
    for (const Fit& fit : fits) {
      const MatrixXd shifts_m = fit.gains * plane_gradients(own);
      const Mat2 cross_m2 = -share * fit.gains * with_plane * shifts_m.transpose();
      const Mat2 apart_m2 = quantiles.share_at(fit.chi2) * fit.covariance +
                            share * shifts_m * plane_covariance * shifts_m.transpose();
      const Vec2 from_fix_m = fit.gains * advances_m - shifts_m * plane - evidence.fix_m.head<2>();
      for (const Mat2& m2 : {apart_m2, Mat2(apart_m2 + cross_m2 + cross_m2.transpose())}) {
        const Quantiles& known = quantiles.known();
        const double quantile = known.between(known.towards_plane(m2.trace() / major_variance(m2) - 1));
        level_m = std::max(level_m, from_fix_m.norm() + std::sqrt(quantile * major_variance(m2)));
      }
    }
  }
  return level_m;
}

TEST(PooledStorm, SearchFindsTheWidestOfAllPairsOfSubsetsOnEveryInstructionSet) {
  for (const Scene& scene : {Scene{.satellites = 18, .storm = {30, 3, -4}, .reflection_m = 30},
                             Scene{.satellites = 13, .seed = 2}, Scene{.satellites = 11, .systems = 1}}) {
    const Evidence evidence = evidence_of(scene);
    const PooledStorm storm = storm_of(evidence);
    const double expected_m = level_by_refitting(storm, evidence);
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_NEAR(level_beside_storm(storm, evidence.own->ranges, question_of(evidence), 1e4), expected_m,
                  1e-3 * expected_m)
          << scene.satellites << " satellites, " << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
    EXPECT_EQ(level_beside_storm(storm, evidence.own->ranges, question_of(evidence), 0.99 * expected_m),
              kUnbounded);
  }
}

// The storm is known to be there, so both fits allow for the same size of it.
TEST(PooledStorm, MisplacedPeersDoNotMoveThePlane) {
  const Vec3 storm(40, 5, -5);
  const PooledStorm placed = storm_of(evidence_of({.storm = storm}), 20);
  const Vec3 error = placed.plane + storm;
  EXPECT_LT(error.dot(placed.covariance.inverse() * error) / placed.shares(0, 1), 9);
  EXPECT_GT(placed.plane.tail<2>().norm(), 1);
  EXPECT_LT((storm_of(evidence_of({.storm = storm, .misplaced_m = 40}), 20).plane - placed.plane).norm(),
            0.05);
}

TEST(PooledStorm, NarrowsBothBoundsOfADeviceWithoutALayout) {
  const Bound result = bound(evidence_of({}));
  EXPECT_EQ(result.regions.levels_by(Basis::kOwnGrid).horizontal.set_by, Threat::kIonosphere);
  EXPECT_LT(result.regions.levels_in(Case::kAllSound).horizontal.metres,
            result.regions.levels_by(Basis::kOwnGrid).horizontal.metres - 3);
  EXPECT_EQ(result.regions.strict().horizontal.metres,
            result.regions.levels_in(Case::kAllSound).horizontal.metres);
}

TEST(PooledStorm, HoldsInTheSteepestStormBesideOtherReflectionsAtThePeers) {
  for (unsigned seed = 0; seed < 32; ++seed) {
    const Evidence evidence =
        evidence_of({.storm = {50, seed % 2 == 0 ? 5.0 : -5.0, seed % 4 < 2 ? 5.0 : -5.0},
                     .misplaced_m = 20,
                     .reflection_m = 3.0 * seed,
                     .seed = seed});
    const double error_m = evidence.fix_m.head<2>().norm();
    ASSERT_GT(error_m, 30);
    const double level_m =
        level_beside_storm(storm_of(evidence), evidence.own->ranges, question_of(evidence), 1e4);
    EXPECT_GT(level_m, error_m) << seed;
    EXPECT_LT(level_m, 500) << seed;
  }
}

// One peer of five feigns the slope that cancels the storm in their sum.
TEST(PooledStorm, StrictBoundDoesWithoutEachPeerThatMayBeWrong) {
  Evidence evidence = evidence_of({.peers = 5, .storm = {0, 2, 0}, .feigned_m_deg = -10});
  evidence.pool->margins.front().wrong.count = 1;
  const Bound hidden = bound(evidence);
  EXPECT_GT(hidden.regions.strict().horizontal.metres,
            hidden.regions.levels_in(Case::kAllSound).horizontal.metres + 10);

  evidence = evidence_of({.peers = 9});
  evidence.pool->margins.front().wrong.count = 1;
  const Bound calm = bound(evidence);
  EXPECT_LT(calm.regions.strict().horizontal.metres,
            calm.regions.levels_by(Basis::kOwnGrid).horizontal.metres);
  EXPECT_GT(calm.regions.strict().horizontal.metres,
            calm.regions.levels_in(Case::kAllSound).horizontal.metres);
  evidence.pool->margins.front().wrong.count = 2;
  EXPECT_EQ(bound(evidence).regions.strict().horizontal.metres,
            calm.regions.levels_by(Basis::kOwnGrid).horizontal.metres);
}

}  // namespace
}  // namespace canopy::integrity
