#include "device/own_parts.h"

#include "correlation/trend.h"
#include "fusion/align.h"
#include "sharing/remarks.h"

namespace canopy::device {

void OwnParts::begin(std::optional<Window> window) {
  window_ = std::move(window);
  sums_.clear();
}

void OwnParts::advance(hal::Correlator& correlator, bool may_wait) {
  if (window_) window_->advance(correlator, may_wait);
}

void OwnParts::extend_part(double to_s) {
  if (window_) window_->extend_part(to_s);
}

std::optional<hal::GridRecord> OwnParts::cut(double to_s, bool is_sent, const Annotate& annotate) {
  if (!window_) return std::nullopt;
  window_->blank_bursts();
  Grid part = slice_tracks(window_->reference(), window_->tracks());
  const NamedGrid* const earlier = sum(count());
  if (earlier != nullptr) {
    std::erase_if(part.slices, [&](const Slice& slice) {
      return std::ranges::count(earlier->grid.slices, slice.id, &Slice::id) == 0;
    });
  }
  if (part.slices.empty()) return std::nullopt;
  levels_.apply(part);
  if (coherent_) integrator_.integrate(window_->tracks(), part);
  annotate(window_->tracks(), part);
  if (part.slices.empty()) return std::nullopt;
  part.to_s = to_s;
  part.trend = trend_of(window_->tracks(), part);

  const double from_s = earlier != nullptr ? earlier->grid.to_s : part.from_s();
  hal::GridRecord record{part.reference.epoch,
                         static_cast<char>(hal::kFirstPart + count()),
                         satellites_in(part),
                         saturate<std::uint16_t>(from_s * 1e3),
                         saturate<std::uint16_t>(to_s * 1e3),
                         encode_grid(part)};
  std::optional<Grid> logged = decode_grid(record.payload, record.epoch);
  if (!logged) return std::nullopt;
  take_remarks(*logged, remarks_of(part));
  Grid total = earlier != nullptr ? earlier->grid : *logged;
  if (earlier != nullptr && !add_part(total, *logged)) return std::nullopt;
  if (earlier != nullptr && is_sent) record.sum = encode_grid(total);
  total.reference = part.reference;  // with what the wire leaves out
  const double power = peak_power(total);
  sums_.push_back({{self_, record.epoch, record.part}, std::move(total), power});
  window_->begin_part();
  return record;
}

const NamedGrid* OwnParts::sum(std::size_t parts) const {
  return parts > 0 && parts <= sums_.size() ? &sums_[parts - 1] : nullptr;
}

}  // namespace canopy::device
