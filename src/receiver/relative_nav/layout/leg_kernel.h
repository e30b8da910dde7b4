// The normal equations of one device's place by its ranges, with vector instructions chosen at run time.
#pragma once

#include <array>

#include "base/types.h"

namespace canopy::relative_nav {

// The largest mean excess of a blocked pair that the envelope allows.
inline constexpr double kMostExcessM = 15;

// Rangings seen from the device, one in each lane. A lane without a share counts for nothing.
struct LegBlock {
  static constexpr std::size_t kLanes = 16;
  using Lanes = std::array<float, kLanes>;

  std::array<Lanes, 3> partner_m{};
  Lanes dt_s{};
  Lanes length_m{};
  Lanes variance_m2{};
  Lanes share{};
};

struct LegQuestion {
  Vec3 position_m;
  Vec2 drift_m_s;
  double bias_m;
  double slack_m2;  // is added to each variance
  // The third unknown is the height, the bias or neither.
  bool fits_height;
  bool fits_bias;
  bool ignores_long;  // ranges that are too long have no weight
};

struct LegNormals {
  Mat3 normal;
  Vec3 right;
};

// Each range has the weight with which least squares follows the slope of the envelope's loss: Cauchy's for a
// range that is too short, and for a long one the Gaussian's, which gives way to the exponential's at two
// deviations.
LegNormals leg_normals(std::span<const LegBlock> legs, const LegQuestion& question);

}  // namespace canopy::relative_nav
