#include "client/geoid.h"

#include <endian.h>
#include <fcntl.h>
#include <sys/mman.h>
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
constexpr int kHeaderWords = 10;
constexpr double kStepDeg = 0.25;
constexpr int kRows = 721;
constexpr int kColumns = 1440;

// Null if the file cannot be read. Its pages are shared by all processes, and stay in memory unless this one
// may lock no more.
const std::uint32_t* map_grid() {
  constexpr std::size_t kBytes = sizeof(std::uint32_t) * (kHeaderWords + kRows * kColumns);
  const os::Descriptor file(::open(kGridFile, O_RDONLY | O_CLOEXEC));
  if (::lseek(file.get(), 0, SEEK_END) != off_t{kBytes}) return nullptr;
  for (const int flag : {MAP_LOCKED, MAP_POPULATE}) {
    const void* grid = ::mmap(nullptr, kBytes, PROT_READ, MAP_SHARED | flag, file.get(), 0);
    if (grid != MAP_FAILED) return static_cast<const std::uint32_t*>(grid) + kHeaderWords;
  }
  return nullptr;
}

// NaN if the file cannot be read.
double node_m(int row, int column) {
  static const std::uint32_t* const grid = map_grid();
  return grid != nullptr ? std::bit_cast<float>(be32toh(grid[row * kColumns + column % kColumns])) : NAN;
}

}  // namespace

void load_geoid() { node_m(0, 0); }

std::optional<double> geoid_height_m(const gnss::Geodetic& place) {
  if (!(std::abs(place.lat_deg) <= 90 && std::abs(place.lon_deg) <= 180)) return std::nullopt;
  const double y = (place.lat_deg + 90) / kStepDeg;
  const double x = (place.lon_deg + 180) / kStepDeg;
  const int row = std::min(static_cast<int>(y), kRows - 2);
  const auto column = static_cast<int>(x);
  const auto along_m = [&](int at) {
    return std::lerp(node_m(at, column), node_m(at, column + 1), x - column);
  };
  const double height_m = std::lerp(along_m(row), along_m(row + 1), y - row);
  return std::isfinite(height_m) ? std::optional(std::round(height_m * 100) / 100) : std::nullopt;
}

std::optional<double> sea_level_height_m(const gnss::Geodetic& place) {
  const std::optional<double> geoid_m = geoid_height_m(place);
  return geoid_m ? std::optional(place.height_m - *geoid_m) : std::nullopt;
}

}  // namespace canopy::client
