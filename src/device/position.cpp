#include "device/position.h"

#include <Eigen/Cholesky>
#include <Eigen/LU>

namespace canopy::device {
namespace {

// East, north, up, clock and whole milliseconds of time, the last in units of its own limit.
constexpr int kStates = 5;
using State = Eigen::Matrix<double, kStates, 1>;
using Square = Eigen::Matrix<double, kStates, kStates>;

// What a venue's devices share on each satellite, so that pooling cannot average it away: an excess path with
// a mean of 3 m (4 m at the edge of the envelope, with a tail that is heavier than a Gaussian's), the error
// of the orbit, and that of the troposphere towards the horizon.
constexpr Variance kSharedExcessM2{3.0 * 3.0, 4.5 * 4.5};
constexpr double kOrbitM2 = 0.6 * 0.6;
constexpr double kTroposphereM = 0.12;
// The broadcast model is within this share of the true ionospheric delay.
constexpr double kIonosphereShare = 0.3;
constexpr double kBarometerM2 = 8.2 * 8.2;
constexpr double kNoBarometerM2 = 1e4 * 1e4;
// The time error is uniform within its limit, at worst.
constexpr double kTimeVariance = 1.0 / 3;

// Standard deviations that a Gaussian passes with a probability of 5e-8: on one axis, and in the plane along
// the major axis of a circular error. Horizontal and vertical together then risk 1e-7.
constexpr double kLineSigmas = 5.45;
constexpr double kPlaneSigmas = 5.8;

// A step of the oscillator by whole milliseconds keeps the signal and moves the satellites, and one of up to
// this much can go unseen for a while. At under one fix in 10,000, its solution needs fewer deviations.
constexpr double kUnseenStepS = 0.2;
constexpr double kStepSigmas = 3.3;

constexpr double kConfidenceRadiusM = 15;
constexpr double kExclusionSigmas = 4;
constexpr int kMostExclusions = 2;

struct Row {
  std::size_t satellite;
  State gradient;
  double advance_m;
  Variance m2;
  double ionosphere_m;

  // Between the best weight for accuracy and the best for a small bound.
  double weight() const { return 2 / (m2.expected + m2.overbound); }
};

struct Fit {
  State state;
  Square inverse;  // of the weighted normal matrix
  Square expected;
  Square overbound;
  State ionosphere;
};

// Sums of the rows' products, from which one row can be taken out again.
class Normals {
 public:
  explicit Normals(const Priors& priors) {
    const double height_weight = 1 / (priors.up_m ? kBarometerM2 : kNoBarometerM2);
    // The weak terms keep a degenerate sky solvable; its bound then comes out huge.
    normal_.diagonal() << 1e-9, 1e-9, height_weight, 1e-9, 1 / kTimeVariance;
    expected_ = overbound_ = normal_;
    right_[2] = priors.up_m.value_or(0) * height_weight;
  }

  void add(const Row& row, double sign) {
    const double weight = row.weight();
    const Square outer = sign * weight * row.gradient * row.gradient.transpose();
    normal_ += outer;
    expected_ += outer * weight * row.m2.expected;
    overbound_ += outer * weight * row.m2.overbound;
    right_ += sign * weight * row.advance_m * row.gradient;
    ionosphere_ += sign * weight * row.ionosphere_m * row.gradient;
  }

  Fit solve() const {
    const Square inverse = normal_.llt().solve(Square::Identity());
    return {inverse * right_, inverse, inverse * expected_ * inverse, inverse * overbound_ * inverse,
            kIonosphereShare * inverse * ionosphere_};
  }

  Fit solve_without(const Row& row) const {
    Normals rest = *this;
    rest.add(row, -1);
    return rest.solve();
  }

  // With a doubt of `ratio` times the limit on the time.
  Normals with_loose_time(double ratio) const {
    Normals loose = *this;
    const double change = (1 / square(ratio) - 1) / kTimeVariance;
    for (Square* sum : {&loose.normal_, &loose.expected_, &loose.overbound_}) (*sum)(4, 4) += change;
    return loose;
  }

 private:
  Square normal_ = Square::Zero();
  Square expected_;
  Square overbound_;
  State right_ = State::Zero();
  State ionosphere_ = State::Zero();
};

std::vector<Row> make_rows(const Sky& sky, std::span<const JointImage> images, const Priors& priors) {
  std::vector<Row> rows;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (!images[s].readable) continue;
    State gradient;
    gradient << sky[s].direction, 1, -sky[s].rate_m_s * priors.time_limit_s;
    const double common_m2 = kOrbitM2 + square(kTroposphereM / sky[s].direction.z());
    rows.push_back({s,
                    gradient,
                    images[s].advance_m,
                    {images[s].advance_m2.expected + kSharedExcessM2.expected + common_m2,
                     images[s].advance_m2.overbound + kSharedExcessM2.overbound + common_m2},
                    sky[s].ionosphere_m});
  }
  return rows;
}

// How many standard deviations a row lies from what the others predict.
double outlier_sigmas(const Row& row, const Fit& fit) {
  const double variance = 1 / row.weight() - row.gradient.dot(fit.inverse * row.gradient);
  return std::abs(row.advance_m - row.gradient.dot(fit.state)) / std::sqrt(std::max(variance, 1e-6));
}

// Adds the solutions that are right if the whole milliseconds have stepped, alone or beside a wrong
// satellite. The rarer the case, the fewer deviations it needs, until its own time hints at a step, or one is
// `suspected` because more satellites misfit than may be wrong.
void cover_step(const Normals& loose, std::span<const Row> rows, const Fit& fit, bool suspected,
                Solution& solution) {
  constexpr double kHintSigmas = 2;
  // Two faults count only if they explain this much more than any one wrong satellite does.
  constexpr double kSecondFaultChi2 = 9;
  const auto hints = [&](const Fit& subset) {
    return suspected || square(subset.state[4]) > square(kHintSigmas) * subset.overbound(4, 4);
  };
  const auto add = [&](const Fit& subset, double sigmas) {
    solution.subsets.push_back({(subset.state - fit.state).head<3>(),
                                square(sigmas / kLineSigmas) * subset.overbound.topLeftCorner<3, 3>(),
                                subset.ionosphere.head<3>()});
  };
  double lone_chi2 = 0;
  for (const Row& row : rows) lone_chi2 = std::max(lone_chi2, square(outlier_sigmas(row, fit)));
  const Fit stepped = loose.solve();
  add(stepped, hints(stepped) ? kLineSigmas : kStepSigmas);
  for (const Row& row : rows) {
    const Fit subset = loose.solve_without(row);
    const double chi2 =
        square(outlier_sigmas(row, stepped)) + square(stepped.state[4]) / stepped.inverse(4, 4);
    if (suspected || (hints(subset) && chi2 > lone_chi2 + kSecondFaultChi2)) add(subset, kStepSigmas);
  }
}

double major_variance(const Mat2& covariance) {
  return covariance.trace() / 2 + std::hypot((covariance(0, 0) - covariance(1, 1)) / 2, covariance(0, 1));
}

// Doppler gives the oscillator's rate, and any motion that all devices share without their sensors noticing.
void solve_motion(const Sky& sky, std::span<const JointImage> images, Solution& solution) {
  constexpr double kLeastSigmas = 4;
  constexpr double kMostSpeedMS = 30;
  const auto gradient = [&](std::size_t s) {
    return Vec3(sky[s].direction.x() / gnss::kWavelengthM, sky[s].direction.y() / gnss::kWavelengthM, 1);
  };
  Vec3 state = Vec3::Zero();
  Mat3 normal;
  Vec3 right;
  // A satellite far off in Doppler is seen through a sidelobe and reads wrong, so large residuals lose
  // weight.
  for (int pass = 0; pass < 4; ++pass) {
    normal = Vec3(1 / square(kMostSpeedMS), 1 / square(kMostSpeedMS), 0).asDiagonal();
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
  solution.velocity_doubt_m_s = kLineSigmas * std::sqrt(major_variance(covariance));
  if (velocity.dot(covariance.inverse() * velocity) > square(kLeastSigmas)) {
    solution.velocity_m_s = velocity;
  } else {
    solution.velocity_doubt_m_s += velocity.norm();
    state = Vec3(0, 0, right.z() / normal(2, 2));
  }
  solution.clock_rate = -state.z() / gnss::kCarrierHz;
  for (const std::size_t s : solution.used)
    solution.residuals_hz.push_back(images[s].doppler_hz - gradient(s).dot(state));
}

}  // namespace

std::optional<Solution> solve_position(const Sky& sky, std::span<const JointImage> images,
                                       const Priors& priors) {
  std::vector<Row> rows = make_rows(sky, images, priors);
  Normals normals(priors);
  for (const Row& row : rows) normals.add(row, 1);

  Solution solution;
  Fit fit;
  int exclusions = 0;
  for (;; ++exclusions) {
    if (rows.size() < kLeastSatellites) return std::nullopt;
    fit = normals.solve();
    const auto worst =
        std::ranges::max_element(rows, {}, [&](const Row& row) { return outlier_sigmas(row, fit); });
    if (outlier_sigmas(*worst, fit) <= kExclusionSigmas) break;
    if (exclusions == kMostExclusions) return std::nullopt;
    if (exclusions == 0) solution.excluded_prn = sky[worst->satellite].id.prn;
    normals.add(*worst, -1);
    rows.erase(worst);
  }
  if (!fit.state.allFinite()) return std::nullopt;

  solution.position_m = fit.state.head<3>();
  solution.clock_m = fit.state[3];
  solution.time_s = fit.state[4] * priors.time_limit_s;
  solution.expected_m2 =
      (fit.expected + fit.ionosphere * fit.ionosphere.transpose() / 3).topLeftCorner<3, 3>();
  // An exclusion may have been the wrong one, so the satellites that remain are all still suspects.
  for (const Row& row : rows) {
    const Fit subset = normals.solve_without(row);
    solution.subsets.push_back({(subset.state - fit.state).head<3>(), subset.overbound.topLeftCorner<3, 3>(),
                                subset.ionosphere.head<3>()});
    solution.used.push_back(row.satellite);
    solution.residuals_m.push_back(row.advance_m - row.gradient.dot(fit.state));
  }
  if (priors.time_limit_s > 0 && priors.time_limit_s < kUnseenStepS)
    cover_step(normals.with_loose_time(kUnseenStepS / priors.time_limit_s), rows, fit, exclusions > 1,
               solution);
  const Fit free = normals.with_loose_time(10 / priors.time_limit_s).solve();
  solution.free_time_s = free.state[4] * priors.time_limit_s;
  solution.free_time_sigma_s = std::sqrt(free.overbound(4, 4)) * priors.time_limit_s;
  solve_motion(sky, images, solution);
  return solution;
}

double probability_within(const Mat2& covariance_m2, double radius_m) {
  constexpr int kAngles = 8;
  const double major = major_variance(covariance_m2);
  const double minor = covariance_m2.trace() - major;
  double sum = 0;
  for (int i = 0; i < kAngles; ++i) {
    const double along = square(std::cos((i + 0.5) * kPi / 2 / kAngles));
    sum += 1 - std::exp(-square(radius_m) / (2 * (major * along + minor * (1 - along))));
  }
  return sum / kAngles;
}

Bounds bound_error(const Solution& solution, const neighbourhood::GeometryError& geometry) {
  const double travel_m2 = square(solution.velocity_doubt_m_s * kMiddleToFixS / kLineSigmas);
  Bounds bounds;
  for (const Solution::Subset& subset : solution.subsets) {
    const Mat2 plane_m2 =
        subset.overbound_m2.topLeftCorner<2, 2>() + geometry.overbound_m2 + travel_m2 * Mat2::Identity();
    const double major = major_variance(plane_m2);
    const double roundness = (plane_m2.trace() - major) / major;
    const double sigmas = kLineSigmas + (kPlaneSigmas - kLineSigmas) * roundness;
    const Vec2 separation = subset.separation_m.head<2>();
    const Vec2 ionosphere = subset.ionosphere_m.head<2>();
    const double horizontal_m = std::max((separation + ionosphere).norm(), (separation - ionosphere).norm()) +
                                sigmas * std::sqrt(major);
    const double vertical_m =
        std::abs(subset.separation_m.z()) + std::abs(subset.ionosphere_m.z()) +
        kLineSigmas * std::sqrt(subset.overbound_m2(2, 2) + square(geometry.vertical_sigma_m));
    // Written so that not-a-number spreads to the bound, which then fails every limit.
    if (!(horizontal_m <= bounds.horizontal_m) && !std::isnan(bounds.horizontal_m))
      bounds.horizontal_m = horizontal_m;
    bounds.vertical_m = std::max(bounds.vertical_m, vertical_m);
  }
  bounds.horizontal_m += geometry.ambiguity_m;

  Mat3 expected_m2 = solution.expected_m2;
  expected_m2.topLeftCorner<2, 2>() += geometry.expected_m2;
  // The variance is itself an estimate, so errors are more often small, and more often large, than a
  // Gaussian's.
  // An open geometry is also right by luck more often than its variance suggests.
  constexpr double kLuckyShare = 0.12;
  for (const double scale : {0.55, 1.45}) {
    const auto within = [&](const Mat3& m2) {
      return probability_within(scale * m2.topLeftCorner<2, 2>(), kConfidenceRadiusM);
    };
    bounds.confidence +=
        ((1 - kLuckyShare) * within(expected_m2) + kLuckyShare * within(solution.expected_m2)) / 2;
  }
  bounds.sigma_m = expected_m2.diagonal().cwiseSqrt();
  return bounds;
}

}  // namespace canopy::device
