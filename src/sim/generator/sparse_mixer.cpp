#include "generator/sparse_mixer.h"

#include <algorithm>

#include "generator/thermal_noise.h"
#include "generator/tones.h"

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

SparseMixer::SparseMixer(const Channel& channel, int stride, double alias_share)
    : rate_hz_(channel.sample_rate_hz()), stride_(stride), sources_(channel, stride, alias_share) {}

bool SparseMixer::enter_slot(const Slot& slot) {
  if (!slot.jammers.empty()) return false;
  sources_.weigh(slot);
  for (std::size_t source = 0; source < sources_.size(); ++source) {
    if (sources_.combs(source) > kSparseCombs) return false;
  }
  // The bytes of thermal noise have one level, so the signals are raised where Mixer would lower the noise.
  // The samples then come out up to 3% louder than gain control aims at.
  const double unit = unit_amplitude(1 - sources_.alias_power(), rate_hz_);
  // A weak signal is about as loud on its combs as a stronger one, which has more. So one gain suits all.
  const int gain = sources_.largest_gain(slot, unit);
  sources_.enter_slot(slot, unit, gain);
  carriers_.resize(slot.arrivals.size());
  for (std::size_t k = 0; k < carriers_.size(); ++k) {
    if (slot.arrivals[k].power_hz > 0)
      fill_tone(sources_.comb_cycles(slot.arrivals[k]), kCarrierLevel * static_cast<float>(gain),
                carriers_[k]);
  }
  return true;
}

void SparseMixer::enter_burst(std::int64_t index, world::Key key) {
  key_ = key;
  first_ = world::Random(key.with("combs")).integer(-stride_, -1);
  sources_.enter_burst(index);
  thread_local std::vector<Waveform> waveforms;
  waveforms.clear();
  for (std::size_t source = 0; source < sources_.size(); ++source) {
    for (int k = 0; k < sources_.combs(source); ++k) {
      const int first = first_ + comb_of(waveforms.size());
      sources_.draw(source, first, waveforms.emplace_back());
    }
  }
  has_signal_ = !waveforms.empty();
  if (!has_signal_) return;

  thread_local CombSums sums{};
  add_waveforms(waveforms, carriers_, sums);
  take_rows(key.with("dither"), sums, rows_);
}

void SparseMixer::fill(int frame_of_burst, std::span<hal::Sample> out) const {
  set_thermal_noise(key_.with("frame").with(frame_of_burst), out);
  if (has_signal_) add_rows(rows_, first_ - frame_of_burst * static_cast<int>(out.size()), stride_, out);
}

}  // namespace canopy::generator
