#include "integrity/ride.h"

#include <algorithm>
#include <limits>

#include "base/types.h"

namespace canopy::integrity {
namespace {

// Satellites that lie across the way keep their power: this share of all at the envelope's speed. A slower
// vehicle keeps more, but goes less far.
constexpr double kKeptShare = 0.1;
constexpr double kMostKeptShare = 0.2;
constexpr double kPresenceSigmas = 3;
// So that those few cannot speak for the rest.
constexpr double kMostSatelliteSigmas = 2.2;
// The deviation of one device's power on one satellite from one epoch to the next, as a share of it.
constexpr double kFading = 0.35;
constexpr double kSigmas = 2;
constexpr double kMemoryEpochs = 10;
// A satellite that has grown stronger than this cannot make up for the loss of another.
constexpr double kMostRise = 2;
// A ride that starts anywhere in a gap leaves half of the power. The gap counts by degrees, and only well
// above that, so that noise does not carry the start across it.
constexpr double kPastGapFrom = 0.6;
constexpr double kPastGapTo = 0.8;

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

// How far a satellite's power in some blocks exceeds what a ride could have left of it.
struct Excess {
  double sum = 0;
  double variance = 0;

  // Adds the blocks from `from` to `to`, in one coherent sum if the signal allows it.
  void add(const Prompts& satellite, std::size_t from, std::size_t to) {
    const std::size_t step = satellite.is_coherent ? to - from : 1;
    const auto blocks = static_cast<double>(step);
    const double usual = satellite.usual * blocks;
    const double weight = usual / square(1 + kMostKeptShare * usual);
    for (; from + step <= std::min(to, satellite.values.size()); from += step) {
      std::complex<float> value;
      double fill = 0;
      for (std::size_t b = from; b < from + step; ++b) {
        value += satellite.values[b];
        fill += satellite.fills[b] / blocks;
      }
      const double ride_power = fill + kMostKeptShare * usual * square(fill);
      sum += weight * (std::norm(value) / blocks - ride_power);
      variance += square(weight * ride_power);
    }
  }
};

// Goes back from the window's end, `length` blocks at a time, until they hold more power than any ride could
// have left. Gives the first of those blocks.
std::size_t last_seen_from(std::span<const Prompts> satellites, std::size_t length) {
  std::size_t end = 0;
  for (const Prompts& satellite : satellites) end = std::max(end, satellite.values.size());
  std::vector<Excess> excesses(satellites.size());
  for (; end >= length; end -= length) {
    Excess all;
    for (std::size_t s = 0; s < satellites.size(); ++s) {
      excesses[s].add(satellites[s], end - length, end);
      all.sum += std::min(excesses[s].sum, kMostSatelliteSigmas * std::sqrt(excesses[s].variance));
      all.variance += excesses[s].variance;
    }
    if (all.sum > kPresenceSigmas * std::sqrt(all.variance)) return end - length;
  }
  return 0;
}

}  // namespace

double unseen_ride_s(std::span<const Power> powers, double usual, double window_s, double devices,
                     double gap_s) {
  const Ratio ratio = ratio_of(powers, devices);
  const double share = (ratio.value - kSigmas * ratio.sigma) / usual;
  const double before = std::clamp((share - kKeptShare) / (1 - kKeptShare), 0.0, 1.0);
  const double past_gap = std::clamp((before - kPastGapFrom) / (kPastGapTo - kPastGapFrom), 0.0, 1.0);
  return 1 - (window_s + past_gap * gap_s) * before;
}

double unseen_ride_s(std::span<const Prompts> satellites, double block_s) {
  // Short sums date the signal more finely, and long ones find a weaker one.
  std::size_t first = 0;
  for (const std::size_t length : {1, 3, 5}) first = std::max(first, last_seen_from(satellites, length));
  return 1 - static_cast<double>(first) * block_s;
}

double PowerMonitor::usual() const {
  constexpr double kLeastEpochs = 2;
  return epochs_ < kLeastEpochs ? std::numeric_limits<double>::infinity() : std::max(usual_, last_);
}

void PowerMonitor::learn(std::span<const Power> powers) {
  constexpr double kLeastUsual = 0.5;
  epochs_ = std::min(epochs_ + 1, kMemoryEpochs);
  last_ = ratio_of(powers, 1).value;
  usual_ += (std::max(last_, kLeastUsual) - usual_) / epochs_;
}

}  // namespace canopy::integrity
