#include "device/deepener.h"

namespace canopy::device {
namespace {

// Less than this is lost in a grid's rounding.
constexpr float kLeastLooksRatio = 1.1F;

}  // namespace

void Deepener::begin(Epoch epoch, const std::optional<Reference>& reference) {
  if (reference) offset_ = tuner_.begin(epoch, -reference->clock_rate * gnss::kCarrierHz);
  epoch_ = epoch;
  senders_.clear();
  sheets_.clear();
}

void Deepener::hear(DeviceId sender, const link::SharedGrid& shared) {
  if (shared.epoch != epoch_ || sheets_.size() == kMostSheets) return;
  auto sheet = coherent::decode_sheet(shared.payload);
  if (!sheet || std::ranges::find(senders_, sender) != senders_.end()) return;
  senders_.push_back(sender);
  sheets_.push_back(std::move(*sheet));
}

std::vector<coherent::Series> Deepener::series(const Window& window) const {
  std::vector<coherent::Series> all;
  for (const Track& track : window.tracks()) {
    const auto level = levels_.find(track.id);
    if (level == levels_.end()) continue;
    coherent::Series& one = all.emplace_back(coherent::Series{track.id.prn, level->second, {}});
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
                         {},
                         0,
                         saturate<std::uint16_t>(coherent::kSheetReadyS * 1e3),
                         coherent::encode_sheet(std::move(sheet))};
}

void Deepener::deepen(const Window& window, Grid& grid) {
  pilots_.integrate(window.tracks(), grid);
  levels_.clear();
  for (const Slice& slice : grid.slices)
    if (!gnss::signal_of(slice.id).has_pilot()) levels_[slice.id] = slice.level;
  if (sheets_.empty()) return;
  std::vector<int> prns;
  for (const auto& [id, level] : levels_) prns.push_back(id.prn);
  const auto [powers, rest] =
      coherent::integrate(series(window), offset_.sigma_hz, coherent::pool_bits(sheets_, prns));
  tuner_.correct(rest);
  for (std::size_t s = 0; s < powers.size(); ++s) {
    if (!(powers[s].looks > kLeastLooksRatio * grid.looks)) continue;
    grid.slices[s].taps = powers[s].taps;
    grid.slices[s].looks = powers[s].looks;
    grid.slices[s].gain = powers[s].gain;
  }
}

}  // namespace canopy::device
