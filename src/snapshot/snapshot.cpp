#include "snapshot/snapshot.h"

#include <algorithm>

namespace canopy::snapshot {

double Signal::code_phase_at(double sample) const {
  const double chips = code_phase_chips + sample * hal::kLagChips * (1 + doppler_hz / gnss::kCarrierHz);
  const double wrapped = chips - gnss::kCodeChips * std::floor(chips / gnss::kCodeChips);
  return wrapped < gnss::kCodeChips ? wrapped : 0;
}

void Signal::advance(double metres) {
  code_phase_chips += metres / gnss::kChipM;
  code_phase_chips = code_phase_at(0);
}

hal::Replica Signal::replica(std::int64_t first_sample) const {
  return {prn, first_sample, code_phase_at(static_cast<double>(first_sample)), doppler_hz, 0};
}

Snapshot::Snapshot(recording::Reader& reader, int most_ms) : correlator_(*this) {
  frames_.reserve(most_ms);
  for (std::array<hal::Sample, hal::kSamplesPerMs> next;
       ms() < most_ms && reader.read_frame(next, &wideband_);) {
    frames_.push_back(next);
  }
  correlator_.end_sample();
}

bool Snapshot::is_silent() const {
  const auto is_zero = [](hal::Sample sample) { return sample.i == 0 && sample.q == 0; };
  return std::ranges::all_of(frames_,
                             [&](const auto& samples) { return std::ranges::all_of(samples, is_zero); });
}

// A block may reach past the last sample.
std::int64_t Snapshot::end_frame() { return ms() + hal::kSamplesPerBlock / hal::kSamplesPerMs; }

std::span<const hal::Sample> Snapshot::frame(std::int64_t index) {
  if (index < 0 || index >= ms()) return {};
  return frames_[index];
}

}  // namespace canopy::snapshot
