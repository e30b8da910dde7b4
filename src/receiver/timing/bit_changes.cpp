#include "timing/bit_changes.h"

namespace canopy::device {
namespace {

constexpr double kBitGain = 1.5;  // 2 for a steady signal of exactly the expected level

void add_changes(const BlockSeries& track, double level, double most, Changes& changes) {
  const std::complex<float> turn = bit_turn(track, level);
  std::array<std::complex<float>, hal::kQuarters> before{};
  for (std::size_t b = 0; b + 1 < track.blocks.size(); ++b) {
    const auto sums = staggered_sums(track.blocks[b], track.blocks[b + 1]);
    auto& here = changes[track.blocks[b].bit];
    for (int q = 0; q < hal::kQuarters; ++q) {
      const double product = (std::conj(before[q] * turn) * sums[q]).real();
      const double evidence = std::clamp(kBitGain * level / (1 + 2 * level) * product, -most, most);
      here[q].if_same += evidence;
      here[q].if_random += log_cosh(evidence);
    }
    before = sums;
  }
}

}  // namespace

double log_cosh(double x) { return std::abs(x) + std::log1p(std::exp(-2 * std::abs(x))) - std::numbers::ln2; }

std::array<std::complex<float>, hal::kQuarters> staggered_sums(const Block& block, const Block& next) {
  std::array<std::complex<float>, hal::kQuarters> sums{block.taps[hal::kPromptTap]};
  for (int q = 1; q < hal::kQuarters; ++q)
    sums[q] = sums[q - 1] + next.quarters[q - 1] - block.quarters[q - 1];
  return sums;
}

std::span<const BlockSeries> gps_tracks(std::span<const BlockSeries> tracks) {
  return {tracks.begin(), std::ranges::find_if(tracks, [](const BlockSeries& track) {
            return track.id.system != gnss::System::kGps;
          })};
}

std::complex<float> bit_turn(const BlockSeries& track, double level) {
  const double hz = level >= kLeastTurnedLevel ? common_offset_hz({&track, 1}).value_or(0) : 0;
  return std::polar(1.0F, static_cast<float>(2 * kPi * hz * gnss::kBitS));
}

std::optional<double> level_in(const Grid& grid, gnss::SatelliteId id) {
  const auto slice = std::ranges::find(grid.slices, id, &Slice::id);
  if (slice == grid.slices.end()) return std::nullopt;
  return std::max<double>(slice->level, 0.5 * slice->taps[hal::kPromptTap]);
}

double change_information(double level) { return kBitGain * square(level) / (2 + 4 * level); }

Changes read_changes(std::span<const BlockSeries> tracks, const Grid& grid, double most) {
  const std::span<const BlockSeries> gps = gps_tracks(tracks);
  const bool is_tuned = std::abs(common_offset_hz(gps).value_or(0)) < kMostBitOffsetHz;
  Changes changes;
  for (const BlockSeries& track : gps) {
    const std::optional<double> level = level_in(grid, track.id);
    if (level && (is_tuned || *level >= kLeastTurnedLevel)) add_changes(track, *level, most, changes);
  }
  return changes;
}

}  // namespace canopy::device
