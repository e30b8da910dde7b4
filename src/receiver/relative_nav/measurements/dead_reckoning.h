// Where a device's motion sensors say that it has walked, over the last few seconds.
#pragma once

#include "base/types.h"

namespace canopy::relative_nav {

constexpr double seconds(LocalNs ns) { return static_cast<double>(ns) * 1e-9; }

class DeadReckoning {
 public:
  // The mean velocity over the `span_s` that end at `at`. A sample that is not the newest is ignored.
  void add(LocalNs at, const Vec2& velocity_m_s, double span_s);

  // From an arbitrary origin. Past either end, the nearest velocity goes on for a while.
  Vec2 position_m(LocalNs at) const;
  // The mean over the `span_s` around `at`.
  Vec2 velocity_m_s(LocalNs at, double span_s) const;

 private:
  struct Sample {
    LocalNs at;
    Vec2 position_m;
    Vec2 velocity_m_s;  // since the sample before
  };

  std::vector<Sample> samples_;
};

}  // namespace canopy::relative_nav
