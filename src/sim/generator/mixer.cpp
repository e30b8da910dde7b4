#include "generator/mixer.h"

#include <algorithm>
#include <numeric>

#include "generator/thermal_noise.h"
#include "generator/tones.h"

namespace canopy::generator {

Mixer::Mixer(const Channel& channel, double alias_share)
    : rate_hz_(channel.sample_rate_hz()),
      combs_(rate_hz_ / 1000),
      sources_(channel, combs_.count(), alias_share) {}

void Mixer::enter_slot(const Slot& slot) {
  slot_ = &slot;
  double power = 1;
  for (const Arrival& arrival : slot.arrivals) power += arrival.power_hz / rate_hz_;
  unit_ = unit_amplitude(power, rate_hz_);
  sources_.enter_slot(slot, unit_);
  carriers_.resize(slot.arrivals.size());
  for (std::size_t k = 0; k < carriers_.size(); ++k)
    carriers_[k] = fixed_carrier(sources_.comb_cycles(slot.arrivals[k]));
}

// Each source takes neighbouring combs from a random one on. A counting sort puts them with their runs.
void Mixer::deal(world::Key key, const RayPaths::Burst& burst, Draws& draws) const {
  const std::size_t runs = combs_.runs().size();
  const std::size_t runs_per_comb = runs / combs_.count();
  const auto for_each_run = [&](const auto& visit) {
    world::Random random(key);
    for (std::size_t source = 0; source < sources_.size(); ++source) {
      std::size_t run = random.integer(0, combs_.count() - 1) * runs_per_comb;
      for (std::size_t k = 0; k < sources_.combs(source) * runs_per_comb; ++k, ++run)
        visit(source, run < runs ? run : run - runs);
    }
  };
  draws.firsts.assign(runs + 1, 0);
  for_each_run([&](std::size_t /*source*/, std::size_t run) { ++draws.firsts[run]; });
  std::partial_sum(draws.firsts.begin(), draws.firsts.end(), draws.firsts.begin());
  draws.waveforms.resize(draws.firsts.back());
  for_each_run([&](std::size_t source, std::size_t run) {
    sources_.draw(source, burst, combs_.runs()[run].first, draws.waveforms[--draws.firsts[run]]);
  });
}

void Mixer::enter_burst(std::int64_t index, world::Key key) {
  thread_local Draws draws;
  thread_local std::vector<hal::Sample> by_comb;
  deal(key.with("combs"), RayPaths::Burst(index), draws);
  by_comb.resize(combs_.room());
  burst_.resize(combs_.room());

  const double start_s = static_cast<double>(index * kBurstFrames % kMsPerSlot) * 1e-3;
  const double sigma = std::sqrt(std::max(0.0, 1 - sources_.alias_power()) * rate_hz_ / 2) / unit_;
  const double jammed_unit = unit_amplitude(power_over_noise(*slot_, rate_hz_), rate_hz_);
  std::array<Chunk, kMaxChunksInRun> room;
  for (std::size_t k = 0; k < combs_.runs().size(); ++k) {
    const Combs::Run& run = combs_.runs()[k];
    const std::span<Chunk> chunks(room.data(), run.chunks);
    set_thermal_noise(key.with(run.first), sigma, chunks);
    for (std::size_t w = draws.firsts[k]; w < draws.firsts[k + 1]; ++w)
      add_waveform(draws.waveforms[w], carriers_[draws.waveforms[w].carrier],
                   draws.waveforms[std::min(w + 1, draws.waveforms.size() - 1)], chunks);
    // Jammers come in last, so that a strong one cannot push the satellites below a Chunk's resolution.
    if (!slot_->jammers.empty()) {
      add_jammers(slot_->jammers, start_s + static_cast<double>(run.first) / rate_hz_,
                  static_cast<double>(combs_.count()) / rate_hz_, static_cast<float>(unit_ / jammed_unit),
                  jammed_unit, chunks);
    }
    quantise(chunks, &by_comb[run.place]);
  }
  combs_.interleave(by_comb, burst_);
}

void Mixer::fill(int frame_of_burst, std::span<hal::Sample> out, Write write) const {
  const auto frame = std::span(burst_).subspan(frame_of_burst * out.size(), out.size());
  if (write == Write::kPastCache) return copy_past_cache(frame, out.data());
  std::ranges::copy(frame, out.begin());
}

}  // namespace canopy::generator
