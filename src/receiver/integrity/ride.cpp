#include "integrity/ride.h"

#include <algorithm>
#include <limits>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// Satellites that lie across the way keep their power: this share of all at the envelope's speed. A slower
// vehicle keeps more, but goes less far.
constexpr double kKeptShare = 0.1;
// The deviation of one device's power on one satellite from one epoch to the next, as a share of it.
constexpr double kFading = 0.35;
// Noise passes this with a chance of 5e-4, which is an eighth of a ride's risk over its prior.
constexpr double kSigmas = 3.3;
constexpr double kMemoryEpochs = 10;
// A satellite that has grown stronger than this cannot make up for the loss of another.
constexpr double kMostRise = 2;
// A steady pool's trends pass this in one epoch of 3,000.
constexpr double kUnsteadySigmas = 4;
// No measured power shows that all of the signal came before a ride.
constexpr double kMostBefore = 0.99;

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

// The two changes share the middle third, so their sum and their difference are independent, with these
// variances.
bool is_steady(std::span<const Span> grids, double squared_shares) {
  double slope = 0;
  double bend = 0;
  for (const Span& grid : grids) {
    slope += grid.share * (grid.trend[1] + grid.trend[0]);
    bend += grid.share * (grid.trend[1] - grid.trend[0]);
  }
  constexpr double kRounding = 2.0 / 12;
  return square(slope) / (1 + kRounding) + square(bend) / (3 + kRounding) <
         square(kUnsteadySigmas) * squared_shares;
}

}  // namespace

double most_change_m_s(const Vec2& velocity_m_s) {
  const double speed_m_s = velocity_m_s.norm();
  const double vehicle_m_s = speed_m_s > kWalkingMS ? speed_m_s + kWalkingMS : 0;
  return kEnvelope.ride_m_s + vehicle_m_s;
}

double pool_ride_m(std::span<const Power> powers, double usual, std::span<const Span> grids,
                   const Vec2& velocity_m_s, double since_s) {
  const double change_m_s = most_change_m_s(velocity_m_s);
  double squared_shares = 0;
  for (const Span& grid : grids) squared_shares += square(grid.share);
  const Ratio ratio = ratio_of(powers, 1 / squared_shares);
  // A fade that has just ended can make up for any loss, so a window that is not steady shows nothing.
  if (!is_steady(grids, squared_shares)) return change_m_s;
  const double share = (ratio.value - kSigmas * ratio.sigma) / usual;
  double kept = kKeptShare;
  for (const Span& grid : grids) kept += grid.may_be_repeated ? (1 - kKeptShare) * grid.share : 0;
  if (kept >= kMostBefore) return change_m_s;
  const double before = std::min((share - kept) / (1 - kept), kMostBefore);
  const auto taken_by = [&](double time_s) {
    double taken = 0;
    for (const Span& grid : grids)
      taken += grid.share * std::clamp((time_s - grid.from_s) / (grid.to_s - grid.from_s), 0.0, 1.0);
    return taken;
  };
  // Bisects for the earliest time by which the grids had taken that share of their signal.
  double start_s = 0;
  for (double step_s = 0.5; step_s > 1e-3; step_s /= 2) {
    if (taken_by(start_s + step_s) < before) start_s += step_s;
  }
  // A ride may as well have taken the first of the signal, and then all of the gaps before it.
  double ended_s = 0;
  for (const Span& grid : grids)
    ended_s += grid.share * std::lerp(grid.to_s, grid.from_s, std::max(before, 0.0));
  return std::max(change_m_s * std::max(1 - start_s, ended_s - since_s), kSlowestSeenMS);
}

double older_pool_ride_m_s(std::span<const Power> powers, std::span<const Vec2> directions) {
  // A weak peak may be a Doppler sidelobe of a satellite that is as strong as the strongest.
  double sidelobe = 0;
  for (const Power& power : powers) sidelobe = std::max(sidelobe, kSidelobeShare * power.found);
  std::vector<Presence> satellites;
  satellites.reserve(powers.size());
  for (std::size_t s = 0; s < powers.size(); ++s) {
    const auto& [found, expected, sigma] = powers[s];
    if (!(sigma > 0 && expected > sidelobe)) continue;
    // The ratio of two Gaussians, about the expected power and about the sidelobe's.
    const double ratio = (expected - sidelobe) * (found - (expected + sidelobe) / 2) / square(sigma);
    satellites.push_back({.direction = directions[s], .lost_ratio = ratio});
  }
  return older_ride(satellites).speed_m_s;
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
