#include <fmt/core.h>

#include "simulation/workers.h"
#include "studies.h"

namespace canopy::limit {
namespace {

constexpr double kStepDb = 2.5;
constexpr int kLevels = 13;
// The slowest first, so that the threads end together.
constexpr std::array kSizes{200, 60, 20, 1};
constexpr int kSizeWithBits = 60;

std::string rows_of(Effort effort, const Setup& setup) {
  effort.threads = 1;
  const auto row = [&](const char* receiver, const Score& errors, const check::Rate& available) {
    return fmt::format("{},{},{},{:.2f},{:.2f},{:.4f}\n", setup.devices, setup.cn0_dbhz, receiver,
                       errors.median_m(), errors.p95_m(), available.value());
  };
  // Availability needs a bound, and only the device's estimator has one.
  const std::vector<Score> limit = score(effort, setup, {}, {likeliest, as_device});
  const Score real = score_devices(effort, setup);
  std::string rows = row("limit", limit[0], limit[1].available) + row("device", real, real.available);
  if (setup.devices != kSizeWithBits) return rows;
  return rows;
}

}  // namespace

void print_curve(const Effort& effort) {
  std::vector<std::string> rows(kSizes.size() * kLevels);
  simulation::Workers(effort.threads).for_each(rows.size(), [&](std::size_t point) {
    rows[point] =
        rows_of(effort, {kSizes.at(point / kLevels), static_cast<double>(point % kLevels) * kStepDb});
  });
  fmt::print("devices,cn0_dbhz,receiver,median_m,p95_m,availability\n");
  for (const std::string& row : rows) fmt::print("{}", row);
}

}  // namespace canopy::limit
