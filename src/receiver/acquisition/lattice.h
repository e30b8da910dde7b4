// The candidate places of a search, and how far each shifts every satellite's code.
#pragma once

#include "acquisition/score_kernels.h"
#include "correlation/sky.h"

namespace canopy::device {

// Every search covers a square lattice of 300 m around its centre, whose points peers know by their numbers.
inline constexpr int kLatticePoints = 13;
inline constexpr double kNearbyM = 300;
Vec2 lattice_point(int index);

constexpr int wrapped_cell(long cell) { return static_cast<int>(cell & (kClockCells - 1)); }
// Cells in the upper half are late signals.
double clock_of_cell_m(int cell);

class Lattice {
 public:
  // The numbered points, at every clock.
  explicit Lattice(const Sky& sky);
  // A hexagonal lattice that covers a disc, at the clocks within `clock_limit_m`.
  Lattice(const Sky& sky, double radius_m, double step_m, double clock_limit_m = INFINITY,
          const Vec2& middle_m = Vec2::Zero());
  // About how many points that has.
  static double points_within(double radius_m, double step_m);
  static int clocks_within(double limit_m);

  // East and north of the centre.
  std::span<const Vec2> points() const { return points_; }
  // For each point, each satellite's cell at the first clock.
  std::span<const std::uint16_t> offsets() const { return offsets_; }
  int first_clock() const { return clocks_ < kClockCells ? -clocks_ / 2 : 0; }
  int clocks() const { return clocks_; }
  // The cells whose noise is roughly independent.
  double cells() const { return static_cast<double>(points_.size()) * clocks_ / 2; }

 private:
  void add(const Sky& sky, const Vec2& point_m);

  int clocks_ = kClockCells;
  std::vector<Vec2> points_;
  std::vector<std::uint16_t> offsets_;
};

}  // namespace canopy::device
