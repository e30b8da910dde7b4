#include "acquisition/lattice.h"

#include <algorithm>

#include "correlation/shape.h"

namespace canopy::device {
namespace {

// Of a hexagonal lattice, in steps: the distance between its rows, and how far it reaches past a disc's rim.
constexpr double kRowPitch = std::numbers::sqrt3 / 2;
constexpr double kOverhang = 0.4;

}  // namespace

Vec2 lattice_point(int index) {
  constexpr double kStepM = kNearbyM / 2;
  static constexpr std::array<int, kLatticePoints> kEast{0, 1, 0, -1, 0, 1, -1, -1, 1, 2, 0, -2, 0};
  static constexpr std::array<int, kLatticePoints> kNorth{0, 0, 1, 0, -1, 1, 1, -1, -1, 0, 2, 0, -2};
  return kStepM * Vec2(kEast[index], kNorth[index]);
}

double clock_of_cell_m(int cell) {
  return (wrapped_cell(cell + kClockCells / 2) - kClockCells / 2.0) * kTapM;
}

Lattice::Lattice(const Sky& sky) {
  for (int index = 0; index < kLatticePoints; ++index) add(sky, lattice_point(index));
}

Lattice::Lattice(const Sky& sky, double radius_m, double step_m, double clock_limit_m, const Vec2& middle_m)
    : clocks_(clocks_within(clock_limit_m)) {
  const double reach = radius_m / step_m + kOverhang;
  const int most = static_cast<int>(reach / kRowPitch) + 1;
  for (int row = -most; row <= most; ++row) {
    for (int column = -most; column <= most; ++column) {
      const Vec2 steps(column + (row & 1) / 2.0, row * kRowPitch);
      if (steps.norm() <= reach) add(sky, middle_m + step_m * steps);
    }
  }
}

double Lattice::points_within(double radius_m, double step_m) {
  return kPi * square(radius_m / step_m + kOverhang) / kRowPitch;
}

int Lattice::clocks_within(double limit_m) {
  return static_cast<int>(std::min<double>(2 * std::ceil(limit_m / kTapM) + 1, kClockCells));
}

void Lattice::add(const Sky& sky, const Vec2& point_m) {
  points_.push_back(point_m);
  for (const Satellite& satellite : sky) {
    const long cell = std::lrint(satellite.direction.head<2>().dot(point_m) / kTapM) + first_clock();
    offsets_.push_back(static_cast<std::uint16_t>(wrapped_cell(cell)));
  }
}

}  // namespace canopy::device
