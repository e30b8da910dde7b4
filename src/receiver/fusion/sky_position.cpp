#include "fusion/sky_position.h"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>

#include "base/statistics.h"
#include "fusion/joint.h"
#include "fusion/sky_error.h"
#include "relative_nav/math/planar.h"

namespace canopy::device {
namespace {

// One step along the slope is good this far from a pilot's peak, and further from GPS's.
constexpr double kLinearWithinM = 25;
constexpr int kMostSteps = 3;
// A slice holds no peak beyond this.
constexpr double kMostStepM = 250;
// GPS's wide peaks lead the way if they put the grid this many deviations from its reference.
constexpr double kElsewhereSigmas = 3;
// A range's weight falls from this many deviations on, so that a reflection does not move the position.
constexpr double kOutlierSigmas = 2.5;
// Echoes and shadowing move a slice's power by this share from one epoch to the next.
constexpr double kFading = 0.3;
// With less of the expected power, slices are aimed at the wrong place, and would seem to confirm it.
constexpr double kLeastPowerShare = 0.5;
// A satellite is dark if it has less than this share of the level of its system's best quarter, which
// is about where a level has its floor. Fading alone darkens fewer than four in ten at most times.
constexpr double kDarkShare = 0.3;
constexpr double kLeastShownShare = 0.6;
// Among so many positions, a false lock is one outlier of the layout, and the bound leaves out two or more.
constexpr std::size_t kLeastCrowd = 10;

// The stated variances count as this many ranges, which steadies the factor where a grid has few.
constexpr double kPriorRanges = 2;

struct Reading {
  const Slice* slice;
  const Shape* shape;
  std::size_t satellite;
  Vec3 gradient;  // of the advance, by east, north and clock
  double level;
  double weight;
  double record_offset_m;
  double noise_sigma;
  double residual_m = 0;

  // Where in the slice the peak lies, if the grid's sender is this far from its reference.
  double advance_m(const Vec3& state) const { return gradient.dot(state) + record_offset_m; }
};

// The power that slices hold, over what their levels say.
struct PowerShare {
  double value = 0;
  double sigma = 1e3;

  // The likelier of all and none. Grids too faint to tell answer for each other, through their common scale.
  bool is_there() const { return value > kLeastPowerShare || sigma > kLeastPowerShare; }
};

struct Fit {
  const NamedGrid* named;
  std::span<Reading> readings;
  Vec3 state = Vec3::Zero();  // east, north and clock, from the grid's reference
  Mat3 covariance = Mat3::Identity();
  PowerShare at_reference{};

  // In the direction that is worst known.
  double sigma_m() const { return std::sqrt(relative_nav::major_variance(covariance.topLeftCorner<2, 2>())); }
};

bool is_wide(const Reading& reading) { return !reading.shape->has_side_peaks(); }

double power_at(const Reading& reading, const Vec3& state) {
  const Taps& taps = reading.slice->taps;
  const double advance_m = reading.advance_m(state);
  return advance_m == 0 ? taps[hal::kPromptTap] : reading.shape->slice_value_weights(advance_m).dot(taps);
}

// Appends to `readings`, which must have room, since earlier fits point into it.
Fit read(const NamedGrid& named, const Sky& sky, std::vector<Reading>& readings) {
  const std::size_t first = readings.size();
  // Both are in the order of their ids.
  for (auto satellite = sky.begin(); const Slice& slice : named.grid.slices) {
    while (satellite != sky.end() && satellite->id < slice.id) ++satellite;
    if (satellite == sky.end()) break;
    const double level = present_level(slice, named.grid);
    if (satellite->id != slice.id || !(level > 0 && slice.looks > 0)) continue;
    const Shape& shape = shape_of(slice.id.system, named.grid.band);
    const double record_offset_m = named.grid.record_offset_m(slice);
    if (std::abs(record_offset_m) > shape.readable_reach_m()) continue;
    readings.push_back({&slice,
                        &shape,
                        static_cast<std::size_t>(satellite - sky.begin()),
                        {satellite->direction.x(), satellite->direction.y(), 1},
                        level,
                        information(shape, level, slice.looks, kTypicalScatterM2, slice.gain),
                        record_offset_m,
                        slice.noise_sigma()});
  }
  return {&named, std::span(readings).subspan(first)};
}

// The normal equations of east, north and clock.
class Normals {
 public:
  void add(const Reading& reading, double weight) {
    const Vec2 way = reading.gradient.head<2>();
    const Vec2 weighted = weight * way;
    squares_ += weighted.cwiseProduct(way);
    cross_ += weighted.x() * way.y();
    by_clock_ += weighted;
    weights_ += weight;
  }
  Mat3 covariance() const {
    Mat3 normal;
    normal << squares_.x(), cross_, by_clock_.x(), cross_, squares_.y(), by_clock_.y(), by_clock_.transpose(),
        weights_;
    return (normal + 1e-9 * Mat3::Identity()).inverse();
  }

 private:
  Vec2 squares_ = Vec2::Zero();
  Vec2 by_clock_ = Vec2::Zero();
  double cross_ = 0;
  double weights_ = 0;
};

Mat3 covariance_of(std::span<const Reading> readings) {
  Normals normals;
  for (const Reading& reading : readings) normals.add(reading, reading.weight);
  return normals.covariance();
}

// A slice that has lost its power has no slope, which would pass for a peak in its middle. So each counts as
// much as it does for the position, in the direction that is worst known: under a ride, the satellites across
// the way keep their power and say nothing of it.
PowerShare power_share(std::span<const Reading> readings, const Vec3& state) {
  const Mat3 covariance = covariance_of(readings);
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(covariance.topLeftCorner<2, 2>());
  const Vec3 response = covariance.leftCols<2>() * axes.eigenvectors().col(1);
  double sum = 0;
  double weights = 0;
  double variance = 0;
  for (const Reading& reading : readings) {
    const double weight = reading.weight * square(response.dot(reading.gradient));
    const double by_level = weight / reading.level;
    sum += by_level * power_at(reading, state);
    weights += weight;
    variance +=
        square(by_level) * (1 + 2 * (reading.slice->gain - 1) * reading.level) / reading.slice->looks +
        square(weight * kFading);
  }
  return weights > 0 ? PowerShare{sum / weights, std::sqrt(variance) / weights} : PowerShare{};
}

// Moves the state by the residuals, which are left as they are after the move. Returns the move's length.
double solve(Fit& fit, std::span<Reading> readings, bool robust) {
  Normals normals;
  Vec3 right = Vec3::Zero();
  for (const Reading& reading : readings) {
    const double sigmas2 = reading.weight * square(reading.residual_m) * (1 / square(kOutlierSigmas));
    const double weight = robust ? reading.weight / (1 + square(sigmas2)) : reading.weight;
    normals.add(reading, weight);
    right += weight * reading.residual_m * reading.gradient;
  }
  fit.covariance = normals.covariance();
  const Vec3 step = fit.covariance * right;
  fit.state += step;
  for (Reading& reading : readings) reading.residual_m -= reading.gradient.dot(step);
  return step.norm();
}

// `scale` corrects the levels. Each reference comes from the geometry, so a wrong scale would pull the
// position towards that geometry and pass it off as evidence.
void climb(Fit& fit, std::span<Reading> readings, double scale) {
  for (int step = 0; step < kMostSteps; ++step) {
    for (Reading& reading : readings) {
      reading.residual_m =
          reading.shape->slice_slope_weights(reading.advance_m(fit.state)).dot(reading.slice->taps) /
          (2 * reading.shape->sharpness() * scale * reading.level);
    }
    // A weak grid's step is mostly noise, and to follow it further would only find a peak of the noise.
    if (solve(fit, readings, false) < kLinearWithinM || fit.sigma_m() > kLinearWithinM / 2) return;
  }
}

// False if the grid holds no signal to place it by.
bool locate(Fit& fit, double scale) {
  const std::span<Reading> wide(fit.readings.begin(),
                                std::partition(fit.readings.begin(), fit.readings.end(), is_wide));
  const auto has_power = [&](std::span<const Reading> readings) {
    // A weak grid's own estimate lies wherever its noise has most power.
    const bool moved =
        fit.state.norm() > std::max(kLinearWithinM, kElsewhereSigmas * std::sqrt(fit.covariance.trace()));
    return power_share(readings, moved ? fit.state : Vec3::Zero()).is_there();
  };
  if (!fit.at_reference.is_there()) {
    climb(fit, wide, scale);
    if (!has_power(fit.readings)) fit.readings = wide;
    if (!has_power(fit.readings)) return false;
  }
  const auto end = std::remove_if(fit.readings.begin(), fit.readings.end(), [](const Reading& reading) {
    return reading.slice->taps.maxCoeff() + reading.noise_sigma < kLeastPowerShare * reading.level;
  });
  fit.readings = {fit.readings.begin(), end};
  climb(fit, fit.readings, scale);
  return fit.sigma_m() < kMostStepM && fit.state.norm() < kMostStepM + kElsewhereSigmas * fit.sigma_m();
}

// The ionosphere, a venue's excess paths and the systems' time offsets are the same for all, but each grid
// weighs its satellites differently. Taking them out first leaves them no way into the differences.
void remove_shared_errors(std::span<Fit> fits, std::size_t satellites) {
  std::vector<double> sums_m(satellites);
  std::vector<double> weights(satellites, 1 / kTypicalScatterM2);
  for (const Fit& fit : fits) {
    for (const Reading& reading : fit.readings) {
      const bool is_far = reading.weight * square(reading.residual_m) > square(2 * kOutlierSigmas);
      sums_m[reading.satellite] +=
          is_far ? std::copysign(2 * kOutlierSigmas * std::sqrt(reading.weight), reading.residual_m)
                 : reading.weight * reading.residual_m;
      weights[reading.satellite] += reading.weight;
    }
  }
  for (std::size_t s = 0; s < satellites; ++s) sums_m[s] /= weights[s];
  for (Fit& fit : fits) {
    for (Reading& reading : fit.readings) reading.residual_m -= sums_m[reading.satellite];
    solve(fit, fit.readings, true);
  }
}

// Of the residuals of one of `count` grids, each of which has helped to set the shared errors.
double freedom_of(const Fit& fit, std::size_t count) {
  const double own_share = 1 / std::max(2.0, static_cast<double>(count));
  return std::max(0.0, static_cast<double>(fit.readings.size()) - 3) * (1 - own_share);
}

// How much worse a typical grid's ranges fit than their weights say, as under a venue's strong echoes.
double variance_factor(std::span<const Fit> fits) {
  std::vector<double> factors;
  for (const Fit& fit : fits) {
    double chi2 = 0;
    for (const Reading& reading : fit.readings)
      chi2 += std::min(reading.weight * square(reading.residual_m), square(2 * kOutlierSigmas));
    factors.push_back((chi2 + kPriorRanges) / (freedom_of(fit, fits.size()) + kPriorRanges));
  }
  return factors.empty() ? 1 : ranked(factors, factors.size() / 2);
}

// A false lock lines up a part of the satellites, and the levels of the others sink. A wall does the same,
// and one grid cannot tell the two apart.
bool shows_most_of_sky(const Fit& fit, const Sky& sky) {
  std::ptrdiff_t sought = 0;
  std::ptrdiff_t shown = 0;
  for (const gnss::System system : gnss::kSystems) {
    std::vector<double> levels;
    for (const Reading& reading : fit.readings) {
      if (reading.slice->id.system == system) levels.push_back(reading.level);
    }
    if (levels.empty()) continue;
    const double least = kDarkShare * ranked(levels, levels.size() - 1 - levels.size() / 4);
    sought +=
        std::ranges::count_if(sky, [&](const Satellite& satellite) { return satellite.id.system == system; });
    shown += std::ranges::count_if(levels, [&](double level) { return level > least; });
  }
  return static_cast<double>(shown) >= kLeastShownShare * static_cast<double>(sought);
}

std::vector<std::optional<relative_nav::SkyError>> errors_of(std::span<const Fit> fits, const Sky& sky) {
  std::vector<SkyRange> ranges;
  std::vector<std::span<const SkyRange>> grids;
  std::size_t count = 0;
  for (const Fit& fit : fits) count += fit.readings.size();
  ranges.reserve(count);
  grids.reserve(fits.size());
  for (const Fit& fit : fits) {
    for (const Reading& reading : fit.readings) {
      const double sigmas = 1 / reading.noise_sigma;
      ranges.push_back({reading.slice->id, sky[reading.satellite].direction, reading.residual_m,
                        1 / reading.weight - kTypicalScatterM2, sigmas * reading.level,
                        sigmas * power_at(reading, fit.state)});
    }
    grids.emplace_back(std::span(ranges).last(fit.readings.size()));
  }
  return sky_errors(grids, venue_limits(sky));
}

}  // namespace

std::vector<relative_nav::SkyPosition> sky_positions(std::span<const NamedGrid* const> grids,
                                                     const Reference& origin, const Sky& sky,
                                                     SkyErrors wanted) {
  std::size_t slices = 0;
  for (const NamedGrid* named : grids) slices += named->grid.slices.size();
  std::vector<Reading> readings;
  readings.reserve(slices);
  std::vector<Fit> fits;
  fits.reserve(grids.size());
  double scale = 0;
  double weights = 1e-6;
  for (const NamedGrid* named : grids) {
    if (named->grid.lock_state == LockState::kFollowing) continue;
    Fit& fit = fits.emplace_back(read(*named, sky, readings));
    const PowerShare share = fit.at_reference = power_share(fit.readings, Vec3::Zero());
    if (share.sigma < kLeastPowerShare / 2 && !share.is_there()) continue;
    const double weight = 1 / square(share.sigma);
    scale += weight * std::min(share.value, 1 + kElsewhereSigmas * share.sigma);
    weights += weight;
  }
  scale /= weights;
  if (scale < kLeastPowerShare) return {};
  std::vector<Fit> located;
  located.reserve(fits.size());
  for (Fit& fit : fits) {
    if (locate(fit, scale)) located.push_back(fit);
  }
  remove_shared_errors(located, sky.size());
  const double factor = std::sqrt(variance_factor(located));

  std::vector<std::optional<relative_nav::SkyError>> errors;
  if (wanted == SkyErrors::kStated) errors = errors_of(located, sky);

  std::vector<relative_nav::SkyPosition> positions;
  positions.reserve(located.size());
  for (std::size_t i = 0; i < located.size(); ++i) {
    const Fit& fit = located[i];
    Reference reference = fit.named->grid.reference;
    reference.advance_clock(fit.state.z() / kLightSpeed);
    const Vec3 aim_m = origin.offset_to(reference);
    positions.push_back({fit.named->id.device, fit.state.head<2>() + aim_m.head<2>(), factor * fit.sigma_m(),
                         reference.middle, errors.empty() ? std::nullopt : errors[i], reference.velocity_m_s,
                         aim_m.z(),
                         fit.named->grid.lock_state == LockState::kConfirmed &&
                             (located.size() >= kLeastCrowd || shows_most_of_sky(fit, sky)),
                         freedom_of(fit, located.size())});
  }
  return positions;
}

}  // namespace canopy::device
