#include "integrity/ride.h"

#include <algorithm>

#include "base/types.h"

namespace canopy::integrity {
namespace {

// Satellites that lie across the way keep their power: this share of all at the envelope's speed. A slower
// vehicle keeps more, but goes less far.
constexpr double kKeptShare = 0.1;
// The deviation of one device's power on one satellite from one epoch to the next, as a share of it.
constexpr double kFading = 0.35;
constexpr double kSigmas = 2;
constexpr double kMemoryEpochs = 10;
// A satellite that has grown stronger than this cannot make up for the loss of another.
constexpr double kMostRise = 2;

struct Ratio {
  double value = 0;
  double sigma = 1;
};

// Each satellite counts by how well its own ratio is known, so that a strong one cannot speak for the rest.
Ratio ratio_of(std::span<const Power> powers, double devices) {
  double sum = 0;
  double weights = 0;
  double variance = 0;
  for (const Power& power : powers) {
    if (!(power.expected > 0)) continue;
    const double noise = square(power.sigma / power.expected);
    const double weight = 1 / (noise + square(kFading));
    sum += weight * std::min(power.found / power.expected, kMostRise);
    weights += weight;
    variance += square(weight) * (noise + square(kFading) / devices);
  }
  return weights > 0 ? Ratio{sum / weights, std::sqrt(variance) / weights} : Ratio{};
}

}  // namespace

double unseen_ride_s(std::span<const Power> powers, double usual, double window_s, double devices) {
  const Ratio ratio = ratio_of(powers, devices);
  const double share = (ratio.value - kSigmas * ratio.sigma) / usual;
  return 1 - window_s * std::clamp((share - kKeptShare) / (1 - kKeptShare), 0.0, 1.0);
}

// Goes back from the window's end until the blocks hold more power than any ride could have left.
double unseen_ride_s(std::span<const BlockPowers> satellites, double block_s) {
  constexpr double kMostKeptShare = 0.3;
  constexpr double kPresenceSigmas = 3.5;
  std::size_t blocks = 0;
  for (const BlockPowers& satellite : satellites) blocks = std::max(blocks, satellite.powers.size());
  double sum = 0;
  double variance = 0;
  while (blocks-- > 0) {
    for (const BlockPowers& satellite : satellites) {
      if (blocks >= satellite.powers.size()) continue;
      const double fill = satellite.fills[blocks];
      const double ride_power = fill + kMostKeptShare * satellite.usual * square(fill);
      const double weight = satellite.usual / square(1 + kMostKeptShare * satellite.usual);
      sum += weight *
             (std::min<double>(satellite.powers[blocks], kMostRise * (3 + satellite.usual)) - ride_power);
      variance += square(weight * ride_power);
    }
    if (sum > kPresenceSigmas * std::sqrt(variance)) return 1 - static_cast<double>(blocks) * block_s;
  }
  return 1;
}

void PowerMonitor::learn(std::span<const Power> powers) {
  constexpr double kLeastUsual = 0.5;
  epochs_ = std::min(epochs_ + 1, kMemoryEpochs);
  usual_ += (std::max(ratio_of(powers, 1).value, kLeastUsual) - usual_) / epochs_;
}

}  // namespace canopy::integrity
