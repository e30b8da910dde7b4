#include "generator/sources.h"

#include <algorithm>

#include "generator/phasor.h"
#include "generator/tones.h"

namespace canopy::generator {
namespace {

constexpr double kBurstS = kBurstFrames * 1e-3;
// The rays' gains add up to at most this, so that their sum with an 8-bit code fits in 16 bits.
constexpr double kRayGainSum = 250;

// A ray's carrier is that of the pilot, if there is one. The data channel opposes it on E1, and is a quarter
// of a turn behind it on B1C.
constexpr std::array<double, gnss::kSystems.size()> kDataCycles = {0, 0.5, -0.25};

// For a value that is not negative. Unlike std::ceil, it is one instruction on every processor.
int round_up(double value) {
  const auto whole = static_cast<int>(value);
  return whole < value ? whole + 1 : whole;
}

double needed_gain(const Arrival& arrival, double scale) {
  double summed_amplitude = 0;
  for (const Ray& ray : arrival.rays) summed_amplitude += ray.carrier.amplitude;
  return scale * summed_amplitude * (1 / kRayGainSum);
}

int whole_gain(double gain) { return round_up(std::clamp(gain, 1.0, 32767.0)); }

}  // namespace

Sources::Sources(const Channel& channel, int stride, double alias_share)
    : stride_(stride),
      per_stride_(1.0F / static_cast<float>(stride)),
      sample_s_(1.0 / channel.sample_rate_hz()),
      alias_share_(alias_share) {
  std::size_t arrival = 0;
  for (const gnss::SatelliteId id : channel.satellites()) {
    const gnss::Signal& signal = gnss::signal_of(id);
    const auto add = [&](gnss::Component component, gnss::Code secondary, double share, double cycles) {
      const SampledCode& code = SampledCode::of(channel.codes().primary(id, component), signal.modulation,
                                                channel.sample_rate_hz() / 1000, stride);
      sources_.push_back({arrival, &code, std::move(secondary), std::sqrt(share), cycles});
    };
    add(gnss::Component::kData, {}, signal.data_share, kDataCycles[index_of(id.system)]);
    if (signal.has_pilot())
      add(gnss::Component::kPilot, channel.codes().secondary(id), signal.pilot_share, 0);
    ++arrival;
  }
}

void Sources::weigh(const Slot& slot) {
  alias_power_ = 0;
  for (Source& source : sources_) {
    const double power =
        slot.arrivals.at(source.arrival).power_hz * square(source.share) * source.code->power() * sample_s_;
    source.combs = power > 0 ? round_up(stride_ * (power / (power + alias_share_))) : 0;
    if (source.combs > 0) alias_power_ += (static_cast<double>(stride_) / source.combs - 1) * power;
  }
}

double Sources::scale_of(const Source& source, double unit) const {
  return source.share * stride_ * 32768 / (source.combs * unit * SampledCode::kUnit * kCarrierLevel);
}

int Sources::largest_gain(const Slot& slot, double unit) const {
  double largest = 0;
  for (const Source& source : sources_) {
    if (source.combs > 0)
      largest = std::max(largest, needed_gain(slot.arrivals[source.arrival], scale_of(source, unit)));
  }
  return whole_gain(largest);
}

void Sources::enter_slot(const Slot& slot, double unit, int least_gain) {
  for (Source& source : sources_) {
    if (source.combs > 0) enter_slot(slot.arrivals[source.arrival], unit, least_gain, source);
  }
}

void Sources::enter_slot(const Arrival& arrival, double unit, int least_gain, Source& source) const {
  const double scale = scale_of(source, unit);
  const double needed = needed_gain(arrival, scale);
  const int gain = std::max(whole_gain(needed), least_gain);
  const double ray_scale = scale / std::max<double>(gain, needed);

  // The code is right in the middle of each burst. So is an echo's own Doppler shift, while the direct path's
  // is in the carrier.
  const double first_chips = arrival.chips_at(kBurstS / 2) - kBurstS / 2 * gnss::kChipRateHz;
  const double direct_hz = arrival.rays[0].carrier.frequency_hz;
  const std::int64_t period = source.code->steps_per_period() << kFractionBits;
  const double chip_steps = static_cast<double>(period) / gnss::signal_of(arrival.id).code_chips;
  for (int k = 0; k < kRays; ++k) {
    const Wave& wave = arrival.rays[k].carrier;
    auto steps = static_cast<std::int64_t>((first_chips - arrival.rays[k].delay_chips) * chip_steps);
    if (steps < 0) steps %= period;
    source.paths[k] = {
        .steps = steps + 2 * period,
        .phase = to_phase(wave.cycles + source.cycles + (wave.frequency_hz - direct_hz) * (kBurstS / 2)),
        .burst_turn = to_phase(wave.frequency_hz * kBurstS),
        .amplitude = static_cast<float>(wave.amplitude * ray_scale)};
  }
  source.burst_steps = static_cast<std::int64_t>(arrival.chip_rate_hz * kBurstS * chip_steps);
  source.sample_turn = to_phase(direct_hz * sample_s_);

  // Echoes are too little late to move a symbol's edge, but a reflection may not be.
  const double per_chip = 1.0 / chips_per_symbol(arrival.id.system);
  source.symbols =
      static_cast<float>(1 + first_chips * per_chip - std::min(arrival.rays[0].delay_chips * per_chip, 0.5));
  source.burst_symbols = static_cast<float>(arrival.chip_rate_hz * kBurstS * per_chip);
  source.symbol_strides = static_cast<float>(1 / (per_chip * gnss::kChipRateHz * sample_s_ * stride_));
  const int size = source.secondary.size();
  if (size == 0) {
    for (int k = 0; k < kSymbolsPerSlot; ++k)
      source.gains[k] = static_cast<std::int16_t>(gain * arrival.data[k]);
    return;
  }
  auto chip = static_cast<int>((arrival.symbol + size - 1) % size);
  for (std::int16_t& each : source.gains) {
    each = static_cast<std::int16_t>(gain * source.secondary[chip]);
    chip = chip + 1 < size ? chip + 1 : 0;
  }
}

void Sources::enter_burst(std::int64_t index) {
  burst_ = static_cast<int>(index % (kMsPerSlot / kBurstFrames));
  // Steps of the golden ratio cover the interval evenly, so the tables' rounding averages out fast.
  dither_ = static_cast<std::uint32_t>(index) * 0x9E3779B9U >> (32 - kFractionBits);
}

void Sources::draw(std::size_t which, int first, Waveform& waveform) const {
  const Source& source = sources_[which];
  waveform.carrier = source.arrival;
  const std::int64_t steps = burst_ * source.burst_steps + dither_ +
                             first * source.code->steps_per_sample() * (std::int64_t{1} << kFractionBits);
  const std::uint32_t turn = static_cast<std::uint32_t>(first) * source.sample_turn;
  for (int k = 0; k < kRays; ++k) {
    const Path& path = source.paths[k];
    waveform.codes[k] = source.code->from(static_cast<std::uint32_t>((path.steps + steps) >> kFractionBits));
    const std::uint32_t phase = path.phase + turn + static_cast<std::uint32_t>(burst_) * path.burst_turn;
    waveform.ray_gains[k] = to_fixed(path.amplitude * kPhasors[phasor_index(phase)]);
  }
  const float symbols = source.symbols + static_cast<float>(burst_) * source.burst_symbols;
  const auto symbol = static_cast<int>(symbols);
  std::copy_n(&source.gains[symbol], waveform.gains.size(), waveform.gains.begin());
  const float first_strides = static_cast<float>(first) * per_stride_;
  for (int k = 0; k < std::ssize(waveform.edges); ++k) {
    const float strides =
        (static_cast<float>(symbol + k + 1) - symbols) * source.symbol_strides - first_strides;
    waveform.edges[k] = static_cast<std::int16_t>(std::clamp(strides + 1, 0.0F, 32767.0F));
  }
}

}  // namespace canopy::generator
