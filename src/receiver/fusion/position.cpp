#include "fusion/position.h"

#include <Eigen/LU>

#include "base/statistics.h"

namespace canopy::device {
namespace {

using integrity::kTime;
using integrity::kUp;
using integrity::Pseudorange;
using integrity::State;
using integrity::StateMatrix;

constexpr double kConfidenceRadiusM = 15;
// A range or a barometer that lies this many deviations from what the others say is left out.
constexpr double kExclusionSigmas = 4;
// The median of a squared Gaussian.
constexpr double kMedianSquare = 0.455;

// The ranges that are in the fit, and where each is in the sky.
struct Rows {
  std::vector<Pseudorange> ranges;
  std::vector<std::size_t> satellites;

  void erase(std::size_t i) {
    ranges.erase(ranges.begin() + static_cast<std::ptrdiff_t>(i));
    satellites.erase(satellites.begin() + static_cast<std::ptrdiff_t>(i));
  }
};

Rows make_rows(const Sky& sky, std::span<const JointImage> images) {
  const double excess_limit_m = venue_limits(sky).shared_excess_m;
  Rows rows;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (!images[s].readable) continue;
    const Satellite& satellite = sky[s];
    rows.ranges.push_back(
        {satellite.id.system, satellite.direction, satellite.rate_m_s, satellite.ionosphere_m,
         images[s].advance_m, images[s].advance_m2,
         integrity::shared_variance(excess_limit_m, satellite.excess_sigma_m, satellite.direction.z())});
    rows.satellites.push_back(s);
  }
  return rows;
}

// The weighted fit that is expected to be the most accurate.
struct Fit {
  State state;
  StateMatrix covariance;
  State ionosphere;
};

Fit fit_ranges(std::span<const Pseudorange> ranges, double time_limit_s, const Priors* barometer) {
  StateMatrix normal = integrity::prior_information(integrity::kSystemOffsetM2.expected);
  normal(kTime, kTime) += 1 / integrity::time_variance_ms2(time_limit_s);
  State right = State::Zero();
  State ionosphere = State::Zero();
  if (barometer != nullptr && barometer->up_m) {
    normal(kUp, kUp) += 1 / square(barometer->up_sigma_m);
    right[kUp] = *barometer->up_m / square(barometer->up_sigma_m);
  }
  for (const Pseudorange& range : ranges) {
    const State row = integrity::gradient(range);
    const State weighted = row / range.expected_m2();
    normal.noalias() += weighted * row.transpose();
    right += weighted * range.advance_m;
    ionosphere += weighted * integrity::kIonosphereShare * range.ionosphere_m;
  }
  const StateMatrix covariance = integrity::inverse(normal);
  return {covariance * right, covariance, covariance * ionosphere};
}

// The squared deviations by which each range lies from what the others predict.
std::vector<double> misfits(std::span<const Pseudorange> ranges, const Fit& fit) {
  std::vector<double> squares;
  squares.reserve(ranges.size());
  for (const Pseudorange& range : ranges) {
    const State row = integrity::gradient(range);
    const double variance = range.expected_m2() - row.dot(fit.covariance * row);
    squares.push_back(square(range.advance_m - row.dot(fit.state)) / std::max(variance, 1e-6));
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
bool exclude_outliers(Rows& rows, const Priors& priors, std::size_t most) {
  for (std::size_t excluded = 0; rows.ranges.size() >= priors.least_satellites; ++excluded) {
    const std::vector<double> squares =
        misfits(rows.ranges, fit_ranges(rows.ranges, priors.time_limit_s, nullptr));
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
std::optional<Rows> consistent_rows(const Sky& sky, const Rows& all, const Priors& priors) {
  const std::size_t most =
      std::max<std::size_t>(venue_limits(sky).wrong_satellites + 1, all.ranges.size() / 5);
  if (Rows rows = all; exclude_outliers(rows, priors, most)) return rows;
  std::optional<Rows> best;
  for (const gnss::System wrong : gnss::kSystems) {
    Rows rows = all;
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

// A pilot's side peak passes for its main one, so from a reference that is far enough off, many can agree on
// a wrong place. The others then have their peaks out of the fit or at the ends of their images. If more do
// than the envelope lets be wrong, any pilot may be on a side peak. A system that is left out whole does not
// count.
bool may_be_on_side_peaks(const Sky& sky, std::span<const JointImage> images, const Rows& rows) {
  gnss::SystemSet systems{gnss::System::kGps};
  for (const Pseudorange& range : rows.ranges) systems.insert(range.system);
  int elsewhere = 0;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (systems.contains(sky[s].id.system) && images[s].deflection >= kSureDeflection &&
        !std::ranges::binary_search(rows.satellites, s))
      ++elsewhere;
  }
  return elsewhere > venue_limits(sky).wrong_satellites;
}

// From such a reference the peaks lie anywhere across their images. This is the log of how much likelier the
// residuals of the pilots, or of GPS, are under a true lock, with whatever scatter suits them best.
double lock_evidence(std::span<const JointImage> images, const Rows& rows, const Fit& fit, bool of_pilots) {
  double freedom = 0;
  double squares_m2 = 0;
  double width_m = 0;
  for (std::size_t i = 0; i < rows.ranges.size(); ++i) {
    const Shape& shape = *images[rows.satellites[i]].shape;
    if (shape.has_side_peaks() != of_pilots) continue;
    const Pseudorange& range = rows.ranges[i];
    const State row = integrity::gradient(range);
    freedom += 1 - row.dot(fit.covariance * row) / range.expected_m2();
    squares_m2 += square(range.advance_m - row.dot(fit.state));
    width_m = 2 * shape.readable_reach_m();
  }
  // GPS could agree with the wrong place but for the satellites that may be wrong.
  const double counted = freedom - (of_pilots ? 0 : integrity::kSeveralSystems.wrong_satellites);
  if (!(counted > 0)) return 0;
  return counted / 2 * std::log(square(width_m) * freedom / (2 * kPi * std::numbers::e * squares_m2));
}

bool shows_main_peaks(std::span<const JointImage> images, const Rows& rows, const Fit& fit) {
  const auto has_side_peaks = [&](std::size_t s) { return images[s].shape->has_side_peaks(); };
  return std::ranges::none_of(rows.satellites, has_side_peaks) ||
         lock_evidence(images, rows, fit, true) + lock_evidence(images, rows, fit, false) >
             std::log(integrity::kTrueLockOdds);
}

void allow_for_side_peaks(std::span<Pseudorange> ranges) {
  for (Pseudorange& range : ranges) {
    if (!gnss::signal_of(range.system).has_pilot()) continue;
    range.shared_m2.expected += integrity::kSidePeakM2;
    range.shared_m2.overbound += integrity::kSidePeakM2;
  }
}

// Doppler gives the oscillator's rate, and any motion that all devices share without their sensors noticing.
void solve_motion(const Sky& sky, std::span<const JointImage> images, Solution& solution) {
  constexpr double kLeastSigmas = 4;
  const auto gradient = [&](std::size_t s) {
    return Vec3(sky[s].direction.x() / gnss::kWavelengthM, sky[s].direction.y() / gnss::kWavelengthM, 1);
  };
  Vec3 state = Vec3::Zero();
  Mat3 normal;
  Vec3 right;
  // A satellite far off in Doppler is seen through a sidelobe and reads wrong, so large residuals lose
  // weight.
  for (int pass = 0; pass < 4; ++pass) {
    normal = Vec3(1 / square(integrity::kEnvelope.ride_m_s), 1 / square(integrity::kEnvelope.ride_m_s), 0)
                 .asDiagonal();
    right.setZero();
    for (const std::size_t s : solution.used) {
      const double residual = pass == 0 ? 0 : images[s].doppler_hz - gradient(s).dot(state);
      const double weight = 1 / (images[s].doppler_hz2 + square(residual) / 6);
      normal += weight * gradient(s) * gradient(s).transpose();
      right += weight * images[s].doppler_hz * gradient(s);
    }
    state = normal.llt().solve(right);
  }
  const Mat2 covariance = normal.inverse().topLeftCorner<2, 2>();
  const Vec2 velocity = state.head<2>();
  solution.velocity_m2_s2 = covariance;
  if (velocity.dot(covariance.inverse() * velocity) > square(kLeastSigmas)) {
    solution.velocity_m_s = velocity;
  } else {
    solution.ignored_m_s = velocity.norm();
    state = Vec3(0, 0, right.z() / normal(2, 2));
  }
  solution.clock_rate = -state.z() / gnss::kCarrierHz;
  for (const std::size_t s : solution.used)
    solution.residuals_hz.push_back(images[s].doppler_hz - gradient(s).dot(state));
}

double probability_within(const Mat2& covariance_m2, double radius_m) {
  constexpr int kAngles = 8;
  const double major = integrity::major_variance(covariance_m2);
  const double minor = covariance_m2.trace() - major;
  double sum = 0;
  for (int i = 0; i < kAngles; ++i) {
    const double along = square(std::cos((i + 0.5) * kPi / 2 / kAngles));
    sum += 1 - std::exp(-square(radius_m) / (2 * (major * along + minor * (1 - along))));
  }
  return sum / kAngles;
}

}  // namespace

std::optional<Solution> solve_position(const Sky& sky, std::span<const JointImage> images,
                                       const Priors& priors) {
  constexpr double kFreeTimeS = 10;
  const Rows all = make_rows(sky, images);
  std::optional<Rows> rows = consistent_rows(sky, all, priors);
  if (!rows) return std::nullopt;
  Fit fit = fit_ranges(rows->ranges, priors.time_limit_s, nullptr);
  const double scale = harshness(rows->ranges, misfits(rows->ranges, fit));

  Solution solution;
  solution.signal_up_m = fit.state[kUp];
  solution.signal_up_sigma_m = std::sqrt(scale * fit.covariance(kUp, kUp) + square(fit.ionosphere[kUp]) / 3);
  const bool barometer_fits =
      priors.up_m && std::abs(*priors.up_m - solution.signal_up_m) <
                         kExclusionSigmas * std::hypot(priors.up_sigma_m, solution.signal_up_sigma_m);
  const Priors* const barometer = barometer_fits ? &priors : nullptr;
  if (barometer_fits) fit = fit_ranges(rows->ranges, priors.time_limit_s, barometer);
  if (!fit.state.allFinite()) return std::nullopt;

  solution.position_m = fit.state.head<3>();
  solution.clock_m = fit.state[integrity::kClock];
  solution.time_s = fit.state[kTime] * 1e-3;
  const Fit free = fit_ranges(rows->ranges, kFreeTimeS, barometer);
  solution.free_time_s = free.state[kTime] * 1e-3;
  solution.free_time_sigma_s = std::sqrt(2 * scale * free.covariance(kTime, kTime)) * 1e-3;
  // The median of few residuals is noisy, so it counts by their number.
  const double freedom = std::max(static_cast<double>(rows->ranges.size()) - kTime, 0.0);
  const double likely_scale = std::lerp(1.0, scale, freedom / (freedom + 10));
  solution.expected_m2 =
      (likely_scale * fit.covariance + fit.ionosphere * fit.ionosphere.transpose() / 3).topLeftCorner<3, 3>();
  for (const Pseudorange& range : rows->ranges)
    solution.residuals_m.push_back(range.advance_m - integrity::gradient(range).dot(fit.state));
  for (const std::size_t s : all.satellites)
    if (!std::ranges::binary_search(rows->satellites, s)) solution.excluded.push_back(sky[s].id);
  if (may_be_on_side_peaks(sky, images, *rows) || !shows_main_peaks(images, *rows, fit))
    allow_for_side_peaks(rows->ranges);
  solution.used = std::move(rows->satellites);
  solution.ranges = std::move(rows->ranges);
  solution.time_limit_s = priors.time_limit_s;
  solution.wrong_satellites = venue_limits(sky).wrong_satellites;
  solve_motion(sky, images, solution);
  return solution;
}

Accuracy expected_accuracy(const Solution& solution, const Mat2& geometry_m2) {
  Mat3 expected_m2 = solution.expected_m2;
  expected_m2.topLeftCorner<2, 2>() += geometry_m2;
  // The variance is itself an estimate, so errors are more often small, and more often large, than a
  // Gaussian's. An open geometry is also right by luck more often than its variance suggests.
  constexpr double kLuckyShare = 0.12;
  Accuracy accuracy{0, expected_m2.diagonal().cwiseSqrt()};
  for (const double scale : {0.55, 1.45}) {
    const auto within = [&](const Mat3& m2) {
      return probability_within(scale * m2.topLeftCorner<2, 2>(), kConfidenceRadiusM);
    };
    accuracy.confidence +=
        ((1 - kLuckyShare) * within(expected_m2) + kLuckyShare * within(solution.expected_m2)) / 2;
  }
  return accuracy;
}

Bounds bound_error(const Solution& solution) {
  const integrity::ProtectionLevels levels =
      integrity::separate(solution.ranges,
                          {solution.position_m, solution.time_limit_s, solution.wrong_satellites, {}})
          .levels;
  const Accuracy accuracy = expected_accuracy(solution, Mat2::Zero());
  return {levels.horizontal.metres, levels.vertical.metres, accuracy.confidence, accuracy.sigma_m};
}

}  // namespace canopy::device
