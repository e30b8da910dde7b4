#include "device/estimate/trilateration.h"

#include <Eigen/Geometry>
#include <algorithm>
#include <numeric>
#include <vector>

#include "base/work.h"

namespace canopy::device {
namespace {

// A range is noisy, often too long by a blocked path or another floor, and of no use if its anchor has been
// moved. These suit real Wi-Fi, of whose ranges a third to a half are blocked by 10 m, and one wrong anchor
// in eight.
constexpr double kNoiseM = 2;
constexpr double kBlockedShare = 0.5;
constexpr double kBlockedExcessM = 11;
constexpr double kWildDensity = 0.125 / 80;
// The last estimate shares the errors of these ranges, which persist, and a ride may have left it behind.
constexpr double kPriorWidening = 1.5;
constexpr double kLostPriorWeight = 0.003;

constexpr std::size_t kSide = 24;
constexpr int kMostPasses = 3;
constexpr double kFineStepM = 2;
constexpr double kKeptShare = 0.995;

struct Cell {
  Vec2 at_m;
  double weight;
};

double density(double excess_m, double sigma_m) {
  const double bell = std::exp(-excess_m * excess_m / (2 * sigma_m * sigma_m));
  const double blocked = excess_m < 0 ? bell / 2 : std::exp(-excess_m / kBlockedExcessM) * (1 - bell / 2);
  return (1 - kBlockedShare) * bell / (sigma_m * std::sqrt(2 * kPi)) +
         kBlockedShare * blocked / kBlockedExcessM + kWildDensity;
}

// A coarse grid widens each range by half a step, so that no narrow peak falls between its cells.
std::vector<Cell> weigh(const Eigen::AlignedBox2d& box, std::span<const AnchorRange> ranges,
                        const std::optional<LikelyPlace>& prior) {
  const Vec2 step_m = box.sizes() / kSide;
  std::vector<Cell> cells;
  for (std::size_t row = 0; row < kSide; ++row) {
    for (std::size_t column = 0; column < kSide; ++column) {
      const Vec2 index(static_cast<double>(column) + 0.5, static_cast<double>(row) + 0.5);
      cells.push_back({box.min() + step_m.cwiseProduct(index), 1});
    }
  }
  for (const AnchorRange& range : ranges) {
    const double sigma_m = std::hypot(kNoiseM + 0.01 * range.range_m, range.moved_m, step_m.maxCoeff() / 2);
    for (Cell& cell : cells)
      cell.weight *= density(range.range_m - (cell.at_m - range.anchor_m).norm(), sigma_m);
  }
  if (prior) {
    const double sigma_m = std::hypot(kPriorWidening * prior->radius95_m / 2, step_m.maxCoeff() / 2);
    for (Cell& cell : cells)
      cell.weight *=
          std::exp(-(cell.at_m - prior->centre_m).squaredNorm() / (2 * sigma_m * sigma_m)) + kLostPriorWeight;
  }
  work::count_us(0.012, cells.size() * (ranges.size() + 4));
  return cells;
}

// The first cells that hold this share of the weight.
std::span<const Cell> holding(std::span<const Cell> cells, double share) {
  double left = share * std::accumulate(cells.begin(), cells.end(), 0.0,
                                        [](double sum, const Cell& cell) { return sum + cell.weight; });
  std::size_t count = 0;
  while (count < cells.size() && (count == 0 || left > 0)) left -= cells[count++].weight;
  return cells.first(count);
}

// Either of the two shortest ranges may be wild, so the box takes in both discs.
Eigen::AlignedBox2d first_box(std::span<const AnchorRange> ranges) {
  std::vector<AnchorRange> nearest(ranges.begin(), ranges.end());
  std::ranges::sort(nearest, {}, &AnchorRange::range_m);
  nearest.resize(std::min<std::size_t>(ranges.size(), 2));
  Eigen::AlignedBox2d box;
  for (const AnchorRange& range : nearest) {
    const Vec2 reach_m = Vec2::Constant(std::max(range.range_m, 0.0) + 3 * (kNoiseM + range.moved_m));
    box.extend(range.anchor_m - reach_m).extend(range.anchor_m + reach_m);
  }
  return box;
}

}  // namespace

std::optional<LikelyPlace> trilaterate(std::span<const AnchorRange> ranges,
                                       const std::optional<LikelyPlace>& prior) {
  if (ranges.empty()) return std::nullopt;
  Eigen::AlignedBox2d box = first_box(ranges);
  std::vector<Cell> cells = weigh(box, ranges, prior);
  for (int pass = 1; pass < kMostPasses && box.sizes().maxCoeff() > kFineStepM * kSide; ++pass) {
    std::ranges::sort(cells, std::greater(), &Cell::weight);
    const Vec2 step_m = box.sizes() / kSide;
    Eigen::AlignedBox2d likely;
    for (const Cell& cell : holding(cells, kKeptShare))
      likely.extend(cell.at_m - step_m).extend(cell.at_m + step_m);
    if (likely.volume() > box.volume() / 2) break;
    box = likely;
    cells = weigh(box, ranges, prior);
  }
  Vec2 sum_m = Vec2::Zero();
  double total = 0;
  for (const Cell& cell : cells) {
    sum_m += cell.weight * cell.at_m;
    total += cell.weight;
  }
  if (!(total > 0)) return std::nullopt;
  const Vec2 centre_m = sum_m / total;
  std::ranges::sort(cells, {}, [&](const Cell& cell) { return (cell.at_m - centre_m).squaredNorm(); });
  return LikelyPlace{centre_m,
                     (holding(cells, 0.95).back().at_m - centre_m).norm() + box.sizes().norm() / kSide / 2};
}

}  // namespace canopy::device
