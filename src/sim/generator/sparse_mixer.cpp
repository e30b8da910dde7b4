#include "generator/sparse_mixer.h"

#include <algorithm>

#include "generator/thermal_noise.h"

namespace canopy::generator {
namespace {

bool is_prime(int number) {
  for (int factor = 2; factor * factor <= number; ++factor) {
    if (number % factor == 0) return false;
  }
  return true;
}

}  // namespace

// The rows must cover a burst wherever the first one starts.
std::optional<int> SparseMixer::stride_for(int samples_per_frame) {
  constexpr int kLeastSpacingKhz = 40;
  const int least = (kBurstFrames * samples_per_frame + kCombRows - 2) / (kCombRows - 1);
  for (int stride = least; stride * kLeastSpacingKhz <= samples_per_frame; ++stride) {
    if (is_prime(stride) && keeps_aliases_clear(samples_per_frame, stride, kClearHz)) return stride;
  }
  return std::nullopt;
}

SparseMixer::SparseMixer(std::span<const Source> sources, int rate_hz, int stride, double alias_share)
    : rate_hz_(rate_hz), stride_(stride), alias_share_(alias_share) {
  while (!sources.empty()) {
    const std::size_t count = sources.size() > 1 && sources[1].arrival == sources[0].arrival ? 2 : 1;
    satellites_.emplace_back(sources.first(count), stride, 1.0 / rate_hz);
    sources = sources.subspan(count);
  }
}

bool SparseMixer::enter_slot(const Slot& slot) {
  if (!slot.jammers.empty()) return false;
  double alias_power = 0;
  for (std::size_t k = 0; k < satellites_.size(); ++k) {
    alias_power += satellites_[k].weigh(slot.arrivals.at(k), alias_share_);
    if (satellites_[k].combs() > kSparseCombs) return false;
  }
  // The bytes of thermal noise have one level, so the signals are raised where Mixer would lower the noise.
  // The samples then come out up to 3% louder than gain control aims at.
  const double unit = unit_amplitude(1 - alias_power, rate_hz_);
  for (std::size_t k = 0; k < satellites_.size(); ++k) satellites_[k].enter_slot(slot.arrivals[k], unit);
  return true;
}

void SparseMixer::enter_burst(std::int64_t index, world::Key key) {
  key_ = key;
  first_ = world::Random(key.with("combs")).integer(-stride_, -1);
  const RayPaths::Burst burst(index);
  thread_local std::vector<PackedWaveform> room;
  room.resize(std::max(room.size(), satellites_.size() * kSparseCombs));
  std::size_t count = 0;
  for (const SparseSatellite& satellite : satellites_) {
    for (int k = 0; k < satellite.combs(); ++k, ++count)
      satellite.draw(burst, first_ + comb_of(count), room[count]);
  }
  has_signal_ = count > 0;
  if (!has_signal_) return;

  thread_local CombSums sums{};
  add_waveforms(std::span(room).first(count), sums);
  take_rows(key.with("dither"), sums, rows_);
}

void SparseMixer::fill(int frame_of_burst, std::span<hal::Sample> out, Write write) const {
  thread_local SparseFrame signal;
  signal.reserve(out.size());
  const auto size = static_cast<int>(out.size());
  const int first = first_ - frame_of_burst * size;
  if (has_signal_) signal.set_rows(rows_, first, stride_, size);
  add_thermal_noise(key_.with("frame").with(frame_of_burst), signal.samples(), out, write);
  if (has_signal_) signal.clear_rows(first, stride_, size);
}

}  // namespace canopy::generator
