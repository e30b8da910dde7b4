#include "generator/sources.h"

#include <algorithm>

#include "generator/phasor.h"
#include "generator/tones.h"

namespace canopy::generator {

std::vector<Source> Source::all_of(const Channel& channel, int stride) {
  // A ray's carrier is that of the pilot, if there is one. The data channel opposes it on E1, and is a
  // quarter of a turn behind it on B1C.
  constexpr std::array<double, gnss::kSystems.size()> kDataCycles = {0, 0.5, -0.25};
  std::vector<Source> sources;
  std::size_t arrival = 0;
  for (const gnss::SatelliteId id : channel.satellites()) {
    const gnss::Signal& signal = gnss::signal_of(id);
    const auto add = [&](gnss::Component component, gnss::Code secondary, double share, double cycles) {
      const SampledCode& code = SampledCode::of(channel.codes().primary(id, component), signal.modulation,
                                                channel.sample_rate_hz() / 1000, stride);
      sources.push_back({arrival, &code, std::move(secondary), std::sqrt(share), cycles});
    };
    add(gnss::Component::kData, {}, signal.data_share, kDataCycles[index_of(id.system)]);
    if (signal.has_pilot())
      add(gnss::Component::kPilot, channel.codes().secondary(id), signal.pilot_share, 0);
    ++arrival;
  }
  return sources;
}

Sources::Sources(const Channel& channel, int stride, double alias_share)
    : stride_(stride),
      sample_s_(1.0 / channel.sample_rate_hz()),
      alias_share_(alias_share),
      sources_(Source::all_of(channel, stride)),
      states_(sources_.size()) {}

void Sources::enter_slot(const Slot& slot, double unit) {
  alias_power_ = 0;
  for (std::size_t k = 0; k < sources_.size(); ++k) {
    const Source& source = sources_[k];
    const Arrival& arrival = slot.arrivals.at(source.arrival);
    const double power = source.level(arrival, sample_s_) * source.code->power();
    const int combs = states_[k].combs = combs_needed(power, stride_, alias_share_);
    if (combs == 0) continue;
    alias_power_ += (static_cast<double>(stride_) / combs - 1) * power;
    enter_slot(source, arrival, unit, states_[k]);
  }
}

void Sources::enter_slot(const Source& source, const Arrival& arrival, double unit, State& state) const {
  // The rays' gains add up to at most this, so that their sum with an 8-bit code fits in 16 bits.
  constexpr double kRayGainSum = 250;
  // The product of a ray's gain and the source's, for a ray of amplitude 1.
  const double scale =
      source.share * stride_ * 32768 / (state.combs * unit * SampledCode::kUnit * kCarrierLevel);
  double summed_amplitude = 0;
  for (const Ray& ray : arrival.rays) summed_amplitude += ray.carrier.amplitude;
  const double needed = scale * summed_amplitude * (1 / kRayGainSum);
  const double gain = std::ceil(std::clamp(needed, 1.0, 32767.0));
  for (int k = 0; k < kRays; ++k)
    state.amplitudes[k] =
        static_cast<float>(arrival.rays[k].carrier.amplitude * (scale / std::max(gain, needed)));
  std::ranges::transform(symbols_of(arrival, source.secondary), state.gains.begin(), [&](std::int8_t sign) {
    return static_cast<std::int16_t>(sign * static_cast<int>(gain));
  });
  state.paths.enter_slot(arrival, source.code->layout(), sample_s_, arrival.rays[0].carrier.frequency_hz);
}

void Sources::draw(std::size_t which, const RayPaths::Burst& burst, int first, Waveform& waveform) const {
  const Source& source = sources_[which];
  const State& state = states_[which];
  const RayPaths::Start start = state.paths.start(source.code->layout(), burst, first);
  const std::uint32_t turn = to_phase(source.cycles);
  waveform.carrier = source.arrival;
  for (int k = 0; k < kRays; ++k) {
    waveform.codes[k] = source.code->at(start.places[k]);
    waveform.ray_gains[k] = to_fixed(state.amplitudes[k] * kPhasors[phasor_index(start.phases[k] + turn)]);
  }
  std::copy_n(&state.gains[start.symbol], waveform.gains.size(), waveform.gains.begin());
  waveform.edges = start.edges;
}

}  // namespace canopy::generator
