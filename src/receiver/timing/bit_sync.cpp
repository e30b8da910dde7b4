#include "timing/bit_sync.h"

#include "gnss/lnav.h"

namespace canopy::device {
namespace {

constexpr int kBitMs = hal::kMsPerBlock;
constexpr int kReachBits = kTimeReachMs / kBitMs;
constexpr Epoch kSubframeS = gnss::kBitsPerSubframe / gnss::kBitsPerSecond;

constexpr double kEdgeMemory = 0.97;  // for each epoch
constexpr double kMostBitEvidence = 2;
// Satellites send the same bits in the almanac and the first two words. A chance match is then one event, and
// not one for each satellite.
constexpr double kCommonShare = 0.25;
// A window holds about 17 known changes. If a fade hid the true ones, a few others could fit by chance.
constexpr double kLeastChanges = 8;

// Those that the time alone gives, which are the same for all satellites, if it may be so many subframes off.
std::vector<int> known_changes(std::int64_t first, int count, std::int64_t subframes_off = 0) {
  const auto changes_from = [&](std::int64_t bit) {
    return gnss::known_changes(bit, count,
                               [](std::int64_t subframe) { return gnss::lnav_data(nullptr, subframe); });
  };
  std::vector<int> changes = changes_from(first - subframes_off * gnss::kBitsPerSubframe);
  for (std::int64_t off = 1 - subframes_off; off <= subframes_off; ++off) {
    std::ranges::transform(changes, changes_from(first + off * gnss::kBitsPerSubframe), changes.begin(),
                           [](int a, int b) { return a == b ? a : 0; });
  }
  return changes;
}

// With the time's doubt, the known bits arrive in the epoch before a subframe starts and in the two from
// then.
constexpr Epoch kSubframeEpochs = 3;
Epoch place_in_subframe(Epoch epoch) { return (epoch + 1) % kSubframeS; }

// A 20 ms sum that starts off the edge loses power whenever the bit changes. The first harmonic of the power
// over four starts points at the edge. But at 37 Hz off the carrier, a change in the middle of the sum adds
// power, and the harmonic points half a bit away. So the carrier's offset is taken out first.
std::complex<double> edge_evidence(const BlockSeries& track, double level, double offset_hz) {
  std::array<std::complex<float>, 2 * hal::kQuarters> unturn{};
  for (std::size_t q = 0; q < unturn.size(); ++q)
    unturn[q] = std::polar(1.0, -2 * kPi * offset_hz * static_cast<double>(q * hal::kMsPerQuarter) * 1e-3);
  std::array<double, hal::kQuarters> power{};
  for (std::size_t b = 1; b < track.blocks.size(); ++b) {
    if (track.blocks[b - 1].fill < 1 || track.blocks[b].fill < 1) continue;
    std::complex<float> sum;
    for (int q = 0; q < hal::kQuarters; ++q) sum += track.blocks[b - 1].quarters[q] * unturn[q];
    for (int q = 0; q < hal::kQuarters; ++q) {
      power[q] += std::norm(sum);
      sum += track.blocks[b].quarters[q] * unturn[q + hal::kQuarters] -
             track.blocks[b - 1].quarters[q] * unturn[q];
    }
  }
  return std::complex<double>(power[0] - power[2], power[3] - power[1]) * level / (3 * square(1 + level));
}

// The levels take seconds to follow a signal that has gone, and would give its noise the weight of that
// signal.
bool has_lost_signal(const Grid& grid) {
  constexpr double kLeastSigmas = 8;
  constexpr double kLeastShare = 0.25;
  double expected = 0;
  double seen = 0;
  for (const Slice& slice : grid.slices) {
    expected += slice.looks * square(slice.level);
    seen += slice.looks * slice.level * slice.taps[hal::kPromptTap];
  }
  return expected > square(kLeastSigmas) && seen < kLeastShare * expected;
}

// Scores each time error, a quarter apart, by how well the known changes fit there.
void score_changes(const Changes& changes, Epoch epoch, std::int64_t subframes_off, TimeScores& scores) {
  if (changes.empty()) return;
  const int first = changes.begin()->first - kReachBits;
  const std::vector<int> predicted = known_changes(
      epoch * gnss::kBitsPerSecond + first, changes.rbegin()->first + kReachBits - first + 1, subframes_off);
  std::array<std::array<double, 2 * kReachBits + 1>, hal::kQuarters> sums{};
  for (const auto& [bit, quarters] : changes) {
    std::array<double, hal::kQuarters> if_unknown{};
    for (int q = 0; q < hal::kQuarters; ++q) {
      const double if_common = log_cosh(quarters[q].if_same);
      if_unknown[q] = quarters[q].if_random +
                      std::log(1 - kCommonShare + kCommonShare * std::exp(if_common - quarters[q].if_random));
    }
    for (int bits = -kReachBits; bits <= kReachBits; ++bits) {
      const int known = predicted[bit + bits - first];
      for (int q = 0; q < hal::kQuarters && known != 0; ++q)
        sums[q][bits + kReachBits] += known * quarters[q].if_same - if_unknown[q];
    }
  }
  constexpr int kHalfQuarterMs = hal::kMsPerQuarter / 2;
  for (int q = 0; q < hal::kQuarters; ++q) {
    for (int bits = -kReachBits; bits <= kReachBits; ++bits) {
      for (int near_ms = -kHalfQuarterMs; near_ms <= kHalfQuarterMs; ++near_ms)
        scores.add(bits * kBitMs - q * hal::kMsPerQuarter + near_ms, sums[q][bits + kReachBits]);
    }
  }
}

}  // namespace

double edge_prior(std::complex<double> edge, int error_ms) {
  // The edge's model is rough, and must not rule out a time that other evidence shows clearly.
  constexpr double kLeast = -8;
  return std::max((edge * std::polar(1.0, -error_ms * kEdgeRadPerMs)).real() - std::abs(edge), kLeast);
}

int known_bit_change(std::int64_t bit) { return bit < 1 ? 0 : known_changes(bit, 1).front(); }

void BitSync::observe(std::span<const BlockSeries> tracks, const Grid& grid, bool needs_count) {
  const Epoch epoch = grid.reference.epoch;
  const std::span<const BlockSeries> gps = gps_tracks(tracks);
  const bool reads_bits = place_in_subframe(epoch) < kSubframeEpochs;
  const double offset_hz = common_offset_hz(gps).value_or(0);
  const bool is_tuned = std::abs(offset_hz) < kMostBitOffsetHz;
  if (!reads_bits || seen_to_ != epoch - 1) {
    subframe_.clear();
    other_subframe_.clear();
    seen_from_ = epoch;
  }
  if (reads_bits) seen_to_ = epoch;
  edge_ *= kEdgeMemory;
  double information = 0;
  for (const BlockSeries& track : gps) {
    const std::optional<double> seen = level_in(grid, track.id);
    if (!seen) continue;
    const double level = *seen;
    const double own_hz = level >= kLeastTurnedLevel ? common_offset_hz({&track, 1}).value_or(offset_hz)
                          : is_tuned                 ? 0
                                                     : offset_hz;
    if (!has_lost_signal(grid)) edge_ += edge_evidence(track, level, own_hz);
    information += change_information(level);
  }
  if (!reads_bits) return;
  const Changes changes = read_changes(tracks, grid, kMostBitEvidence);
  score_changes(changes, epoch, 0, subframe_);
  if (needs_count) score_changes(changes, epoch, kMostMovedSubframes, other_subframe_);
  least_score_ = kLeastChanges * std::min(information, -std::log(kCommonShare / 2));
}

// A clock that is whole subframes off predicts a third of the changes wrong, which would hide the start.
double BitSync::score(int error_ms) const {
  constexpr double kLogOddsOfOther = -2;
  return other_subframe_.empty()
             ? subframe_.at(error_ms)
             : std::max(subframe_.at(error_ms), other_subframe_.at(error_ms) + kLogOddsOfOther);
}

std::optional<TimeProposal> BitSync::subframe(Epoch epoch, std::complex<double> pooled_edge) const {
  // Before each time has had its turn at the known bits, one that a few other bits happen to fit would win.
  if (!ends_subframe_start(epoch) || seen_to_ != epoch || seen_from_ == epoch) return std::nullopt;
  TimeScores posterior;
  for (int ms = -kTimeReachMs; ms <= kTimeReachMs; ++ms)
    posterior.add(ms, score(ms) + edge_prior(pooled_edge, ms));
  const TimeScores::Best best = posterior.best(kSubframeResolutionMs);
  if (score(best.error_ms) < least_score_) return std::nullopt;
  double near = 0;
  double elsewhere = 1e-30;
  for (int ms = -kTimeReachMs; ms <= kTimeReachMs; ++ms)
    (std::abs(ms - best.error_ms) <= kBitMs / 2 ? near : elsewhere) +=
        std::exp(posterior.at(ms) - best.score);
  // How much likelier this vote is if it is right than if any one other bit is. To be the least bad of all
  // proves nothing, so the bits must also fit better than random ones would.
  const double weight = std::min(std::log(near / elsewhere * 2 * kReachBits), score(best.error_ms) + 1);
  return TimeProposal{best.error_ms, std::max(weight, 0.0)};
}

bool BitSync::starts_subframe(Epoch epoch) { return epoch % kSubframeS == 0; }

bool BitSync::ends_subframe_start(Epoch epoch) { return place_in_subframe(epoch) == kSubframeEpochs - 1; }

Epoch BitSync::subframe_evidence_from(Epoch epoch) { return epoch - kSubframeEpochs + 1; }

void BitSync::shift(std::int64_t ms) {
  edge_ *= std::polar(1.0, -static_cast<double>(ms) * kEdgeRadPerMs);
  subframe_.shift(ms);
  other_subframe_.shift(ms);
  // Errors that were out of reach have no score.
  if (std::abs(ms) > kTimeReachMs / 4) seen_to_ = 0;
}

}  // namespace canopy::device
