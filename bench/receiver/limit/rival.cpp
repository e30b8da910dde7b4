#include <fmt/core.h>

#include "studies.h"

namespace canopy::limit {

void print_rival(const Effort& effort) {
  constexpr Handicaps kShared{.alignment = true, .lateness = true, .doppler = true};
  fmt::print(
      "Horizontal error in metres, median / p95, and the share of the aim's miss that was made up\n"
      "{:>8}{:>8}{:>22}{:>22}\n",
      "devices", "dB-Hz", "pooled signal", "pooled measurements");
  for (const int devices : {20, 60}) {
    for (const double cn0_dbhz : {5.0, 7.5, 10.0, 12.5, 17.5, 22.5, 27.5}) {
      fmt::print("{:8}{:8}", devices, cn0_dbhz);
      for (const Score& each :
           score(effort, {devices, cn0_dbhz}, kShared, {likeliest, from_solo_measurements})) {
        fmt::print("{:>22}", fmt::format("{:.1f} / {:.1f} ({:.0f}%)", each.median_m(), each.p95_m(),
                                         100 * each.followed_sum / each.error_m.count()));
      }
      fmt::print("\n");
      std::fflush(stdout);
    }
  }
}

}  // namespace canopy::limit
