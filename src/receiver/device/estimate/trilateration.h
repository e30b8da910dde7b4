// The likely place of a device by its ranges to anchors. It is no bound: integrity/anchor_region.h has that.
#pragma once

#include <optional>
#include <span>

#include "base/types.h"

namespace canopy::device {

// Points are east and north of any one origin.
struct LikelyPlace {
  Vec2 centre_m = Vec2::Zero();
  double radius95_m = 0;
};

struct AnchorRange {
  Vec2 anchor_m = Vec2::Zero();
  double range_m = 0;
  double moved_m = 0;  // the deviation of the device's move since the exchange
};

// The mean of the posterior, and the radius about it that holds 95%. Where the ranges fit two places, as
// beside a row of anchors, the radius takes in both unless `prior` decides. Nothing without ranges.
std::optional<LikelyPlace> trilaterate(std::span<const AnchorRange> ranges,
                                       const std::optional<LikelyPlace>& prior);

}  // namespace canopy::device
