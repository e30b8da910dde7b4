#include "generator/iq_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "generator/mixer.h"
#include "generator/noise.h"
#include "generator/world_channel.h"

namespace canopy::generator {
namespace {

static_assert(kMsPerSlot % kBurstFrames == 0);

// The RMS of each of I and Q, in the units of a Chunk.
constexpr double kFineRms = hal::kSampleRms * (1 << kFineBits);
// Few enough that their random bits stay in the first-level cache.
constexpr std::size_t kChunksPerDraw = 8;

int samples_per_ms(int sample_rate_hz) {
  if (sample_rate_hz % 1000 != 0 || sample_rate_hz < kMinSampleRateHz || sample_rate_hz > kMaxSampleRateHz) {
    throw InputError(fmt::format("sample_rate_hz is {}: it must be a multiple of 1000, from {} to {}",
                                 sample_rate_hz, kMinSampleRateHz, kMaxSampleRateHz));
  }
  return sample_rate_hz / 1000;
}

// The amplitude that gain control turns into 1, if all the power is this many times the thermal noise.
double unit_amplitude(double power, int sample_rate_hz) {
  return std::sqrt(power * sample_rate_hz / 2) / kFineRms;
}

void make_burst(const Burst& burst, world::Key key, std::span<hal::Sample> out) {
  const std::size_t stride = out.size() / kBurstFrames;
  thread_local std::vector<Chunk> chunks;
  chunks.resize(stride / kChunkSamples);
  std::memset(chunks.data(), 0, chunks.size() * sizeof(Chunk));

  // Jammers come in last, so that a strong one cannot push the satellites below the resolution of a Chunk.
  const int sample_rate_hz = burst.samples_per_frame * 1000;
  double power = 1;
  for (const Arrival& arrival : burst.slot.arrivals) power += arrival.power_hz / sample_rate_hz;
  const double unit = unit_amplitude(power, sample_rate_hz);
  const double signal_gain = std::clamp(std::ceil(satellites_peak(burst.slot) / unit), 1.0, 32767.0);
  add_satellites(burst, signal_gain * unit, chunks);

  alignas(64) std::array<std::uint64_t, kChunksPerDraw * kRandomWordsPerChunk> random;
  for (std::size_t first = 0; first < chunks.size(); first += kChunksPerDraw) {
    fill_random_bits(key.with(first), random);
    add_noise(random, static_cast<std::int16_t>(signal_gain), static_cast<float>(kFineRms / std::sqrt(power)),
              std::span(chunks).subspan(first, std::min(kChunksPerDraw, chunks.size() - first)));
  }
  if (!burst.slot.jammers.empty()) {
    const double jammed_unit = unit_amplitude(power_over_noise(burst.slot, sample_rate_hz), sample_rate_hz);
    add_jammers(burst, static_cast<float>(unit / jammed_unit), jammed_unit, chunks);
  }
  quantise(chunks, out.data(), stride);
}

}  // namespace

IqGenerator::IqGenerator(const world::World& world, DeviceId device)
    : IqGenerator(std::make_unique<WorldChannel>(world, device), world.key("thermal noise").with(device)) {}

IqGenerator::IqGenerator(std::unique_ptr<Channel> channel, world::Key noise)
    : channel_(std::move(channel)),
      noise_(noise),
      samples_per_frame_(samples_per_ms(channel_->sample_rate_hz())),
      burst_((samples_per_frame_ + kChunkSamples - 1) / kChunkSamples * kChunkSamples * kBurstFrames) {}

bool IqGenerator::fill(std::int64_t index, std::span<hal::Sample> out) {
  if (index < 0 || std::ssize(out) != samples_per_frame_) throw std::invalid_argument("no such frame");
  if (slot_index_ != index / kMsPerSlot) {
    slot_index_ = index / kMsPerSlot;
    channel_->describe(slot_index_, slot_);
  }
  if ((slot_.dropped_ms >> index % kMsPerSlot & 1) != 0) return false;

  if (burst_index_ != index / kBurstFrames) {
    burst_index_ = index / kBurstFrames;
    const world::Key key = noise_.with(burst_index_);
    const double start_s = static_cast<double>(burst_index_ * kBurstFrames % kMsPerSlot) * 1e-3;
    // Steps of the golden ratio cover the interval evenly, so the code tables' rounding averages out fast.
    const double dither =
        static_cast<double>(static_cast<std::uint32_t>(burst_index_) * 0x9E3779B9U) * 0x1p-32;
    make_burst({slot_, start_s, samples_per_frame_, dither}, key, burst_);
  }
  std::copy_n(burst_.begin() + index % kBurstFrames * (std::ssize(burst_) / kBurstFrames), out.size(),
              out.begin());
  return true;
}

}  // namespace canopy::generator
