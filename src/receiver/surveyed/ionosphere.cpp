#include "surveyed/ionosphere.h"

#include "gnss/atmosphere.h"
#include "gnss/orbit.h"
#include "integrity/measured_ionosphere.h"
#include "integrity/protection_level.h"
#include "integrity/subsets.h"

namespace canopy::surveyed {
namespace {

using integrity::Downdates;
using integrity::Pseudorange;
using integrity::Subset;

// A city. Its devices see the ionosphere within half a degree of where the receiver does.
constexpr double kRegionM = 50'000;
// A weaker signal is not from the open sky.
constexpr double kLeastCn0Dbhz = 30;
// The deviations of a range: by a roof's echoes, by a second's noise at a C/N0 of 1 Hz, and by reading the
// wide peak of GPS from a grid, which costs even a strong signal 2.5 m and has long tails.
constexpr double kEchoesM = 1.1;
constexpr double kNoiseM = 100;
constexpr double kWidePeakM = 3.2;
// The ranges fit if their chi-square is within so many deviations. A sound sky fails that in one epoch of
// 1,000.
constexpr double kFitSigmas = 3.1;
// A subset is excluded, as having a wrong satellite, at the deviations for a risk of 1e-9.
constexpr double kExcludedSigmas = 6;
// An ionosphere is calm while its level and slopes are within so many deviations of a storm from its model's.
constexpr double kCalmSigmas = 1;

// The fits of the integrity module solve for a place and a clock. With the plane's gradient in the place of
// the direction, they solve for the two slopes, the level and the clock.
Vec3 as_direction(const Vec3& plane) { return {plane[1], plane[2], plane[0]}; }
Vec3 plane_of(const Subset& subset) {
  return {subset.position_m.z(), subset.position_m.x(), subset.position_m.y()};
}

Downdates fit_of(std::span<const Pseudorange> delays) {
  return {delays, integrity::NormalEquations(delays, 0)};
}

std::vector<Excess> excesses_of(const hal::Fix& fix, gnss::GpsTime time, const gnss::Geodetic& place,
                                const gnss::NavigationData& navigation) {
  const Vec3 ecef = gnss::to_ecef(place);
  const Mat3 to_enu = gnss::enu_from_ecef(place);
  std::vector<Excess> excesses;
  for (const hal::SatelliteReading& reading : fix.satellites) {
    const gnss::Ephemeris* record = gnss::select_ephemeris(navigation, reading.id(), time);
    if (record == nullptr || !(reading.cn0_dbhz >= kLeastCn0Dbhz)) continue;
    const gnss::Sight sight = gnss::sight(*record, ecef, time);
    const Vec3 direction = to_enu * sight.direction;
    const double modelled_m = sight.pseudorange_m + gnss::troposphere_delay_m(place, direction) +
                              gnss::ionosphere_delay_m(navigation.ionosphere, place, direction, time);
    excesses.push_back({reading.system, direction, reading.pseudorange_m - modelled_m, reading.cn0_dbhz,
                        sight.rate_m_s, gnss::excess_sigma_m(*record)});
  }
  return excesses;
}

Pseudorange as_range(const Excess& excess) {
  const double noise_m2 = square(kNoiseM) / std::pow(10, excess.cn0_dbhz / 10) +
                          (gnss::signal_of(excess.system).has_pilot() ? 0 : square(kWidePeakM));
  return {.system = excess.system,
          .direction = as_direction(gnss::plane_gradient(excess.direction)),
          .rate_m_s = excess.rate_m_s,
          .advance_m = excess.metres,
          .own_m2 = {noise_m2, noise_m2},
          .shared_m2 = integrity::shared_variance(kEchoesM, excess.record_sigma_m, excess.direction.z())};
}

// Wilson and Hilferty's cube root makes a chi-square Gaussian.
bool fits(const Subset& subset, double sigmas) {
  if (subset.freedom < 1) return true;
  const double variance = 2.0 / (9 * subset.freedom);
  return std::cbrt(subset.chi2 / subset.freedom) <= 1 - variance + sigmas * std::sqrt(variance);
}

bool is_calm(const Subset& subset) {
  const Vec3 sigmas = plane_of(subset).cwiseQuotient(gnss::storm_sigmas());
  return fits(subset, kFitSigmas) && std::abs(sigmas[0]) <= kCalmSigmas &&
         sigmas.tail<2>().norm() <= kCalmSigmas;
}

struct Move {
  bool is_shown = false;
  bool explains_all = false;  // without a storm
  Vec3 by_m = Vec3::Zero();
  Mat3 covariance_m2 = Mat3::Zero();
};

// A wrong survey mostly passes for a level and slopes, and the chi-square hardly shows the rest. A fit that
// may also move the antenna shows it far better.
Move move_of(std::span<const Excess> excesses) {
  constexpr double kFreeM = 1000;
  constexpr double kMostSigmas = 3.5;
  std::vector<Pseudorange> delays;
  for (const Excess& excess : excesses)
    delays.emplace_back(as_range(excess)).ionosphere_errors_m = kFreeM * excess.direction;
  const integrity::NormalEquations::Solved solved = integrity::NormalEquations(delays, 0).solve();
  const Mat3 covariance = solved.ionosphere_covariance();
  const Vec3 move = covariance * solved.products.bottomLeftCorner<3, 1>();
  const Subset moved = solved.with_free_ionosphere();
  const double slope_sigma = std::sqrt(integrity::major_variance(moved.plane_m2));
  return {
      (move.array().square() > square(kMostSigmas) * covariance.diagonal().array()).any(),
      fits(moved, kExcludedSigmas) && plane_of(moved).tail<2>().norm() <=
                                          kCalmSigmas * gnss::storm_sigmas()[1] + kMostSigmas * slope_sigma,
      kFreeM * move, square(kFreeM) * covariance};
}

// The fewest satellites, up to `wrong`, without which the sky is calm.
std::optional<int> outliers_of_calm(std::vector<Pseudorange> delays, int wrong) {
  for (int dropped = 0; dropped <= wrong; ++dropped) {
    const Downdates fit = fit_of(delays);
    if (dropped > 0 && fit.all().freedom < wrong) break;
    if (is_calm(fit.all())) return dropped;
    Eigen::Index worst = 0;
    for (Eigen::Index i = 1; i < fit.time(); ++i)
      if (fit.without(i).chi2 < fit.without(worst).chi2) worst = i;
    delays.erase(delays.begin() + worst);
  }
  return std::nullopt;
}

// No delay is negative, so a storm bends where it meets the calm part of the sky. This widens the delays by
// the least bend that leaves them no misfit, and returns it.
double allow_for_bend(std::vector<Pseudorange>& delays) {
  constexpr double kFirstMDeg = 0.05;
  constexpr double kStep = 1.3;
  constexpr int kMostSteps = 30;
  if (fits(fit_of(delays).all(), kFitSigmas)) return 0;
  double bend_m_deg = kFirstMDeg;
  for (int step = 0; step < kMostSteps; ++step) {
    bend_m_deg *= kStep;
    for (Pseudorange& delay : delays)
      delay.ambiguity_m2 = square(bend_m_deg) * delay.direction.head<2>().squaredNorm();
    if (const Subset all = fit_of(delays).all(); all.chi2 <= all.freedom) break;
  }
  return bend_m_deg;
}

// A wrong satellite may hide a part of a storm, so the errors cover each subset that could be the sound one.
void state_errors(const Downdates& fit, int wrong, bulletin::AllClear& statement) {
  Vec3 variances = Vec3::Zero();
  fit.for_each_without(wrong, [&](const Subset& subset) {
    if (!fits(subset, kExcludedSigmas)) return;
    const double slope_variance = integrity::major_variance(subset.plane_m2);
    variances = variances.cwiseMax(Vec3(subset.up_m2, slope_variance, slope_variance));
    statement.bias = statement.bias.cwiseMax((plane_of(subset) - plane_of(fit.all())).cwiseAbs());
  });
  // Twice the variances cover any correlation between the level and the slopes.
  statement.sigma = (2 * variances).cwiseSqrt();
}

// What each metre of a wrong survey, to the east, to the north and up, adds to the plane.
Mat3 survey_gains(std::span<const Excess> excesses) {
  Mat3 gains;
  for (Eigen::Index axis = 0; axis < 3; ++axis) {
    std::vector<Pseudorange> delays;
    for (const Excess& excess : excesses)
      delays.emplace_back(as_range(excess)).advance_m = excess.direction[axis];
    gains.col(axis) = plane_of(fit_of(delays).all());
  }
  return gains;
}

// A steeper plane is of a wrong survey that too few satellites show, or that a storm hides.
bool is_possible(const bulletin::AllClear& statement) {
  const Vec3 least = statement.plane.cwiseAbs() - statement.bias - kExcludedSigmas * statement.sigma;
  return least.tail<2>().maxCoeff() <= integrity::kEnvelope.storm_slope_m_deg + gnss::storm_sigmas()[1];
}

}  // namespace

std::optional<bulletin::AllClear> fit_ionosphere(std::span<const Excess> excesses, bool has_all) {
  std::vector<Pseudorange> delays(excesses.size());
  std::ranges::transform(excesses, delays.begin(), as_range);
  const int wrong = integrity::wrong_among(delays);
  if (std::ssize(delays) < integrity::kTime + wrong) return std::nullopt;

  // A few satellites that stand out of a calm sky may be wrong, or may be all that a storm's edge has
  // reached. A calm plane would be false in the second case, and a warning would widen every bound in the
  // first.
  const std::optional<int> outliers = outliers_of_calm(delays, wrong);
  if (outliers && (*outliers > 0 || !has_all)) return std::nullopt;

  // Devices would take a wrong survey's plane out of their ranges, and so move by as much.
  const Move move = move_of(excesses);
  if (move.is_shown && move.explains_all) return std::nullopt;

  bulletin::AllClear statement;
  statement.is_clear = outliers && !move.is_shown;
  statement.bend_m_deg = allow_for_bend(delays);
  const Downdates fit = fit_of(delays);
  if (!fits(fit.all(), kFitSigmas)) return std::nullopt;
  statement.plane = plane_of(fit.all());
  state_errors(fit, wrong, statement);
  return is_possible(statement) ? std::optional(statement) : std::nullopt;
}

bulletin::AllClear for_any_survey(bulletin::AllClear statement, std::span<const Excess> excesses,
                                  double usual_level_m) {
  // One calm day in 80 has a level that is not usual.
  constexpr double kUsualSigmas = 2.5;
  const double level_sigma_m = std::hypot(usual_level_m, statement.sigma[0]);
  if (std::abs(statement.plane[0]) > kUsualSigmas * level_sigma_m) statement.is_clear = false;
  if (!statement.is_clear) return statement;

  // Each metre of a wrong height passes for half a metre of level, and no ranges tell the two apart. So the
  // measured level only rules out a storm. It is taken out, with its share of the slopes, and leaves the
  // model's.
  const Mat3 gains = survey_gains(excesses);
  const Vec3 with_level = gains.col(2) / gains(0, 2);
  const double level_m = statement.plane[0];
  statement.plane -= level_m * with_level;
  statement.bias.tail<2>() += statement.bias[0] * with_level.tail<2>().cwiseAbs();
  statement.sigma[0] = 0;
  Vec3 variances = statement.sigma.cwiseAbs2() + (level_sigma_m * with_level).cwiseAbs2();

  // The ranges do measure a move across, to a metre or two.
  const Move move = move_of(excesses);
  const Eigen::Matrix<double, 3, 2> across = (gains - with_level * gains.row(0)).leftCols<2>();
  statement.bias += (across * move.by_m.head<2>()).cwiseAbs();
  variances += (across * move.covariance_m2.topLeftCorner<2, 2>() * across.transpose()).diagonal();
  statement.sigma = variances.cwiseSqrt();
  return statement;
}

bool is_of_use(const bulletin::AllClear& statement) {
  const integrity::MeasuredIonosphere measured{statement.plane, statement.sigma, statement.bias};
  return !statement.is_clear || measured.after(1, 0).vagueness() <= 1;
}

std::optional<bulletin::AllClear> measure_ionosphere(const hal::Output& output, const gnss::Geodetic& place,
                                                     const gnss::NavigationData& navigation) {
  if (output.status != hal::Status::kFix || output.fix.peers > 0) return std::nullopt;
  const gnss::GpsTime time{output.epoch + 1, 0};
  const std::vector<Excess> excesses = excesses_of(output.fix, time, place, navigation);
  std::optional<bulletin::AllClear> statement = fit_ionosphere(excesses, output.fix.excluded.empty());
  if (!statement) return std::nullopt;
  statement->place = place;
  statement->radius_m = kRegionM;
  statement = for_any_survey(*statement, excesses,
                             gnss::ionosphere_errors_m(navigation.ionosphere, place, Vec3::UnitZ(), time)[0]);
  statement->plane += gnss::model_plane(navigation.ionosphere, place, time);
  return statement;
}

}  // namespace canopy::surveyed
