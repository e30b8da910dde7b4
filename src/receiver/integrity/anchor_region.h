// Where ranges to anchors leave a device. The region rests on no satellite signal, peer or layout.
//
// Blocked paths and wrong ranging only lengthen a range, so only noise makes one shorter than the distance to
// a sound anchor. A point's misfit is therefore
//
//   sum of (max(0, distance to the anchor - range) / deviation)^2
//
// over all anchors but the worst `wrong` of each list. The region holds the points whose misfit is within
// what noise gives the true place. For one anchor that is a disc, and for several it lies near their discs'
// overlap.
#pragma once

#include <optional>

#include "integrity/protection_level.h"

namespace canopy::integrity {

struct AnchorDisc {
  Vec3 ecef = Vec3::Zero();  // as it is signed
  double range_m = 0;        // with every allowance but that for noise
  int exchanges = 1;         // of which that is the mean
  int list = 0;              // the discs of one list must follow one another
  int wrong = 1;             // that the list allows for
};

class AnchorRegion {
 public:
  // Discs after the first this many are left out.
  static constexpr std::size_t kMostDiscs = 16;

  // Points are east and north of `origin_ecef`.
  AnchorRegion(const Vec3& origin_ecef, std::span<const AnchorDisc> discs);

  // For weighing which exchanges to ask for. A disc with none says nothing.
  void set_exchanges(std::size_t disc, int exchanges);

  // Whether some list has more discs than may be wrong. If not, every point is in the region.
  bool is_bounded() const { return most_misfit_ < kUnbounded; }
  // As a share of the most that a point of the region has.
  double misfit(const Vec2& point_m) const { return least_misfit(point_m, 0); }

  // No point of the region is further from the origin, or nearer to it. Nothing if the region is empty.
  std::optional<double> farthest_m() const { return is_bounded() ? extreme_m(1) : kUnbounded; }
  std::optional<double> nearest_m() const { return misfit(Vec2::Zero()) <= 1 ? 0 : extreme_m(-1); }
  // How far above or below the origin the device can be.
  double vertical_m() const;

 private:
  struct Disc : AnchorDisc {
    Vec3 centre_m;
  };

  void count_freedom();
  double least_misfit(const Vec2& centre_m, double within_m) const;
  template <typename Distance>
  double ball_limit_m(const Distance& to_centre_m) const;
  std::optional<double> extreme_m(double sign) const;

  std::vector<Disc> discs_;
  std::vector<std::size_t> list_ends_;
  double most_misfit_ = kUnbounded;
};

}  // namespace canopy::integrity
