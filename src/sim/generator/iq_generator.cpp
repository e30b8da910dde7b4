#include "generator/iq_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "generator/world_channel.h"

namespace canopy::generator {
namespace {

static_assert(kMsPerSlot % kBurstFrames == 0);

int samples_per_ms(int sample_rate_hz) {
  if (sample_rate_hz % 1000 != 0 || sample_rate_hz < kMinSampleRateHz || sample_rate_hz > kMaxSampleRateHz) {
    throw InputError(fmt::format("sample_rate_hz is {}: it must be a multiple of 1000, from {} to {}",
                                 sample_rate_hz, kMinSampleRateHz, kMaxSampleRateHz));
  }
  return sample_rate_hz / 1000;
}

// A device searches as far from its assistance's frequency as that may be from the truth, and it may not have
// noticed its oscillator's jumps. The same goes for its tuner. Its speed and a wrong place add a little.
double search_reach_hz(const world::Scenario& scenario) {
  constexpr double kSpareHz = 1000;
  double ppm = 2 * scenario.assist.frequency_ppm;
  for (const world::Event& event : scenario.events) ppm += std::abs(event.jump_ppm);
  const world::Interval tuner_hz = scenario.clock.carrier_offset_hz;
  return ppm * 1e-6 * gnss::kCarrierHz + 2 * std::max(-tuner_hz.low, tuner_hz.high) + kSpareHz;
}

}  // namespace

IqGenerator::IqGenerator(const world::World& world, DeviceId device, double alias_share)
    : IqGenerator(std::make_unique<WorldChannel>(world, device), world.key("thermal noise").with(device),
                  alias_share, search_reach_hz(world.scenario())) {}

IqGenerator::IqGenerator(std::unique_ptr<Channel> channel, world::Key noise, double alias_share,
                         double reach_hz)
    : channel_(std::move(channel)),
      noise_(noise),
      samples_per_frame_(samples_per_ms(channel_->sample_rate_hz())),
      slot_(std::make_unique<Slot>()),
      mixer_(*channel_, alias_share) {
  const std::optional<int> stride = SparseMixer::stride_for(samples_per_frame_);
  if (stride && alias_share > 0 && reach_hz <= SparseMixer::kClearHz)
    sparse_ = std::make_unique<SparseMixer>(Source::all_of(*channel_, mixer_.stride()),
                                            channel_->sample_rate_hz(), *stride, alias_share);
}

void IqGenerator::enter_slot(std::int64_t index) {
  slot_index_ = index;
  burst_index_ = -1;
  channel_->describe(index, *slot_);
  is_sparse_ = sparse_ && sparse_->enter_slot(*slot_);
  if (!is_sparse_) mixer_.enter_slot(*slot_);
}

bool IqGenerator::fill(std::int64_t index, std::span<hal::Sample> out, Write write) {
  if (index < 0 || std::ssize(out) != samples_per_frame_) throw std::invalid_argument("no such frame");
  if (slot_index_ != index / kMsPerSlot) enter_slot(index / kMsPerSlot);
  if ((slot_->dropped_ms >> index % kMsPerSlot & 1) != 0) return false;
  const auto fill_from = [&](auto& mixer) {
    const std::int64_t burst = index / kBurstFrames;
    if (std::exchange(burst_index_, burst) != burst) mixer.enter_burst(burst, noise_.with(burst));
    mixer.fill(static_cast<int>(index % kBurstFrames), out, write);
  };
  is_sparse_ ? fill_from(*sparse_) : fill_from(mixer_);
  return true;
}

}  // namespace canopy::generator
