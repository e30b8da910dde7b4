#include "fusion/sky_error.h"

#include <Eigen/LU>
#include <utility>

#include "base/statistics.h"
#include "fusion/joint.h"
#include "integrity/dense.h"
#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/math/planar.h"

namespace canopy::device {
namespace {

using relative_nav::kSigmas;
using relative_nav::SatelliteErrors;
using relative_nav::SkyError;
using Vec4 = Eigen::Vector4d;
using Mat4 = Eigen::Matrix4d;

// A slice with a lower level may be of a hidden satellite, and one epoch's power cannot tell.
constexpr double kClearSigmas = 3;
// Such slices count if their powers together stand this far above the noise.
constexpr double kFaintGroupSigmas = 4;
// No slice adds more to that than its level and this, so that a few cannot vouch for the empty rest.
constexpr double kMostSurplusSigmas = 1.5;
// So many grids without a clear slice may show their power together. The bound then leaves out two or more.
constexpr std::size_t kLeastFaintCrowd = 10;
// A slice keeps its whole weight while fading, by this factor, and one deviation of noise explain its power.
constexpr double kFadingRatio = 1.5;
// A grid has lost its signal in some direction if the slices with power leave this many times the variance
// that all its slices would.
constexpr double kLostVariance = 2;
// A range that lies this many deviations from the others is a reflection, and is no measure of the echoes.
constexpr double kReflectionSigmas = 4;
// What lies within this many deviations of one epoch's noise is not taken to last.
constexpr double kLastingSigmas = 2;
// A grid is aimed at its sender's last height, which may come from assistance and be 340 m off.
constexpr double kHeightSigmaM = 340 / kSigmas;
// What the radio's delays and the excess paths of a mild venue leave on each range.
constexpr double kLeastScatterM2 = 3 * 3;
constexpr int kHorizontalStates = 3;  // east, north and clock

// The power that some slices hold, summed with their levels as weights.
struct Power {
  double sum = 0;
  double variance = 0;  // by noise. It is also the sum that their levels promise.

  bool stands_out() const { return sum > kFaintGroupSigmas * std::sqrt(variance); }
  bool is_likelier_than_none() const { return 2 * sum > variance; }
};

// A number for each range of one grid.
using List = Eigen::Array<double, Eigen::Dynamic, 1, 0, kMaxSatellites>;
template <int Columns>
using Table = Eigen::Array<double, Eigen::Dynamic, Columns, 0, kMaxSatellites, Columns>;

// One grid's ranges, each with the share of its weight that its power bears out. One that has none is left
// out.
struct Rows {
  Rows(std::span<const SkyRange> ranges, const List& shares)
      : terms(shares.size(), 5), noise_m2(shares.size()), presence(shares) {
    for (Eigen::Index i = 0; const SkyRange& range : ranges) {
      const Vec3& way = range.direction;
      const bool counts = presence[i] > 0;
      terms.row(i) << way.x(), way.y(), way.z(), 1, counts ? range.residual_m : 0;
      noise_m2[i++] = counts ? range.noise_m2 : 1;
    }
  }
  auto gradients() const { return terms.leftCols<4>(); }  // by east, north, up and clock
  auto residuals_m() const { return terms.col(4); }

  Table<5> terms;
  List noise_m2;
  List presence;
};

// Its state is counted from the position that is being judged.
struct Solution {
  Solution(const Rows& rows, double scatter_m2) : weights(rows.presence / (rows.noise_m2 + scatter_m2)) {
    const Eigen::Matrix<double, 4, Eigen::Dynamic, 0, 4, kMaxSatellites> weighted =
        (rows.gradients().colwise() * weights).transpose();
    const Eigen::Matrix<double, 4, 5> sums = integrity::product(weighted, rows.terms);
    Mat4 normal = sums.leftCols<4>();
    normal.diagonal() += Vec4(1e-9, 1e-9, 1 / square(kHeightSigmaM), 1e-9);
    covariance = normal.inverse();
    state = covariance * sums.col(4);
    describe(rows);
  }

  // Takes out the row with the highest score. False if none scores over `least`.
  bool leave_out_worst(const Rows& rows, const List& scores, double least) {
    Eigen::Index worst = -1;
    for (Eigen::Index i = 0; i < scores.size(); ++i) {
      if (scores[i] > least && weights[i] > 0) std::tie(worst, least) = std::pair(i, scores[i]);
    }
    if (worst < 0) return false;
    const Vec4 response = responses.row(worst);
    const double scale = std::exchange(weights[worst], 0) / redundancies[worst];
    state -= scale * residuals_m[worst] * response;
    covariance.noalias() += scale * response * response.transpose();
    describe(rows);
    return true;
  }

  // How far the position moves for a metre of error in each row.
  Table<2> gains() const { return responses.leftCols<2>().colwise() * weights; }
  Mat2 horizontal_m2() const { return covariance.topLeftCorner<2, 2>(); }
  double by_height() const { return covariance.block<2, 1>(0, 2).norm() / covariance(2, 2); }
  // The deviation whose level around the judged position holds this solution's own level.
  double overbound_m() const {
    return std::sqrt(relative_nav::major_variance(horizontal_m2())) + state.head<2>().norm() / kSigmas;
  }
  // The same without each row.
  List overbounds_without_m() const {
    const List scales = weights / redundancies;
    const auto east = responses.col(0);
    const auto north = responses.col(1);
    const List east_m2 = covariance(0, 0) + scales * east.square();
    const List north_m2 = covariance(1, 1) + scales * north.square();
    const auto shared_m2 = covariance(0, 1) + scales * east * north;
    const auto major_m2 =
        (east_m2 + north_m2) / 2 + (((east_m2 - north_m2) / 2).square() + shared_m2.square()).sqrt();
    const List steps = scales * residuals_m;
    return major_m2.sqrt() +
           ((state.x() - steps * east).square() + (state.y() - steps * north).square()).sqrt() *
               (1 / kSigmas);
  }

  List weights;
  Vec4 state;
  Mat4 covariance;
  Table<4> responses;  // of the state, to each row's weighted error
  List residuals_m;
  List redundancies;

 private:
  void describe(const Rows& rows) {
    responses.resize(weights.size(), 4);
    integrity::multiply(responses, rows.gradients(), covariance);
    const auto along = [&](int k) { return rows.terms.col(k); };
    residuals_m =
        rows.residuals_m() - (state[0] * along(0) + state[1] * along(1) + state[2] * along(2) + state[3]);
    redundancies = (1 - weights * (responses.col(0) * along(0) + responses.col(1) * along(1) +
                                   responses.col(2) * along(2) + responses.col(3)))
                       .max(1e-9);
  }
};

// The variance that a grid's residuals show beside their noise, which comes from echoes and excess paths.
struct Scatter {
  double value_m2 = 0;
  double sigma_m2 = 0;  // of that value
  double freedom = 0;
};

// Most systems have about half as many satellites as there are bins.
int bin_of(gnss::SatelliteId id) {
  constexpr int kBins = SatelliteErrors::Bins::SizeAtCompileTime;
  return (id.prn + kBins / 2 * static_cast<int>(gnss::index_of(id.system))) % kBins;
}

bool is_clear(const SkyRange& range) { return range.level_sigmas >= kClearSigmas; }

Power faint_power(std::span<const SkyRange> ranges) {
  Power power;
  for (const SkyRange& range : ranges) {
    if (is_clear(range)) continue;
    power.sum += range.level_sigmas * std::min(range.power_sigmas, range.level_sigmas + kMostSurplusSigmas);
    power.variance += square(range.level_sigmas);
  }
  return power;
}

// Deep indoors no grid can show by itself that it holds the signal, but a crowd of them can.
bool has_faint_crowd(std::span<const std::span<const SkyRange>> grids) {
  Power crowd;
  std::size_t count = 0;
  for (const std::span<const SkyRange> ranges : grids) {
    if (std::ranges::any_of(ranges, is_clear)) continue;
    const Power power = faint_power(ranges);
    crowd = {crowd.sum + power.sum, crowd.variance + power.variance};
    ++count;
  }
  return count >= kLeastFaintCrowd && crowd.stands_out() && crowd.is_likelier_than_none();
}

// A slice without power has no slope, and so seems to confirm the place at which it is aimed.
List presence_of(std::span<const SkyRange> ranges, bool in_faint_crowd) {
  const Power faint = faint_power(ranges);
  const bool counts_faint = faint.stands_out() || (in_faint_crowd && faint.is_likelier_than_none());
  List presence(ranges.size());
  for (Eigen::Index i = 0; const SkyRange& range : ranges) {
    const double share = std::min((kFadingRatio * range.power_sigmas + 1) / range.level_sigmas, 1.0);
    presence[i++] = share > 0 && (counts_faint || is_clear(range)) ? square(share) : 0;
  }
  return presence;
}

// What is kept of a grid until the usual scatter is known.
struct Measured {
  List presence;  // none for a plain reflection
  Scatter scatter;
  double variance_m2 = 0;  // of its position in a typical building, in the direction that is worst known
};

// First takes out plain reflections. Each other squared residual, less its noise, is then an estimate whose
// variance goes with its inverse squared weight.
Measured measure_scatter(const Rows& rows, int wrong_satellites) {
  Solution solution(rows, kTypicalScatterM2);
  const List& weights = solution.weights;
  const auto sigmas2 = [&] { return List(weights * solution.residuals_m.square() / solution.redundancies); };
  while (wrong_satellites-- > 0 && solution.leave_out_worst(rows, sigmas2(), square(kReflectionSigmas))) {
  }
  const double excess =
      (weights.square() * (solution.residuals_m.square() - solution.redundancies * rows.noise_m2)).sum();
  const double squared_weights = 1e-12 + (weights.square() * solution.redundancies).sum();
  return {(weights > 0).select(rows.presence, 0),
          {excess / squared_weights, std::sqrt(2 / squared_weights),
           square((weights * solution.redundancies).sum()) / squared_weights},
          relative_nav::major_variance(solution.horizontal_m2())};
}

// A rider keeps only the satellites across its way, and along the way its grid confirms wherever it is aimed.
bool has_lost_signal(std::span<const SkyRange> ranges, const Measured& measured) {
  if ((kLostVariance * measured.presence > 1).all()) return false;
  const Solution all(Rows(ranges, List::Ones(std::ssize(ranges))), kTypicalScatterM2);
  return !(measured.variance_m2 < kLostVariance * relative_nav::major_variance(all.horizontal_m2()));
}

// That of the median grid, as far as it differs from a typical building's by more than its own error.
double usual_scatter_m2(std::span<const Measured> grids) {
  std::vector<double> values_m2;
  std::vector<double> sigmas_m2;
  values_m2.reserve(grids.size());
  sigmas_m2.reserve(grids.size());
  for (const Measured& grid : grids) {
    values_m2.push_back(grid.scatter.value_m2);
    sigmas_m2.push_back(grid.scatter.sigma_m2);
  }
  const double value_m2 = median(values_m2);
  const double sigma_m2 = median(sigmas_m2) / std::sqrt(static_cast<double>(grids.size()));
  return std::clamp(kTypicalScatterM2, value_m2 - sigma_m2, value_m2 + sigma_m2);
}

// The horizontal covariance that an error of one metre on each range gives.
Mat2 dilution_of(const Solution& solution) {
  const Table<2> gains = solution.gains();
  return gains.matrix().transpose().lazyProduct(gains.matrix());
}

std::optional<SkyError> error_of(std::span<const SkyRange> ranges, const Measured& measured, double usual_m2,
                                 const integrity::VenueLimits& limits) {
  if ((measured.presence > 0).count() < kHorizontalStates + limits.wrong_satellites) return std::nullopt;
  const Scatter& own = measured.scatter;
  // The sender may stand in a harsher venue than most. A few residuals can be small by chance, so the
  // envelope's worst scatter gives way to them only as their number grows.
  const double worst_m2 = square(limits.echo_scatter_m);
  // Scatter that is plainly beyond a typical building's is known only within Student's factor.
  const double plain_m2 = own.value_m2 - kLastingSigmas * own.sigma_m2;
  const double doubt_m2 = worst_m2 * std::exp(-own.freedom / 2) +
                          std::max(plain_m2 - kTypicalScatterM2, 0.0) *
                              (relative_nav::student_factor(std::max(own.freedom, 1.0)) - 1);
  const auto scatter_m2 = [&](double own_m2) {
    return std::clamp(std::max(own_m2, usual_m2) + doubt_m2, kLeastScatterM2, worst_m2);
  };
  const Rows rows(ranges, measured.presence);
  Solution rest(rows, scatter_m2(own.value_m2));
  const Mat2 whole_m2 = rest.horizontal_m2();
  const double whole_by_height = rest.by_height();
  const List gains = (rest.responses.col(0).square() + rest.responses.col(1).square()).sqrt() * rest.weights *
                     (1 / std::numbers::sqrt2);
  const List shown_m = gains * rows.residuals_m() / rest.redundancies.sqrt();
  SatelliteErrors satellites;
  for (Eigen::Index i = 0; const SkyRange& range : ranges) {
    satellites.shown_m[bin_of(range.id)] += static_cast<float>(shown_m[i]);
    satellites.excess_m[bin_of(range.id)] += static_cast<float>(gains[i++] * limits.shared_excess_m);
  }
  const double venue_m2 = square(limits.shared_excess_m) * gains.square().sum();

  // Solution separation: the satellites whose absence gives the widest level are left out, one by one.
  for (int wrong = 0; wrong < limits.wrong_satellites; ++wrong) {
    if (!rest.leave_out_worst(rows, rest.overbounds_without_m(), 0)) return std::nullopt;
  }
  const Vec2 by_height_m = rest.covariance.block<2, 1>(0, 2) / kHeightSigmaM;
  const Mat2 lasting_m2 = scatter_m2(plain_m2) * dilution_of(rest) + by_height_m * by_height_m.transpose();
  const double by_noise_m2 = square(kLastingSigmas) * (rest.horizontal_m2() - whole_m2).trace();
  const double lasting_apart_m = std::sqrt(std::max(rest.state.head<2>().squaredNorm() - by_noise_m2, 0.0));
  const double lasting_m = std::sqrt(relative_nav::major_variance(lasting_m2)) + lasting_apart_m / kSigmas;
  if (!std::isfinite(rest.overbound_m() + lasting_m + venue_m2 + satellites.shown_m.sum()))
    return std::nullopt;
  return SkyError{rest.overbound_m(),
                  lasting_m,
                  std::sqrt(venue_m2),
                  satellites,
                  std::max(whole_by_height, rest.by_height()),
                  has_lost_signal(ranges, measured)};
}

}  // namespace

std::vector<std::optional<SkyError>> sky_errors(std::span<const std::span<const SkyRange>> grids,
                                                const integrity::VenueLimits& limits) {
  if (grids.empty()) return {};
  const bool is_crowd = has_faint_crowd(grids);
  std::vector<Measured> measured;
  measured.reserve(grids.size());
  for (const std::span<const SkyRange> ranges : grids) {
    const Rows rows(ranges, presence_of(ranges, is_crowd && std::ranges::none_of(ranges, is_clear)));
    measured.push_back(measure_scatter(rows, limits.wrong_satellites));
  }
  const double usual_m2 = usual_scatter_m2(measured);
  std::vector<std::optional<SkyError>> errors;
  errors.reserve(grids.size());
  for (std::size_t i = 0; i < grids.size(); ++i)
    errors.push_back(error_of(grids[i], measured[i], usual_m2, limits));
  return errors;
}

}  // namespace canopy::device
