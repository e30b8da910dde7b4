#include "timing/ephemeris_sync.h"

#include "gnss/lnav.h"
#include "timing/bit_sync.h"
#include "timing/time_belief.h"

namespace canopy::device {
namespace {

constexpr int kReachBits = kTimeReachMs / hal::kMsPerBlock;
constexpr int kShifts = 2 * kReachBits + 1;
constexpr int kWindowBits = gnss::KnownBits::kEnd - gnss::KnownBits::kFirst;
constexpr double kMostChangeEvidence = 2;

using ByShift = Eigen::Array<float, kShifts, 1>;

// The log-likelihoods of one bit's change, summed over the satellites for which each shift predicts it.
struct Fit {
  ByShift if_predicted = ByShift::Zero();
  ByShift if_random = ByShift::Zero();
  ByShift if_same = ByShift::Zero();

  // Satellites send much alike, such as the almanac and the high bits of small numbers. A chance match of
  // those is one event, however many satellites show it. So only what tells the satellites apart speaks for a
  // time.
  ByShift evidence() const { return if_predicted - if_random.max(if_same.abs()); }
};

}  // namespace

std::optional<int> find_ephemeris(const gnss::NavigationData& navigation, std::span<const BlockSeries> tracks,
                                  const Grid& grid) {
  const std::int64_t first =
      grid.reference.epoch * gnss::kBitsPerSecond + gnss::KnownBits::kFirst - kReachBits;
  if (std::abs(common_offset_hz(gps_tracks(tracks)).value_or(0)) >= kMostBitOffsetHz) return std::nullopt;
  std::vector<std::array<Fit, hal::kQuarters>> fits(kWindowBits);
  for (const BlockSeries& track : gps_tracks(tracks)) {
    // Element k + shift is for the window's bit k.
    const std::vector<int> predicted =
        gnss::known_changes(first, kWindowBits + kShifts, [&](std::int64_t subframe) {
          return gnss::lnav_data(gnss::record_on_air(navigation, track.id.prn, subframe), subframe);
        });
    for (const auto& [bit, changes] : read_changes({&track, 1}, grid, kMostChangeEvidence)) {
      const int k = bit - gnss::KnownBits::kFirst;
      if (k < 0 || k >= kWindowBits) continue;
      const ByShift signs = Eigen::Array<int, kShifts, 1>::Map(&predicted[k]).cast<float>();
      for (int q = 0; q < hal::kQuarters; ++q) {
        fits[k][q].if_predicted += signs * static_cast<float>(changes[q].if_same);
        fits[k][q].if_random += signs.abs() * static_cast<float>(changes[q].if_random);
        fits[k][q].if_same += signs.abs() * static_cast<float>(changes[q].if_same);
      }
    }
  }
  TimeScores scores;
  for (int q = 0; q < hal::kQuarters; ++q) {
    ByShift sums = ByShift::Zero();
    for (const auto& quarters : fits) sums += quarters[q].evidence();
    for (int shift = 0; shift < kShifts; ++shift)
      scores.add((shift - kReachBits) * hal::kMsPerBlock - q * hal::kMsPerQuarter, sums[shift]);
  }
  // The errors that were not tried score zero, as a time with no known bits does. Those that were share the
  // risk.
  const TimeScores::Best best = scores.best(kSubframeResolutionMs);
  if (best.score - best.runner_up < kCertainEvidence + std::log(kShifts * hal::kQuarters))
    return std::nullopt;
  return best.error_ms;
}

}  // namespace canopy::device
