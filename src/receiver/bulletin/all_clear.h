// What a receiver at a surveyed place says of the ionosphere over it in one epoch. It is the content of a
// signed item, whose time of issue is the end of that epoch. docs/formats.md gives the bytes.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "gnss/geodesy.h"

namespace canopy::bulletin {

// By this age, what a storm may have added takes away most of what an all-clear gains.
inline constexpr int kAllClearLifeS = 30;

// Each vector is a plane, as gnss::plane_gradient() has it: the vertical delay overhead in metres, and its
// slopes to the east and to the north in metres a degree.
struct AllClear {
  gnss::Geodetic place;
  double radius_m = 0;    // of the region about that place for which it speaks
  bool is_clear = false;  // every satellite fits a calm ionosphere. Otherwise the statement is a warning
  Vec3 plane = Vec3::Zero();
  // The plane's error is a bias of at most `bias`, plus a Gaussian that independent errors of `sigma` cover.
  Vec3 sigma = Vec3::Ones();
  Vec3 bias = Vec3::Zero();
  double bend_m_deg = 0;  // the deviation of the vertical delay from the plane, for each degree from overhead
};

Bytes encode(const AllClear& statement);
// Nothing if it is cut short, or has a number that no receiver would state. Later versions may append to it.
std::optional<AllClear> decode_all_clear(ByteView content);

}  // namespace canopy::bulletin
