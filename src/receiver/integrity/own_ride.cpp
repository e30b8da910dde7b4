// Tests each speed and direction of a ride against the own window's blocks. Each block gives a log-likelihood
// ratio of "the signal is where it was" to "the ride is under way", whose exponential has a mean of at most 1
// during the ride. By Markov's inequality the blocks of a true ride add up to more than L with a chance of at
// most exp(-L). The ride therefore lasts no longer than the longest stretch whose sum stays under L.
#include <algorithm>
#include <array>
#include <numeric>

#include "gnss/signal.h"
#include "integrity/older_ride.h"
#include "integrity/ride.h"
#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// Fading and shadowing can make a satellite this much stronger than usual.
constexpr double kMostRise = 2;
// A pilot's phase is predicted from its earlier blocks, with this correlation between neighbours. One that is
// this far off turns against the prediction.
constexpr float kPilotCorrelation = 0.9F;
constexpr double kTurningHz = 12;
// A GPS carrier that is this far off keeps at most half of its usual power, even after the largest rise.
constexpr double kHalvedHz = 31;
// A ride can also cover a part of the block before its stretch. One that stops can cover a part of the block
// after it too, and GPS blocks are staggered by up to one more.
constexpr int kStartBlocks = 1;
constexpr int kHoleBlocks = 3;

constexpr int kTests = kSectors * (kSpeedsMS.size() - 1);
// A row for each block of the second. A satellite has two columns, which a test weighs.
using Terms = Eigen::Matrix<float, gnss::kBitsPerSecond, Eigen::Dynamic>;
using Weights = Eigen::Matrix<float, Eigen::Dynamic, kTests>;
using Sums = std::array<float, gnss::kBitsPerSecond + 1>;  // of a test's ratios before each block

// The most power that a satellite keeps in a block, as a share of the usual, if it is at least this far off.
double kept_share(double offset_hz) {
  const double phase = kPi * std::max(offset_hz, 1.0) * gnss::kBitS;
  const double share =
      offset_hz < kMainLobeHz ? square(std::sin(phase) / phase) : std::min(kSidelobeShare, 1 / square(phase));
  return std::min(kMostRise * share, 1.0);
}

// The columns of a GPS satellite are its power in each block, and whether that block is there.
void fill_gps_terms(const Prompts& satellite, Eigen::Ref<Terms> terms) {
  for (int b = 0; b < std::min<int>(terms.rows(), std::ssize(satellite.values)); ++b) {
    if (const auto& value = satellite.values[b]) terms.row(b) << std::norm(*value), 1;
  }
}

// The ratio of two complex Gaussians, with the usual power and with the kept one.
Eigen::Vector2f gps_weights(const Prompts& satellite, double offset_hz) {
  const double riding = 1 + satellite.floor + kept_share(offset_hz) * satellite.highest;
  const double present = std::max(1 + satellite.floor + satellite.usual, riding);
  return Vec2(1 / riding - 1 / present, -std::log(present / riding)).cast<float>();
}

// A Kalman filter predicts each block of a pilot. The first column is its ratio against a pilot that has left
// the main lobe. The second is against one that keeps its power and turns, and only asks for the predicted
// phase.
void fill_pilot_terms(const Prompts& satellite, Eigen::Ref<Terms> terms) {
  const auto usual = static_cast<float>(satellite.usual);
  const auto lost = static_cast<float>(1 + kept_share(kMainLobeHz) * satellite.highest);
  const auto turning = static_cast<float>(1 + satellite.highest);
  const float kept = kPilotCorrelation * kPilotCorrelation;
  std::complex<float> mean;
  float variance = usual;
  for (int b = 0; b < std::min<int>(terms.rows(), std::ssize(satellite.values)); ++b) {
    if (const auto& value = satellite.values[b]) {
      const float power = std::norm(*value);
      const float miss = std::norm(*value - mean);
      const float spread = std::max(1 + variance, lost);
      terms.row(b) << power / lost - miss / spread - std::log(spread / lost), (power - miss) / turning;
      mean += variance / (1 + variance) * (*value - mean);
      variance /= 1 + variance;
    }
    mean *= kPilotCorrelation;
    variance = kept * variance + (1 - kept) * usual;
  }
}

Eigen::Vector2f pilot_weights(double offset_hz) {
  if (offset_hz >= kMainLobeHz) return {1, 0};
  return {0, offset_hz >= kTurningHz ? 1 : 0};
}

Eigen::Vector2f weights_of(const Prompts& satellite, double offset_hz) {
  return satellite.is_coherent ? pilot_weights(offset_hz) : gps_weights(satellite, offset_hz);
}

// The least speed towards or away from a satellite, as a share of a ride's, over each sector.
std::array<double, kSectors> least_closing(const Vec2& direction) {
  std::array<double, kSectors> shares{};
  for (int k = 0; k < kSectors; ++k) {
    const double first = closing(direction, k);
    const double second = closing(direction, k + 1);
    if (first * second > 0) shares[k] = std::min(std::abs(first), std::abs(second));
  }
  return shares;
}

// The most blocks at the window's end that do not exclude a ride.
int last_stretch(const Sums& sums, int blocks) {
  int start = 0;
  while (start < blocks && sums[blocks] - sums[start] > kStartLimit) ++start;
  return blocks - start;
}

// The most neighbouring blocks, anywhere in the window, that a ride explains as well as the signal does. A
// ride that starts and stops within one second has a prior under the risk, so its limit is 0.
int longest_stretch(const Sums& sums, int blocks) {
  // The least of the sums from each block on rises, so one pass finds each start's furthest end.
  Sums least = sums;
  for (int b = blocks; b > 0; --b) least[b - 1] = std::min(least[b - 1], least[b]);
  int longest = 0;
  for (int start = 0; start + longest < blocks; ++start) {
    while (start + longest < blocks && least[start + longest + 1] <= sums[start]) ++longest;
  }
  return longest;
}

// A satellite's ratios over the whole window.
Presence presence_of(const Prompts& satellite, const Eigen::Vector2f& sums) {
  const double near_hz = satellite.is_coherent ? kTurningHz : kHalvedHz;
  return {satellite.direction, near_hz, sums.dot(weights_of(satellite, near_hz)),
          sums.dot(weights_of(satellite, kMainLobeHz))};
}

}  // namespace

OwnRide own_ride(std::span<const Prompts> satellites, double from_s, const Vec2& velocity_m_s) {
  Terms terms = Terms::Zero(gnss::kBitsPerSecond, 2 * std::ssize(satellites));
  Weights weights(terms.cols(), kTests);
  std::vector<Presence> presences;
  presences.reserve(satellites.size());
  for (Eigen::Index column = 0; const Prompts& satellite : satellites) {
    (satellite.is_coherent ? fill_pilot_terms : fill_gps_terms)(satellite, terms.middleCols(column, 2));
    const std::array<double, kSectors> shares = least_closing(satellite.direction);
    for (int test = 0; test < kTests; ++test) {
      const double offset_hz =
          kSpeedsMS[test / kSectors + 1] * shares[test % kSectors] / gnss::kWavelengthM - kHiddenHz;
      weights.block<2, 1>(column, test) = weights_of(satellite, offset_hz);
    }
    presences.push_back(presence_of(satellite, terms.middleCols(column, 2).colwise().sum()));
    column += 2;
  }
  const Eigen::Matrix<float, gnss::kBitsPerSecond, kTests> ratios = terms * weights;

  const auto blocks = static_cast<int>(std::lround((1 - from_s) / gnss::kBitS));
  OwnRide ride{.reach_m = kSpeedsMS.back() * (1 - from_s),
               .older = older_ride(presences),
               .from_s = from_s,
               .velocity_m_s = velocity_m_s};
  for (int test = 0; test < kTests; ++test) {
    const std::size_t speed = test / kSectors;
    Sums sums{};
    std::partial_sum(ratios.col(test).begin(), ratios.col(test).end(), sums.begin() + 1);
    const int stretch =
        std::max(last_stretch(sums, blocks) + kStartBlocks, longest_stretch(sums, blocks) + kHoleBlocks);
    const double top_m_s = speed == 0 ? most_change_m_s(velocity_m_s) : kSpeedsMS[speed];
    ride.reach_m = std::max(ride.reach_m, top_m_s * std::min(stretch * gnss::kBitS, 1.0));
  }
  return ride;
}

}  // namespace canopy::integrity
