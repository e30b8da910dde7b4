// Holds the errors of peaks and fixes against what the device states for them. Peaks are held to noise alone,
// and fixes to the edge of the integrity envelope: the worst echoes and excess paths, and one reflection that
// is as hard to tell from noise as can be. Hidden satellites are held to the thresholds of a peak.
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

struct Study {
  int devices;
  double level;
  int trials;
  bool knows_bits;

  void populate(Cluster& cluster) const {
    cluster.knows_bits = knows_bits;
    for (int i = 0; i < devices; ++i) cluster.add(level);
  }
};

void hold_hidden(const Study& study) {
  std::vector<double> raw;
  std::vector<double> deflections;
  for (int trial = 0; trial < study.trials; ++trial) {
    Cluster cluster(trial, some_sky(12));
    cluster.hidden = 6;
    study.populate(cluster);
    for (const JointImage& image : join(cluster.all(), cluster.hidden).images) {
      if (image.noise_sigma == 0) continue;
      raw.push_back(image.power / image.noise_sigma);
      deflections.push_back(image.deflection);
    }
  }
  fmt::print("{} images of noise\nin deviations:{}\nas deflection:{}\n", raw.size(), tails(raw),
             tails(deflections));
}

void hold_peaks(const Study& study) {
  std::vector<double> sigmas;
  double expected = 0;
  for (int trial = 0; trial < study.trials; ++trial) {
    Cluster cluster(trial);
    study.populate(cluster);
    for (const JointImage& image : join(cluster.all(), cluster.sky.size()).images) {
      if (!image.readable) continue;
      sigmas.push_back(std::abs(image.advance_m) / std::sqrt(image.advance_m2.overbound));
      expected += square(image.advance_m) / image.advance_m2.expected;
    }
  }
  fmt::print("{} peaks, error {:.2f} of expected; in overbounding sigmas:{}\n", sigmas.size(),
             std::sqrt(expected / static_cast<double>(sigmas.size())), tails(sigmas));
}

void hold_fixes(const Study& study) {
  std::mt19937_64 random(1);
  std::vector<double> ratios;
  std::vector<double> bounds;
  const double sigma_m = std::hypot(
      5, 1 / std::sqrt(study.devices * information(gps_shape(), study.level, 42, kTypicalScatterM2)));
  for (int trial = 0; trial < study.trials; ++trial) {
    Cluster cluster(trial, some_sky(7 + trial % 5));
    cluster.echo_delay_m = 30;
    for (double& excess_m : cluster.excess_m)
      excess_m = 4 * std::min(5.0, std::exponential_distribution<>()(random));
    cluster.excess_m[random() % cluster.sky.size()] +=
        std::uniform_real_distribution<>(0, 10 * sigma_m)(random);
    study.populate(cluster);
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
  using namespace canopy::device;
  const std::vector<std::string> words(argv + 1, argv + argc);
  const std::map<std::string, void (*)(const Study&)> studies{
      {"peaks", hold_peaks}, {"fixes", hold_fixes}, {"hidden", hold_hidden}};
  const bool is_coherent = words.size() == 5 && words[4] == "coherent";
  if ((words.size() != 4 && !is_coherent) || !studies.contains(words[0])) {
    fmt::print(stderr, "usage: tails_bench peaks|fixes|hidden DEVICES CN0_DBHZ TRIALS [coherent]\n");
    return 2;
  }
  const double level = std::pow(10, std::atof(argv[3]) / 10) * canopy::gnss::kBitS;
  studies.at(words[0])({std::atoi(argv[2]), level, std::atoi(argv[4]), is_coherent});
}
