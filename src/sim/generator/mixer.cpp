#include "generator/mixer.h"

#include <algorithm>
#include <numeric>

#include "generator/tones.h"

namespace canopy::generator {
namespace {

constexpr double kBurstS = kBurstFrames * 1e-3;
// The rays' gains add up to at most this, so that their sum with an 8-bit code fits in 16 bits.
constexpr float kRayGainSum = 250;

// A ray's carrier is that of the pilot, if there is one. The data channel opposes it on E1, and is a quarter
// of a turn behind it on B1C.
constexpr std::array<Complex, gnss::kSystems.size()> kDataPhase = {{{1, 0}, {-1, 0}, {0, -1}}};

std::int16_t nearest(float value) { return static_cast<std::int16_t>(value + std::copysign(0.5F, value)); }

}  // namespace

Mixer::Mixer(const Channel& channel, double alias_share)
    : samples_per_frame_(channel.sample_rate_hz() / 1000),
      sample_s_(1.0 / channel.sample_rate_hz()),
      combs_(samples_per_frame_),
      alias_share_(alias_share) {
  for (const gnss::SatelliteId id : channel.satellites()) {
    const gnss::Signal& signal = gnss::signal_of(id);
    const auto add = [&](gnss::Component component, gnss::Code secondary, Complex share) {
      const SampledCode& code = SampledCode::of(channel.codes().primary(id, component), signal.modulation,
                                                samples_per_frame_, combs_.count());
      sources_.push_back({carriers_.size(), &code, std::move(secondary), share});
    };
    add(gnss::Component::kData, {},
        kDataPhase[index_of(id.system)] * static_cast<float>(std::sqrt(signal.data_share)));
    if (signal.has_pilot()) {
      add(gnss::Component::kPilot, channel.codes().secondary(id),
          static_cast<float>(std::sqrt(signal.pilot_share)));
    }
    carriers_.emplace_back();
  }
}

void Mixer::enter_slot(const Slot& slot, double unit) {
  slot_ = &slot;
  for (std::size_t k = 0; k < carriers_.size(); ++k) {
    carriers_[k] =
        fixed_carrier(slot.arrivals.at(k).rays[0].carrier.frequency_hz * sample_s_ * combs_.count());
  }
  alias_power_ = 0;
  for (Source& source : sources_) {
    const Arrival& arrival = slot.arrivals[source.arrival];
    const double power = arrival.power_hz * std::norm(source.share) * source.code->power() * sample_s_;
    source.combs =
        power > 0 ? static_cast<int>(std::ceil(combs_.count() * (power / (power + alias_share_)))) : 0;
    if (source.combs == 0) continue;
    const double boost = static_cast<double>(combs_.count()) / source.combs;
    alias_power_ += (boost - 1) * power;

    double summed_amplitude = 0;
    for (const Ray& ray : arrival.rays) summed_amplitude += ray.carrier.amplitude;
    // The product of a ray's gain and the source's, for a ray of amplitude 1.
    const double scale = boost * 32768 / (unit * SampledCode::kUnit * kCarrierLevel);
    const double least_gain = scale * summed_amplitude * std::sqrt(std::norm(source.share)) / kRayGainSum;
    source.gain = static_cast<std::int16_t>(std::clamp(std::ceil(least_gain), 1.0, 32767.0));
    source.ray_scale = static_cast<float>(scale / std::max<double>(source.gain, least_gain));
  }
}

void Mixer::place(Source& source, double dither) const {
  const Arrival& arrival = slot_->arrivals[source.arrival];
  const double middle_s = start_s_ + kBurstS / 2;
  const double first_chips = arrival.chips_at(middle_s) - kBurstS / 2 * gnss::kChipRateHz;
  const double periods_per_chip = 1.0 / gnss::signal_of(arrival.id).code_chips;
  const auto steps = static_cast<double>(source.code->steps_per_period());
  for (int k = 0; k < kRays; ++k) {
    const Ray& ray = arrival.rays[k];
    const double periods = (first_chips - ray.delay_chips) * periods_per_chip;
    source.steps[k] = static_cast<std::int64_t>((periods - std::floor(periods)) * steps + dither);
    // An echo's own Doppler shift counts up to the burst's middle. The direct path's is in the carrier.
    const double cycles =
        ray.carrier.cycles + (ray.carrier.frequency_hz - arrival.rays[0].carrier.frequency_hz) * middle_s;
    source.ray_gains[k] =
        static_cast<float>(ray.carrier.amplitude) * source.ray_scale * multiply(source.share, phasor(cycles));
  }

  // Echoes are too little late to move a symbol's edge, but a reflection may not be.
  const int symbol_chips = chips_per_symbol(arrival.id.system);
  const double chips = first_chips - std::min<double>(arrival.rays[0].delay_chips, symbol_chips / 2.0);
  const int first = arrival.symbol_index(chips);
  for (int k = 0; k < std::ssize(source.symbols); ++k) {
    const int size = source.secondary.size();
    source.symbols[k] =
        size == 0 ? arrival.data[first + k]
                  : source.secondary[static_cast<int>((arrival.symbol + size + first + k - 1) % size)];
  }
  for (int k = 0; k < std::ssize(source.edge_samples); ++k) {
    source.edge_samples[k] =
        ((first + k) * symbol_chips - chips) * (samples_per_frame_ * (1.0 / gnss::kChipsPerMs));
  }
}

void Mixer::enter_burst(double start_s, double dither, world::Key key) {
  start_s_ = start_s;
  world::Random random(key);
  for (Source& source : sources_) {
    source.first_comb = random.integer(0, combs_.count() - 1);
    if (source.combs > 0) place(source, dither);
  }

  // A counting sort puts each source's waveforms with their runs.
  const std::size_t runs = combs_.runs().size();
  const std::size_t runs_per_comb = runs / combs_.count();
  const auto for_each_run = [&](const auto& visit) {
    for (const Source& source : sources_) {
      std::size_t run = source.first_comb * runs_per_comb;
      for (std::size_t k = 0; k < source.combs * runs_per_comb; ++k, ++run)
        visit(source, run < runs ? run : run - runs);
    }
  };
  first_waveforms_.assign(runs + 1, 0);
  for_each_run([&](const Source&, std::size_t run) { ++first_waveforms_[run]; });
  std::partial_sum(first_waveforms_.begin(), first_waveforms_.end(), first_waveforms_.begin());
  waveforms_.resize(first_waveforms_.back());
  for_each_run([&](const Source& source, std::size_t run) {
    waveforms_[--first_waveforms_[run]] = waveform_of(source, combs_.runs()[run].first);
  });
}

Waveform Mixer::waveform_of(const Source& source, int first) const {
  Waveform waveform;
  waveform.carrier = &carriers_[source.arrival];
  const Complex turn =
      phasor(slot_->arrivals[source.arrival].rays[0].carrier.frequency_hz * (start_s_ + first * sample_s_));
  for (int k = 0; k < kRays; ++k) {
    waveform.codes[k] = source.code->from(source.steps[k] + first * source.code->steps_per_sample());
    const Complex gain = multiply(source.ray_gains[k], turn);
    waveform.ray_gains[k] = {nearest(gain.real()), nearest(gain.imag())};
  }
  for (std::size_t k = 0; k < waveform.gains.size(); ++k)
    waveform.gains[k] = static_cast<std::int16_t>(source.gain * source.symbols[k]);
  for (std::size_t k = 0; k < waveform.edges.size(); ++k) {
    waveform.edges[k] = static_cast<std::int16_t>(
        std::clamp((source.edge_samples[k] - first) / combs_.count() + 1, 0.0, 32767.0));
  }
  return waveform;
}

void Mixer::add_to(std::size_t run, std::span<Chunk> chunks) const {
  for (std::size_t k = first_waveforms_[run]; k < first_waveforms_[run + 1]; ++k) {
    add_waveform(waveforms_[k], waveforms_[std::min(k + 1, waveforms_.size() - 1)], chunks);
  }
}

}  // namespace canopy::generator
