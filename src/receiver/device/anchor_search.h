// Where a device looks for anchors while too few answer. Its fix may be false and its assistance rough, so
// every anchor of the city has its turn. A venue's turns come more often the nearer it is to either place, so
// that no number of far venues keeps a device from those around it.
#pragma once

#include <functional>

#include "device/anchor_ranges.h"

namespace canopy::device {

class AnchorSearch {
 public:
  struct Clues {
    Vec3 likely_ecef = Vec3::Zero();
    Vec3 assisted_ecef = Vec3::Zero();
    double assisted_limit_m = 0;
  };

  // The next `count` anchors to try, or fewer. The lists of those that are `heard` get half of the turns.
  std::vector<DeviceId> next(const ListedAnchors& listed, const Clues& clues,
                             std::span<const integrity::AnchorDisc> heard, int count,
                             const std::function<bool(DeviceId)>& may_try);

 private:
  // Tries are numbered from 1, and each list and anchor has the number of its last.
  std::int64_t tries_ = 0;
  std::map<int, std::int64_t> list_tried_;
  std::map<DeviceId, std::int64_t> anchor_tried_;
};

}  // namespace canopy::device
