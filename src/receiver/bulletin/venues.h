// What a bulletin says of the operator's venues.
#pragma once

#include <string>

#include "bulletin/anchor_list.h"
#include "gnss/geodesy.h"

namespace canopy::bulletin {

inline constexpr std::size_t kMostNameBytes = 255;
inline constexpr std::size_t kMostFloors = 200;
inline constexpr double kMostRadiusM = 60'000;

struct Floor {
  std::string name;
  double height_m = 0;  // of its surface, above the ellipsoid
};

struct Venue {
  std::string name;
  gnss::Geodetic place;  // its middle, roughly
  double radius_m = 0;   // all of it lies within this of `place`, horizontally
  std::vector<Floor> floors{};
  AnchorList anchors{};
};
using Venues = std::vector<Venue>;

// Why a bulletin cannot carry the venue, if so.
std::optional<std::string> fault_of(const Venue& venue);
// Takes venues without a fault. Places and heights are rounded to a centimetre, and radii up to a metre.
Bytes encode_venues(const Venues& venues);
std::optional<Venues> decode_venues(ByteView content);

}  // namespace canopy::bulletin
