// Holds the errors of peaks and fixes against what the device states for them. Peaks are held to noise alone,
// and fixes to the edge of the integrity envelope: the worst echoes and excess paths, and one reflection that
// is as hard to tell from noise as can be.
#include <fmt/format.h>

#include "base/statistics.h"
#include "fusion/gate.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

std::string tails(std::vector<double>& values) {
  std::string text;
  const auto count = static_cast<double>(values.size());
  for (double share = 1e-2; share * count >= 0.9; share /= 10) {
    text +=
        fmt::format("  {:.0e}: {:.2f}", share, ranked(values, static_cast<std::size_t>(count * (1 - share))));
  }
  return text;
}

void hold_peaks(int devices, double level, int trials) {
  std::vector<double> sigmas;
  double expected = 0;
  for (int trial = 0; trial < trials; ++trial) {
    Cluster cluster(trial);
    for (int i = 0; i < devices; ++i) cluster.add(level);
    for (const JointImage& image : join(cluster.all(), cluster.sky.size()).images) {
      if (!image.readable) continue;
      sigmas.push_back(std::abs(image.advance_m) / std::sqrt(image.advance_m2.overbound));
      expected += square(image.advance_m) / image.advance_m2.expected;
    }
  }
  fmt::print("{} peaks, error {:.2f} of expected; in overbounding sigmas:{}\n", sigmas.size(),
             std::sqrt(expected / static_cast<double>(sigmas.size())), tails(sigmas));
}

void hold_fixes(int devices, double level, int trials) {
  std::mt19937_64 random(1);
  std::vector<double> ratios;
  std::vector<double> bounds;
  const double sigma_m =
      std::hypot(5, 1 / std::sqrt(devices * information(gps_shape(), level, 42, kTypicalScatterM2)));
  for (int trial = 0; trial < trials; ++trial) {
    Cluster cluster(trial, some_sky(7 + trial % 5));
    cluster.echo_delay_m = 30;
    for (double& excess_m : cluster.excess_m)
      excess_m = 4 * std::min(5.0, std::exponential_distribution<>()(random));
    cluster.excess_m[random() % cluster.sky.size()] +=
        std::uniform_real_distribution<>(0, 10 * sigma_m)(random);
    for (int i = 0; i < devices; ++i) cluster.add(level);
    const Gated gated = gate(cluster.all(), cluster.sky);
    const auto fix = cluster.fix(gated.kept);
    if (!fix || !(fix->bound_h_m <= kWidestBoundM)) continue;
    ratios.push_back(cluster.error_m(*fix) / fix->bound_h_m);
    bounds.push_back(fix->bound_h_m);
  }
  fmt::print("{} fixes, median bound {:.0f} m; error over bound:{}\n", ratios.size(), median(bounds),
             tails(ratios));
}

}  // namespace
}  // namespace canopy::device

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr, "usage: tails_bench peaks|fixes DEVICES CN0_DBHZ TRIALS\n");
    return 2;
  }
  const auto hold =
      std::string_view(argv[1]) == "peaks" ? canopy::device::hold_peaks : canopy::device::hold_fixes;
  hold(std::atoi(argv[2]), std::pow(10, std::atof(argv[3]) / 10) * canopy::gnss::kBitS, std::atoi(argv[4]));
}
