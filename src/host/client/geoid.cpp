#include "client/geoid.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "os/descriptor.h"

namespace canopy::client {
namespace {

// After its header, the file has big-endian floats in rows from the south pole, each from 180 degrees west.
constexpr const char* kGridFile = "/usr/share/proj/egm96_15.gtx";
constexpr off_t kHeaderBytes = 40;
constexpr double kStepDeg = 0.25;
constexpr int kRows = 721;
constexpr int kColumns = 1440;

// NaN if the file cannot be read.
double node_m(int row, int column) {
  static const os::Descriptor file(::open(kGridFile, O_RDONLY | O_CLOEXEC));
  std::uint32_t bits = 0;
  const off_t at = kHeaderBytes + (off_t{row} * kColumns + column % kColumns) * off_t{sizeof bits};
  if (::pread(file.get(), &bits, sizeof bits, at) != sizeof bits) return NAN;
  return std::bit_cast<float>(be32toh(bits));
}

// The heights at the corners of one cell of the grid.
struct Cell {
  int row = -1;
  int column = -1;
  std::array<double, 4> corners_m{};  // south-west, south-east, north-west, north-east
};

}  // namespace

std::optional<double> geoid_height_m(const gnss::Geodetic& place) {
  if (!(std::abs(place.lat_deg) <= 90 && std::abs(place.lon_deg) <= 180)) return std::nullopt;
  const double y = (place.lat_deg + 90) / kStepDeg;
  const double x = (place.lon_deg + 180) / kStepDeg;
  const int row = std::min(static_cast<int>(y), kRows - 2);
  const auto column = static_cast<int>(x);
  // A cell is 28 km high, so a device seldom reads the disk again.
  thread_local Cell cell;
  if (cell.row != row || cell.column != column) {
    cell = {
        row,
        column,
        {node_m(row, column), node_m(row, column + 1), node_m(row + 1, column), node_m(row + 1, column + 1)}};
  }
  const auto& [south_west, south_east, north_west, north_east] = cell.corners_m;
  const double height_m = std::lerp(std::lerp(south_west, south_east, x - column),
                                    std::lerp(north_west, north_east, x - column), y - row);
  return std::isfinite(height_m) ? std::optional(std::round(height_m * 100) / 100) : std::nullopt;
}

std::optional<double> sea_level_height_m(const gnss::Geodetic& place) {
  const std::optional<double> geoid_m = geoid_height_m(place);
  return geoid_m ? std::optional(place.height_m - *geoid_m) : std::nullopt;
}

}  // namespace canopy::client
