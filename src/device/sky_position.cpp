#include "device/sky_position.h"

#include <Eigen/LU>

#include "device/joint.h"
#include "device/statistics.h"

namespace canopy::device {
namespace {

constexpr double kLinearWithinM = 30;
constexpr double kMostStepM = 250;
constexpr int kMostPasses = 3;

// The power that the slices hold, over what their levels say. Each reference comes from the geometry, so a
// wrong scale would pull these positions towards that geometry and pass it off as evidence.
double power_scale(std::span<const NamedGrid* const> grids) {
  double power = 0;
  double level = 0;
  std::vector<double> levels;
  for (const NamedGrid* named : grids) {
    levels.clear();
    for (const Slice& slice : named->grid.slices) levels.push_back(slice.level);
    // One satellite through a window must not speak for the rest.
    const double most = 2 * median(levels);
    for (const Slice& slice : named->grid.slices) {
      const double weight = std::min(1.0, most / present_level(slice, named->grid));
      power += weight * slice.taps[hal::kPromptTap];
      level += weight * present_level(slice, named->grid);
    }
  }
  return level > 0 ? power / level : 0;
}

// What noise alone does to one grid's scale.
double scale_sigma(const Grid& grid) {
  double level = 1e-3;
  for (const Slice& slice : grid.slices) level += slice.level;
  return std::sqrt(static_cast<double>(grid.slices.size()) / (grid.looks + 1e-9)) / level;
}

std::optional<neighbourhood::SkyPosition> locate(const NamedGrid& named, const Sky& sky, double scale) {
  const Grid& grid = named.grid;
  Vec3 state = Vec3::Zero();  // east, north, clock
  Mat3 covariance;
  for (int pass = 0; pass < kMostPasses; ++pass) {
    Mat3 normal = 1e-9 * Mat3::Identity();
    Vec3 right = Vec3::Zero();
    for (const Slice& slice : grid.slices) {
      const auto satellite = std::ranges::find(sky, slice.id, &Satellite::id);
      if (satellite == sky.end()) continue;
      const Vec3 gradient(satellite->direction.x(), satellite->direction.y(), 1);
      const double level = scale * present_level(slice, grid);
      const Shape& shape = shape_of(slice.id.system, grid.band);
      const double weight = information(shape, level, slice.looks, kTypicalScatterM2, slice.gain);
      normal += weight * gradient * gradient.transpose();
      right += weight * shape.slice_slope_weights(gradient.dot(state)).dot(slice.taps) /
               (2 * shape.sharpness() * level) * gradient;
    }
    covariance = normal.inverse();
    const Vec3 step = covariance * right;
    state += step;
    // A weak grid's step is mostly noise, and to follow it further would only find a peak of the noise.
    if (step.norm() < kLinearWithinM || covariance.trace() > square(kLinearWithinM)) break;
  }
  const double sigma_m = std::sqrt((covariance(0, 0) + covariance(1, 1)) / 2);
  if (!(sigma_m < kMostStepM && state.norm() < kMostStepM + 4 * sigma_m)) return std::nullopt;
  return neighbourhood::SkyPosition{named.id.device, state.head<2>(), sigma_m};
}

}  // namespace

std::vector<neighbourhood::SkyPosition> sky_positions(std::span<const NamedGrid* const> grids,
                                                      const Reference& origin, const Sky& sky) {
  constexpr double kLeastScale = 0.4;
  std::vector<const NamedGrid*> chosen;
  std::vector<double> levels;
  for (const NamedGrid* named : grids) {
    if (named->grid.standing == Standing::kFollowing) continue;
    chosen.push_back(named);
    levels.push_back(named->loudness);
  }
  const double limit = kLoudRatio * median(levels);
  std::erase_if(chosen, [&](const NamedGrid* named) { return named->loudness > limit; });

  std::vector<neighbourhood::SkyPosition> positions;
  const double scale = power_scale(chosen);
  if (scale < kLeastScale) return positions;
  for (const NamedGrid* named : chosen) {
    // A grid that has lost its signal would seem to sit exactly on its reference.
    const double own_scale = power_scale({&named, 1});
    const double doubt = 3 * scale_sigma(named->grid);
    if (own_scale + doubt < scale / 2 || own_scale - doubt > 2 * scale) continue;
    if (auto position = locate(*named, sky, scale)) {
      position->position_m += origin.offset_to(named->grid.reference).head<2>();
      positions.push_back(*position);
    }
  }
  return positions;
}

}  // namespace canopy::device
