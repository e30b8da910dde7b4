#include <fmt/core.h>

#include "studies.h"

namespace canopy::limit {

void print_curve(const Effort& effort) {
  constexpr double kStepDb = 2.5;
  constexpr int kSteps = 12;
  fmt::print("devices,cn0_dbhz,receiver,median_m,p95_m,availability\n");
  for (const int devices : {1, 20, 60, 200}) {
    // A lone device gives few fixes, and a crowd takes long.
    Effort scaled = effort;
    if (devices == 1) scaled.worlds *= 8;
    if (devices == 200) scaled.worlds = (scaled.worlds + 1) / 2;
    for (int step = 0; step <= kSteps; ++step) {
      const Setup setup{devices, step * kStepDb};
      const auto row = [&](const char* receiver, const Score& errors, const check::Rate& available) {
        fmt::print("{},{},{},{:.2f},{:.2f},{:.4f}\n", devices, setup.cn0_dbhz, receiver, errors.median_m(),
                   errors.p95_m(), available.value());
      };
      // Availability needs a bound, and only the device's estimator has one.
      const std::vector<Score> limit = score(scaled, setup, {}, {likeliest, as_device});
      row("limit", limit[0], limit[1].available);
      const Score real = score_devices(scaled, setup);
      row("device", real, real.available);
      std::fflush(stdout);
    }
  }
}

}  // namespace canopy::limit
