// Holds the errors of peaks and fixes against what the device states for them, on noise alone.
// Usage: tails_bench DEVICES CN0_DBHZ TRIALS
#include <fmt/format.h>

#include "device/cluster.h"
#include "device/gate.h"
#include "device/statistics.h"

int main(int argc, char** argv) {
  using namespace canopy;
  using namespace canopy::device;
  if (argc != 4) {
    fmt::print(stderr, "usage: tails_bench DEVICES CN0_DBHZ TRIALS\n");
    return 2;
  }
  const int devices = std::atoi(argv[1]);
  const double level = std::pow(10, std::atof(argv[2]) / 10) * gnss::kBitS;
  const int trials = std::atoi(argv[3]);
  std::vector<double> sigmas;
  std::vector<double> deflections;
  double expected = 0;
  double worst_fix = 0;
  for (int trial = 0; trial < trials; ++trial) {
    Cluster cluster(trial);
    cluster.truth_m = {20, -10, 0};
    for (int i = 0; i < devices; ++i) cluster.add(level);
    const Joint joint = join(cluster.all(), cluster.sky.size());
    for (std::size_t s = 0; s < cluster.sky.size(); ++s) {
      const JointImage& image = joint.images[s];
      if (!image.readable) continue;
      const double error_m = image.advance_m - cluster.sky[s].direction.dot(cluster.truth_m);
      sigmas.push_back(std::abs(error_m) / std::sqrt(image.advance_m2.overbound));
      deflections.push_back(image.deflection);
      expected += square(error_m) / image.advance_m2.expected;
    }
    const auto fix = cluster.fix(cluster.all());
    if (fix && has_signal(joint)) worst_fix = std::max(worst_fix, cluster.error_m(*fix) / fix->bound_h_m);
  }
  const auto count = static_cast<double>(sigmas.size());
  const auto tail = [&](double share) {
    return ranked(sigmas, static_cast<std::size_t>(count * (1 - share)));
  };
  fmt::print("{} peaks at {:.1f} sigma: error is {:.2f} of expected\n", count, median(deflections),
             std::sqrt(expected / count));
  fmt::print(
      "over the overbound: 1e-2 {:.2f}, 1e-3 {:.2f}, 1e-4 {:.2f}, 1e-5 {:.2f} (a Gaussian has 2.58, 3.29, "
      "3.89, 4.42)\n",
      tail(1e-2), tail(1e-3), tail(1e-4), tail(1e-5));
  fmt::print("worst fix: {:.2f} of its bound\n", worst_fix);
}
