#include "device/deepener.h"

#include "device/statistics.h"

namespace canopy::device {
namespace {

// In the power of a 20 ms block: 1 is 17 dB-Hz. Stronger signals lose little to squaring.
constexpr double kWeakBelow = 0.5;
constexpr double kHysteresis = 1.3;
constexpr double kLevelGain = 0.2;
// The bits can be read once the sheets' levels add up to about this.
constexpr double kPooledLevel = 4;
constexpr int kMostTurns = 4;
constexpr std::size_t kLeastPeers = 8;
// With this many neighbours the link is full, and ranging and its reports give up bytes for the sheets. The
// weaker the signal, the less the geometry's error counts beside its noise.
constexpr std::size_t kCrowd = 40;
constexpr std::array<int, kMostTurns + 1> kRangingsByTurns = {hal::kRangingsPerSecond, 6, 5, 4, 3};
// Less than this is lost in a grid's rounding.
constexpr float kLeastLooksRatio = 1.1F;

}  // namespace

void Deepener::begin(Epoch epoch, const std::optional<Reference>& reference) {
  if (reference) offset_ = tuner_.begin(epoch, -reference->clock_rate * gnss::kCarrierHz);
  epoch_ = epoch;
  sheets_.clear();
}

void Deepener::hear(DeviceId sender, const link::SharedGrid& shared) {
  if (shared.epoch != epoch_ || sheets_.size() == kMostSheets) return;
  if (auto sheet = coherent::decode_sheet(shared.payload)) sheets_.emplace(sender, std::move(*sheet));
}

SheetPlan Deepener::plan(std::size_t peers, std::size_t neighbours) const {
  if (!weak_ || peers < kLeastPeers) return {};
  const double share = kPooledLevel / (typical_level_ * static_cast<double>(peers));
  const auto turns = static_cast<int>(std::clamp<double>(std::round(5 * share), 1, kMostTurns));
  return {turns, kRangingsByTurns[neighbours < kCrowd ? 0 : turns]};
}

std::vector<coherent::Series> Deepener::series(const Window& window) const {
  std::vector<coherent::Series> all;
  for (const Track& track : window.tracks()) {
    const auto level = levels_.find(track.prn);
    if (level == levels_.end()) continue;
    coherent::Series& one = all.emplace_back(coherent::Series{track.prn, level->second, {}});
    one.blocks.reserve(track.blocks.size());
    for (const Block& block : track.blocks) one.blocks.push_back({block.bit, block.fill, block.taps});
  }
  coherent::unturn(offset_.hz, all);
  return all;
}

std::optional<hal::GridRecord> Deepener::sheet(const Window& window) const {
  coherent::Sheet sheet = coherent::make_sheet(series(window), offset_.sigma_hz);
  if (sheet.rows.empty()) return std::nullopt;
  return hal::GridRecord{epoch_,
                         kSheetPart,
                         0,
                         0,
                         saturate<std::uint16_t>(coherent::kSheetReadyS * 1e3),
                         coherent::encode_sheet(std::move(sheet))};
}

void Deepener::note_levels(const Grid& grid) {
  std::vector<double> levels;
  levels_.clear();
  for (const Slice& slice : grid.slices) levels.push_back(levels_[slice.prn] = slice.level);
  typical_level_ += (typical_level_ > 0 ? kLevelGain : 1) * (median(levels) - typical_level_);
  weak_ = typical_level_ < kWeakBelow * (weak_ ? kHysteresis : 1);
}

void Deepener::deepen(const Window& window, Grid& grid) {
  note_levels(grid);
  if (sheets_.empty()) return;
  std::vector<coherent::Sheet> sheets;
  for (auto& [sender, sheet] : sheets_) sheets.push_back(std::move(sheet));
  sheets_.clear();
  std::vector<int> prns;
  for (const Slice& slice : grid.slices) prns.push_back(slice.prn);
  const auto [powers, rest] =
      coherent::integrate(series(window), offset_.sigma_hz, coherent::pool_bits(sheets, prns));
  tuner_.correct(rest);
  for (std::size_t s = 0; s < powers.size(); ++s) {
    if (!(powers[s].looks > kLeastLooksRatio * grid.looks)) continue;
    grid.slices[s].taps = powers[s].taps;
    grid.slices[s].looks = powers[s].looks;
    grid.slices[s].gain = powers[s].gain;
  }
}

}  // namespace canopy::device
