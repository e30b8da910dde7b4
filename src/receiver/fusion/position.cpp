#include "fusion/position.h"

#include <Eigen/LU>
#include <utility>

#include "base/statistics.h"
#include "fusion/accuracy.h"
#include "fusion/true_lock.h"
#include "integrity/separation.h"

namespace canopy::device {
namespace {

using integrity::best_fit;
using integrity::BestFit;
using integrity::kClock;
using integrity::kClockPatterns;
using integrity::kExclusionSigmas;
using integrity::kTime;
using integrity::kUp;
using integrity::Pseudorange;

// With fewer ranges, even a typical venue's residuals cannot exclude the envelope's worst echoes.
constexpr std::size_t kLeastToShowEchoes = 14;
// The median of a squared Gaussian.
constexpr double kMedianSquare = 0.455;
// A motion counts if it stands so many deviations out of the noise.
constexpr double kLeastMotionSigmas = 4;
// A walker's echoes move a carrier by up to 7 Hz.
constexpr double kStrayHz = 10;
constexpr double kStraySigmas = 2;

RangeRows make_rows(const Sky& sky, std::span<const JointImage> images) {
  const integrity::VenueLimits& limits = venue_limits(sky);
  RangeRows rows;
  rows.ranges.reserve(sky.size());
  rows.satellites.reserve(sky.size());
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (!images[s].readable) continue;
    rows.ranges.push_back(range_of(sky[s], images[s], limits));
    rows.satellites.push_back(s);
  }
  return rows;
}

// The squared deviations by which each range lies from what the others predict.
std::vector<double> misfits(std::span<const Pseudorange> ranges, const BestFit& fit) {
  std::vector<double> squares;
  squares.reserve(ranges.size());
  for (const Pseudorange& range : ranges) {
    squares.push_back(square(fit.residual_m(range)) /
                      std::max(range.expected_m2() - fit.fitted_m2(range), 1e-6));
  }
  return squares;
}

// How many times the expected variance the ranges show, as far as the envelope allows it.
double harshness(std::span<const Pseudorange> ranges, std::vector<double> squares) {
  double most = 0;
  for (const Pseudorange& range : ranges) most += range.overbound_m2() / range.expected_m2();
  return std::clamp(median(squares) / kMedianSquare, 1.0,
                    std::max(most / static_cast<double>(ranges.size()), 1.0));
}

// Leaves out the worst range until the rest agree. False if that takes too many.
bool exclude_outliers(RangeRows& rows, const Priors& priors, std::size_t most) {
  for (std::size_t excluded = 0; rows.ranges.size() >= priors.least_satellites; ++excluded) {
    const std::vector<double> squares = misfits(rows.ranges, best_fit(rows.ranges, priors.time_limit_s));
    const auto worst = static_cast<std::size_t>(std::ranges::max_element(squares) - squares.begin());
    const Pseudorange& range = rows.ranges[worst];
    // Between the expected variance and the envelope's, unless the others show the venue to be harsher.
    const double scale =
        std::max(harshness(rows.ranges, squares), std::min(range.overbound_m2() / range.expected_m2(), 2.0));
    if (squares[worst] <= square(kExclusionSigmas) * scale) return true;
    if (excluded == most || rows.ranges.size() <= kLeastSatellites) break;
    rows.erase(worst);
  }
  return false;
}

// A peak that is noise, or a side peak, is one more wrong range that a fix can do without.
std::optional<RangeRows> consistent_rows(const Sky& sky, const RangeRows& all, const Priors& priors) {
  const std::size_t most =
      std::max<std::size_t>(venue_limits(sky).wrong_satellites + 1, all.ranges.size() / 5);
  if (RangeRows rows = all; exclude_outliers(rows, priors, most)) return rows;
  std::optional<RangeRows> best;
  for (const gnss::System wrong : gnss::kSystems) {
    RangeRows rows = all;
    for (std::size_t i = rows.ranges.size(); i-- > 0;)
      if (rows.ranges[i].system == wrong) rows.erase(i);
    // Of two systems that disagree, neither can be called the right one.
    const bool has_two_systems =
        !rows.ranges.empty() && rows.ranges.front().system != rows.ranges.back().system;
    if (!has_two_systems || rows.ranges.size() == all.ranges.size() ||
        !exclude_outliers(rows, priors, most / 2))
      continue;
    if (best) return std::nullopt;
    best = std::move(rows);
  }
  return best;
}

void allow_for_side_peaks(RangeRows& rows, std::span<const JointImage> images, double doubt) {
  for (std::size_t i = 0; i < rows.ranges.size(); ++i) {
    if (gnss::signal_of(rows.ranges[i].system).has_pilot() && !images[rows.satellites[i]].is_main_peak)
      rows.ranges[i].ambiguity_m2 += doubt * integrity::kSidePeakM2;
  }
}

// The variance of the part of the height's error that no mean over epochs removes: all but the noise's.
double lasting_up_m2(std::span<const Pseudorange> ranges, const BestFit& fit,
                     const integrity::VarianceFactors& factors) {
  double sum_m2 = fit.ionosphere(kUp, kUp);
  for (const Pseudorange& range : ranges) {
    const double variance_m2 = factors.variance_m2(range);
    const double gain = fit.covariance.row(kUp).dot(integrity::gradient(range)) / variance_m2;
    sum_m2 += square(gain) * std::max(variance_m2 - range.noise_m2, range.shared_m2.expected);
  }
  return sum_m2;
}

// Adds what the fit's covariance lacks in height. A barometer whose bias was learnt from the signal holds the
// signal's lasting error, so the two do not average as independent heights would. It may also be wrong.
void allow_for_barometer(Solution& solution, const BestFit& fused, const Priors& priors) {
  const double barometer_m2 = square(priors.up_sigma_m);
  const double weight = fused.covariance(kUp, kUp) / barometer_m2;
  const double shared_m2 =
      priors.up_is_learnt ? std::min(square(solution.lasting_up_sigma_m), barometer_m2) : 0;
  const double doubt_m2 = square(weight) * priors.up_doubt_m2;
  solution.expected_m2(kUp, kUp) += 2 * weight * (1 - weight) * shared_m2 + doubt_m2;
  solution.unseen_m2(kUp, kUp) += doubt_m2;
}

// The states are the velocity east, north and up, the shift that all satellites share, and the clocks'
// patterns.
constexpr int kShifts = 1 + kClockPatterns;
using Motion = Eigen::Matrix<double, 3 + kShifts, 1>;

// Rooms that cannot compare their clocks cannot compare their rates either.
Motion doppler_gradient(const Satellite& satellite, const JointImage& image) {
  // About the ratio of a slice's errors in the two, and of its reaches.
  constexpr double kHzPerM = 0.25;
  return (Motion() << satellite.direction / gnss::kWavelengthM, 1, kHzPerM * image.clocks.patterns_m)
      .finished();
}

struct MotionFit {
  Motion state = Motion::Zero();
  Eigen::Matrix<double, 3 + kShifts, 3 + kShifts> normal;
  Motion right;
};

// `climb_m_s` is the deviation of the climb before any Doppler shift.
MotionFit fit_motion(const Sky& sky, std::span<const JointImage> images, std::span<const std::size_t> used,
                     double climb_m_s) {
  constexpr double kRideWeight = 1 / square(integrity::kEnvelope.ride_m_s);
  MotionFit fit;
  // A satellite far off in Doppler is seen through a sidelobe and reads wrong, so large residuals lose
  // weight.
  for (int pass = 0; pass < 4; ++pass) {
    fit.normal.setIdentity();
    fit.normal.diagonal().head<4>() << kRideWeight, kRideWeight, 1 / square(climb_m_s), 0;
    fit.right.setZero();
    for (const std::size_t s : used) {
      const Motion gradient = doppler_gradient(sky[s], images[s]);
      const double residual = pass == 0 ? 0 : images[s].doppler_hz - gradient.dot(fit.state);
      const double weight = 1 / (images[s].doppler_hz2 + square(residual) / 6);
      fit.normal.noalias() += weight * gradient * gradient.transpose();
      fit.right += weight * images[s].doppler_hz * gradient;
    }
    fit.state = fit.normal.llt().solve(fit.right);
  }
  return fit;
}

// A block shows a carrier that has wrapped with at most this share of its power.
constexpr double kSidelobeShare = 0.05;

// A satellite's own level sinks to its sidelobe's in time, so the strongest one stands in for it.
std::vector<std::size_t> main_lobes(std::span<const JointImage> images, std::vector<std::size_t> used) {
  double strongest = 0;
  for (const JointImage& image : images) strongest = std::max(strongest, image.power);
  std::erase_if(used, [&](std::size_t s) {
    return images[s].power < kSidelobeShare * std::max(strongest, images[s].expected_power);
  });
  return used;
}

// Doppler gives the oscillator's rate, and any motion that all devices share without their sensors noticing.
void solve_motion(const Sky& sky, std::span<const JointImage> images, Solution& solution) {
  constexpr double kLevelMS = 1e-6;
  MotionFit fit = fit_motion(sky, images, solution.used, integrity::kEnvelope.ride_m_s);
  solution.climb_m_s = fit.state[kUp];
  const auto is_sure = [&](std::size_t s) { return images[s].is_sure; };
  if (std::cmp_greater_equal(std::ranges::count_if(solution.used, is_sure), kLeastSatellites))
    solution.climb_sigma_m_s = std::sqrt(fit.normal.inverse()(kUp, kUp));
  if (!solution.contradicts_climb(0)) fit = fit_motion(sky, images, solution.used, kLevelMS);

  const Mat2 covariance = fit.normal.inverse().topLeftCorner<2, 2>();
  const Vec2 velocity = fit.state.head<2>();
  solution.velocity_m2_s2 = covariance;
  const std::vector<std::size_t> sure = main_lobes(images, solution.used);
  solution.main_lobes_m2_s2 = integrity::major_variance(
      sure.size() == solution.used.size()
          ? covariance
          : Mat2(fit_motion(sky, images, sure, kLevelMS).normal.inverse().topLeftCorner<2, 2>()));
  if (velocity.dot(covariance.inverse() * velocity) > square(kLeastMotionSigmas)) {
    solution.velocity_m_s = velocity;
  } else {
    solution.ignored_m_s = velocity.norm();
  }
  // The shared shifts that go with a given velocity.
  const auto state_at = [&](double up_m_s) {
    Motion state = Motion::Zero();
    state.head<3>() << solution.velocity_m_s, up_m_s;
    const Motion left = fit.right - fit.normal * state;
    state.tail<kShifts>() =
        fit.normal.bottomRightCorner<kShifts, kShifts>().llt().solve(left.tail<kShifts>());
    return state;
  };
  solution.clock_rate = -state_at(0)[kClock] / gnss::kCarrierHz;
  const Motion state = state_at(solution.climb_m_s);
  solution.climb_rate = solution.clock_rate + state[kClock] / gnss::kCarrierHz;
  for (const std::size_t s : solution.used) {
    const double residual_hz = images[s].doppler_hz - doppler_gradient(sky[s], images[s]).dot(state);
    const double misfit = square(residual_hz) / images[s].doppler_hz2;
    solution.residuals_hz.push_back(residual_hz);
    solution.doppler_misfit += misfit / static_cast<double>(solution.used.size());
    if (std::abs(residual_hz) > kStrayHz && misfit > square(kStraySigmas)) ++solution.stray_carriers;
  }
}

// The fit's variance holds only as far as the residuals bear it out.
bool measures(const Solution& solution, double variance_m2_s2, double sigma_m_s) {
  return solution.used.size() >= kLeastSatellites && !solution.is_off_carriers() &&
         variance_m2_s2 * std::max(solution.doppler_misfit, 1.0) <= square(sigma_m_s);
}

}  // namespace

bool Solution::measures_velocity(double sigma_m_s) const {
  return measures(*this, integrity::major_variance(velocity_m2_s2), sigma_m_s);
}

bool Solution::measures_climb(double sigma_m_s) const {
  return measures(*this, square(climb_sigma_m_s), sigma_m_s);
}

bool Solution::contradicts_climb(double up_m_s) const {
  // A faint carrier reads any frequency, so a fit that is vaguer than this has errors of many deviations.
  constexpr double kMostSigmaMS = 1.5;
  return climb_sigma_m_s < kMostSigmaMS &&
         std::abs(climb_m_s - up_m_s) > kLeastMotionSigmas * climb_sigma_m_s;
}

Pseudorange range_of(const Satellite& satellite, const JointImage& image,
                     const integrity::VenueLimits& limits) {
  return {
      satellite.id.system,
      satellite.direction,
      satellite.rate_m_s,
      satellite.ionosphere_errors_m,
      image.advance_m,
      image.advance_m2,
      integrity::shared_variance(limits.shared_excess_m, satellite.excess_sigma_m, satellite.direction.z()),
      image.noise_m2,
      image.split_m2,
      image.far_out_m2,
      image.echo_margin_m2,
      image.deflection,
      image.clocks};
}

std::optional<Solution> solve_position(const Sky& sky, std::span<const JointImage> images,
                                       const Priors& priors) {
  constexpr double kFreeTimeS = 10;
  const RangeRows all = make_rows(sky, images);
  std::optional<RangeRows> rows = consistent_rows(sky, all, priors);
  if (!rows) return std::nullopt;
  // The residuals under the expected variances show how harsh the venue is, and so give better weights.
  const BestFit first = best_fit(rows->ranges, priors.time_limit_s);
  const double doubt = side_peak_doubt(sky, images, *rows, first);
  allow_for_side_peaks(*rows, images, doubt);
  // Where few ranges count, the bound rests on the envelope's echoes, and its fit must weigh them as that
  // does.
  if (doubt > 0 || rows->ranges.size() < kLeastToShowEchoes) {
    for (Pseudorange& range : rows->ranges) range.echo_margin_m2 = 0;
  }
  Solution solution;
  // A few small residuals must not make the solution seem better known than in a typical venue.
  const integrity::VarianceFactors shown = scatter_of(rows->ranges, first).factors();
  const double mildness = std::min(std::max(shown.wide, shown.pilots), 1.0);
  solution.factors = {shown.wide / mildness, shown.pilots / mildness};
  BestFit fit = best_fit(rows->ranges, priors.time_limit_s, solution.factors);
  solution.scatter = scatter_of(rows->ranges, fit, solution.factors);

  solution.signal_up_m = fit.state[kUp];
  solution.signal_up_sigma_m = std::sqrt(fit.covariance(kUp, kUp) + fit.ionosphere(kUp, kUp));
  solution.lasting_up_sigma_m = std::sqrt(lasting_up_m2(rows->ranges, fit, solution.factors));
  std::optional<integrity::Barometer> barometer;
  if (priors.up_m && std::abs(*priors.up_m - solution.signal_up_m) <
                         kExclusionSigmas * std::hypot(priors.up_sigma_m, solution.signal_up_sigma_m)) {
    barometer = {*priors.up_m, priors.up_sigma_m};
    fit = best_fit(rows->ranges, priors.time_limit_s, solution.factors, barometer);
  }
  if (!fit.state.allFinite()) return std::nullopt;

  solution.position_m = fit.state.head<3>();
  solution.clock_m = fit.state[kClock];
  solution.time_s = fit.state[kTime] * 1e-3;
  const BestFit free = best_fit(rows->ranges, kFreeTimeS, solution.factors, barometer);
  solution.free_time_s = free.state[kTime] * 1e-3;
  solution.free_time_sigma_s = std::sqrt(2 * free.covariance(kTime, kTime)) * 1e-3;
  solution.unseen_m2 = fit.ionosphere.topLeftCorner<3, 3>();
  solution.expected_m2 = fit.covariance.topLeftCorner<3, 3>() + solution.unseen_m2;
  solution.reflection = hidden_reflection(rows->ranges, fit, solution.factors);
  if (barometer) allow_for_barometer(solution, fit, priors);
  for (const Pseudorange& range : rows->ranges) {
    solution.residuals_m.push_back(fit.residual_m(range));
    solution.clocks_m.push_back(
        integrity::gradient(range).tail<kClockPatterns>().dot(fit.state.tail<kClockPatterns>()));
  }
  std::vector<Pseudorange> to_explain = rows->ranges;
  for (std::size_t i = 0; i < all.satellites.size(); ++i) {
    if (std::ranges::binary_search(rows->satellites, all.satellites[i])) continue;
    solution.excluded.push_back(sky[all.satellites[i]].id);
    if (all.ranges[i].deflection >= integrity::kSureDeflection) to_explain.push_back(all.ranges[i]);
  }
  solution.storm = integrity::storm_by_misfit(std::move(to_explain), priors.time_limit_s);
  solution.used = std::move(rows->satellites);
  solution.ranges = std::move(rows->ranges);
  solution.time_limit_s = priors.time_limit_s;
  solution.wrong_satellites = venue_limits(sky).wrong_satellites;
  solve_motion(sky, images, solution);
  return solution;
}

}  // namespace canopy::device
