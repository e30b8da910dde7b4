#include "generator/iq_generator.h"

#include <fmt/format.h>

#include <algorithm>

#include "generator/thermal_noise.h"
#include "generator/tones.h"
#include "generator/world_channel.h"

namespace canopy::generator {
namespace {

static_assert(kMsPerSlot % kBurstFrames == 0);

// The RMS of each of I and Q, in the units of a Chunk.
constexpr double kFineRms = hal::kSampleRms * (1 << kFineBits);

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

}  // namespace

IqGenerator::IqGenerator(const world::World& world, DeviceId device, double alias_share)
    : IqGenerator(std::make_unique<WorldChannel>(world, device), world.key("thermal noise").with(device),
                  alias_share) {}

IqGenerator::IqGenerator(std::unique_ptr<Channel> channel, world::Key noise, double alias_share)
    : channel_(std::move(channel)),
      noise_(noise),
      samples_per_frame_(samples_per_ms(channel_->sample_rate_hz())),
      slot_(std::make_unique<Slot>()),
      mixer_(*channel_, alias_share),
      burst_(mixer_.combs().room()) {}

void IqGenerator::enter_slot(std::int64_t index) {
  slot_index_ = index;
  channel_->describe(index, *slot_);
  double power = 1;
  for (const Arrival& arrival : slot_->arrivals) power += arrival.power_hz / channel_->sample_rate_hz();
  unit_ = unit_amplitude(power, channel_->sample_rate_hz());
  mixer_.enter_slot(*slot_, unit_);
}

void IqGenerator::make_burst(std::int64_t index) {
  burst_index_ = index;
  const int rate_hz = channel_->sample_rate_hz();
  const Combs& combs = mixer_.combs();
  const world::Key key = noise_.with(index);
  const double start_s = static_cast<double>(index * kBurstFrames % kMsPerSlot) * 1e-3;
  // Steps of the golden ratio cover the interval evenly, so the code tables' rounding averages out fast.
  const double dither = static_cast<double>(static_cast<std::uint32_t>(index) * 0x9E3779B9U) * 0x1p-32;
  mixer_.enter_burst(start_s, dither, key.with("combs"));
  const double sigma = std::sqrt(std::max(0.0, 1 - mixer_.alias_power()) * rate_hz / 2) / unit_;
  const double jammed_unit = unit_amplitude(power_over_noise(*slot_, rate_hz), rate_hz);

  thread_local std::vector<hal::Sample> by_comb;
  by_comb.resize(combs.room());
  std::array<Chunk, kMaxChunksInRun> room;
  for (std::size_t k = 0; k < combs.runs().size(); ++k) {
    const Combs::Run& run = combs.runs()[k];
    const std::span<Chunk> chunks(room.data(), run.chunks);
    set_thermal_noise(key.with(run.first), sigma, chunks);
    mixer_.add_to(k, chunks);
    // Jammers come in last, so that a strong one cannot push the satellites below a Chunk's resolution.
    if (!slot_->jammers.empty()) {
      add_jammers(slot_->jammers, start_s + static_cast<double>(run.first) / rate_hz,
                  static_cast<double>(combs.count()) / rate_hz, static_cast<float>(unit_ / jammed_unit),
                  jammed_unit, chunks);
    }
    quantise(chunks, &by_comb[run.place]);
  }
  combs.interleave(by_comb, burst_);
}

bool IqGenerator::fill(std::int64_t index, std::span<hal::Sample> out) {
  if (index < 0 || std::ssize(out) != samples_per_frame_) throw std::invalid_argument("no such frame");
  if (slot_index_ != index / kMsPerSlot) enter_slot(index / kMsPerSlot);
  if ((slot_->dropped_ms >> index % kMsPerSlot & 1) != 0) return false;
  if (burst_index_ != index / kBurstFrames) make_burst(index / kBurstFrames);
  std::copy_n(burst_.begin() + index % kBurstFrames * samples_per_frame_, out.size(), out.begin());
  return true;
}

}  // namespace canopy::generator
