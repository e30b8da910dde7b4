#include "fusion/sky_error.h"

#include <Eigen/LU>

#include "base/statistics.h"
#include "fusion/joint.h"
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
constexpr std::size_t kHorizontalStates = 3;  // east, north and clock

// The power that some slices hold, summed with their levels as weights.
struct Power {
  double sum = 0;
  double variance = 0;  // by noise. It is also the sum that their levels promise.

  bool stands_out() const { return sum > kFaintGroupSigmas * std::sqrt(variance); }
  bool is_likelier_than_none() const { return 2 * sum > variance; }
};

struct Row {
  Vec4 gradient;  // by east, north, up and clock
  double residual_m;
  double noise_m2;
  double presence;  // the share of its weight that its power bears out
  int bin;          // in SatelliteErrors

  double weight(double scatter_m2) const { return presence / (noise_m2 + scatter_m2); }
};

// Its state is counted from the position that is being judged.
struct Solution {
  double scatter_m2;  // under which the rows were weighed
  Vec4 state;
  Mat4 covariance;

  double residual_m(const Row& row) const { return row.residual_m - row.gradient.dot(state); }
  double redundancy(const Row& row) const {
    return std::max(1 - row.weight(scatter_m2) * row.gradient.dot(covariance * row.gradient), 1e-9);
  }
  // How far the position moves for a metre of error in that row.
  Vec2 gain(const Row& row) const { return row.weight(scatter_m2) * covariance.topRows<2>() * row.gradient; }
  Mat2 horizontal_m2() const { return covariance.topLeftCorner<2, 2>(); }
  double by_height() const { return covariance.block<2, 1>(0, 2).norm() / covariance(2, 2); }
  // The deviation whose level around the judged position holds this solution's own level.
  static double overbound_m(const Vec2& apart_m, const Mat2& covariance_m2) {
    return std::sqrt(relative_nav::major_variance(covariance_m2)) + apart_m.norm() / kSigmas;
  }
  double overbound_m() const { return overbound_m(state.head<2>(), horizontal_m2()); }
  // That of without(row), from its horizontal part alone.
  double overbound_without_m(const Row& row) const {
    const Vec2 response = covariance.topRows<2>() * row.gradient;
    const Vec2 scaled = row.weight(scatter_m2) / redundancy(row) * response;
    return overbound_m(state.head<2>() - residual_m(row) * scaled,
                       horizontal_m2() + scaled * response.transpose());
  }
  Solution without(const Row& row) const {
    const Vec4 response = covariance * row.gradient;
    const double scale = row.weight(scatter_m2) / redundancy(row);
    return {scatter_m2, state - scale * residual_m(row) * response,
            covariance + scale * response * response.transpose()};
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

Row row_of(const SkyRange& range, double presence) {
  const Vec3& way = range.direction;
  return {{way.x(), way.y(), way.z(), 1}, range.residual_m, range.noise_m2, presence, bin_of(range.id)};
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
bool has_faint_crowd(std::span<const std::vector<SkyRange>> grids) {
  Power crowd;
  std::size_t count = 0;
  for (const std::vector<SkyRange>& ranges : grids) {
    if (std::ranges::any_of(ranges, is_clear)) continue;
    const Power power = faint_power(ranges);
    crowd = {crowd.sum + power.sum, crowd.variance + power.variance};
    ++count;
  }
  return count >= kLeastFaintCrowd && crowd.stands_out() && crowd.is_likelier_than_none();
}

// A slice without power has no slope, and so seems to confirm the place at which it is aimed.
std::vector<Row> rows_with_power(std::span<const SkyRange> ranges, bool in_faint_crowd) {
  const Power faint = faint_power(ranges);
  const bool counts_faint = faint.stands_out() || (in_faint_crowd && faint.is_likelier_than_none());
  std::vector<Row> rows;
  rows.reserve(ranges.size());
  for (const SkyRange& range : ranges) {
    const double share = std::min((kFadingRatio * range.power_sigmas + 1) / range.level_sigmas, 1.0);
    if (share > 0 && (counts_faint || is_clear(range))) rows.push_back(row_of(range, square(share)));
  }
  return rows;
}

Solution solve(std::span<const Row> rows, double scatter_m2) {
  Mat4 normal = Vec4(1e-9, 1e-9, 1 / square(kHeightSigmaM), 1e-9).asDiagonal();
  Vec4 right = Vec4::Zero();
  for (const Row& row : rows) {
    const Vec4 weighted = row.weight(scatter_m2) * row.gradient;
    normal.noalias() += weighted * row.gradient.transpose();
    right += weighted * row.residual_m;
  }
  const Mat4 covariance = normal.inverse();
  return {scatter_m2, covariance * right, covariance};
}

// A rider keeps only the satellites across its way, and along the way its grid confirms wherever it is aimed.
bool has_lost_signal(std::span<const SkyRange> ranges, std::span<const Row> with_power) {
  const auto is_present = [](const Row& row) { return kLostVariance * row.presence > 1; };
  if (with_power.size() == ranges.size() && std::ranges::all_of(with_power, is_present)) return false;
  std::vector<Row> all;
  all.reserve(ranges.size());
  for (const SkyRange& range : ranges) all.push_back(row_of(range, 1));
  const auto variance_m2 = [](std::span<const Row> rows) {
    return relative_nav::major_variance(solve(rows, kTypicalScatterM2).horizontal_m2());
  };
  return !(variance_m2(with_power) < kLostVariance * variance_m2(all));
}

// Takes the row with the highest score out of `rows` and `solution`. False if none scores over `least`.
template <typename Score>
bool leave_out_worst(std::vector<Row>& rows, Solution& solution, double least, const Score& score) {
  auto worst = rows.end();
  for (auto row = rows.begin(); row != rows.end(); ++row) {
    if (const double value = score(*row); value > least) std::tie(worst, least) = std::pair(row, value);
  }
  if (worst == rows.end()) return false;
  solution = solution.without(*worst);
  rows.erase(worst);
  return true;
}

// First takes plain reflections out of `rows`. Each other squared residual, less its noise, is then an
// estimate whose variance goes with its inverse squared weight.
Scatter measure_scatter(std::vector<Row>& rows, int wrong_satellites) {
  Solution solution = solve(rows, kTypicalScatterM2);
  const auto sigmas2 = [&](const Row& row) {
    return row.weight(kTypicalScatterM2) * square(solution.residual_m(row)) / solution.redundancy(row);
  };
  while (wrong_satellites-- > 0 && leave_out_worst(rows, solution, square(kReflectionSigmas), sigmas2)) {
  }
  double excess = 0;
  double weights = 0;
  double squared_weights = 1e-12;
  for (const Row& row : rows) {
    const double weight = row.weight(kTypicalScatterM2);
    const double redundancy = solution.redundancy(row);
    excess += square(weight) * (square(solution.residual_m(row)) - redundancy * row.noise_m2);
    weights += weight * redundancy;
    squared_weights += square(weight) * redundancy;
  }
  return {excess / squared_weights, std::sqrt(2 / squared_weights), square(weights) / squared_weights};
}

// That of the median grid, as far as it differs from a typical building's by more than its own error.
double usual_scatter_m2(std::span<const Scatter> scatters) {
  std::vector<double> values_m2;
  std::vector<double> sigmas_m2;
  for (const Scatter& scatter : scatters) {
    values_m2.push_back(scatter.value_m2);
    sigmas_m2.push_back(scatter.sigma_m2);
  }
  const double value_m2 = median(values_m2);
  const double sigma_m2 = median(sigmas_m2) / std::sqrt(static_cast<double>(scatters.size()));
  return std::clamp(kTypicalScatterM2, value_m2 - sigma_m2, value_m2 + sigma_m2);
}

// The horizontal covariance that an error of one metre on each range gives.
Mat2 dilution_of(std::span<const Row> rows, const Solution& solution) {
  Mat2 sum = Mat2::Zero();
  for (const Row& row : rows) {
    const Vec2 gain = solution.gain(row);
    sum += gain * gain.transpose();
  }
  return sum;
}

std::optional<SkyError> error_of(std::vector<Row>& rows, const Scatter& own, double usual_m2,
                                 const integrity::VenueLimits& limits) {
  if (rows.size() < kHorizontalStates + limits.wrong_satellites) return std::nullopt;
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
  const Solution whole = solve(rows, scatter_m2(own.value_m2));
  SatelliteErrors satellites;
  double venue_m2 = 0;
  for (const Row& row : rows) {
    const double gain = whole.gain(row).norm() / std::numbers::sqrt2;
    satellites.shown_m[row.bin] +=
        static_cast<float>(gain * row.residual_m / std::sqrt(whole.redundancy(row)));
    satellites.excess_m[row.bin] += static_cast<float>(gain * limits.shared_excess_m);
    venue_m2 += square(gain * limits.shared_excess_m);
  }

  // Solution separation: the satellites whose absence gives the widest level are left out, one by one.
  Solution rest = whole;
  for (int wrong = 0; wrong < limits.wrong_satellites; ++wrong) {
    if (!leave_out_worst(rows, rest, 0, [&](const Row& row) { return rest.overbound_without_m(row); }))
      return std::nullopt;
  }
  const Vec2 by_height_m = rest.covariance.block<2, 1>(0, 2) / kHeightSigmaM;
  const Mat2 lasting_m2 =
      scatter_m2(plain_m2) * dilution_of(rows, rest) + by_height_m * by_height_m.transpose();
  const double by_noise_m2 = square(kLastingSigmas) * (rest.horizontal_m2() - whole.horizontal_m2()).trace();
  const double lasting_apart_m = std::sqrt(std::max(rest.state.head<2>().squaredNorm() - by_noise_m2, 0.0));
  const double lasting_m = std::sqrt(relative_nav::major_variance(lasting_m2)) + lasting_apart_m / kSigmas;
  if (!std::isfinite(rest.overbound_m() + lasting_m + venue_m2 + satellites.shown_m.sum()))
    return std::nullopt;
  return SkyError{rest.overbound_m(), lasting_m, std::sqrt(venue_m2), satellites,
                  std::max(whole.by_height(), rest.by_height())};
}

}  // namespace

std::vector<std::optional<SkyError>> sky_errors(std::span<const std::vector<SkyRange>> grids,
                                                const integrity::VenueLimits& limits) {
  if (grids.empty()) return {};
  const bool is_crowd = has_faint_crowd(grids);
  std::vector<std::vector<Row>> rows;
  std::vector<Scatter> scatters;
  rows.reserve(grids.size());
  scatters.reserve(grids.size());
  for (const std::vector<SkyRange>& ranges : grids) {
    rows.push_back(rows_with_power(ranges, is_crowd && std::ranges::none_of(ranges, is_clear)));
    scatters.push_back(measure_scatter(rows.back(), limits.wrong_satellites));
  }
  const double usual_m2 = usual_scatter_m2(scatters);
  std::vector<std::optional<SkyError>> errors;
  errors.reserve(grids.size());
  for (std::size_t i = 0; i < grids.size(); ++i) {
    const bool is_lost = has_lost_signal(grids[i], rows[i]);
    std::optional<SkyError>& error = errors.emplace_back(error_of(rows[i], scatters[i], usual_m2, limits));
    if (error) error->has_lost_signal = is_lost;
  }
  return errors;
}

}  // namespace canopy::device
