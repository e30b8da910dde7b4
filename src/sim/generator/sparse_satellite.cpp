#include "generator/sparse_satellite.h"

#include <algorithm>
#include <bit>

namespace canopy::generator {
namespace {

// A carrier is kept from slot to slot for as long as its Doppler shift rounds to the same multiple of this.
// The phase is then 0.016 rad off at a burst's ends, at most.
constexpr double kCarrierStepHz = 2;

// To the next value with three significant bits, so that a carrier's level seldom changes either.
float coarsely_up(float value) {
  constexpr std::uint32_t kDropped = (1U << 21) - 1;
  return std::bit_cast<float>((std::bit_cast<std::uint32_t>(value) + kDropped) & ~kDropped);
}

// A value for each ray.
using Floats = float __attribute__((vector_size(kRays * sizeof(float))));
using Words = std::uint32_t __attribute__((vector_size(kRays * sizeof(float))));

// The nearest whole numbers, as PackedWaveform has its weights. Adding so much leaves no bits for a fraction.
std::array<std::uint32_t, kRays> packed(Floats data, Floats pilot) {
  constexpr float kWhole = 0x1.8p23F;
  const Words both =
      (std::bit_cast<Words>(data + kWhole) & 0xFF) | (std::bit_cast<Words>(pilot + kWhole) & 0xFF) << 8;
  return std::bit_cast<std::array<std::uint32_t, kRays>>(both | both << 16);
}

}  // namespace

SparseSatellite::SparseSatellite(std::span<const Source> sources, int stride, double sample_s)
    : sources_(sources.begin(), sources.end()),
      code_(PackedCode::of(*sources[0].code, sources.size() > 1 ? sources[1].code : nullptr, stride)),
      sample_s_(sample_s) {
  for (std::size_t k = 0; k < sources.size(); ++k) {
    const float step = code_.step(static_cast<gnss::Component>(k));
    weights_[k] = Complex(std::polar(sources[k].share * step, 2 * kPi * sources[k].cycles));
    if (sources.size() > 1) weights_[k] /= 1 << kShiftOfTwoCodes;
  }
}

double SparseSatellite::weigh(const Arrival& arrival, double alias_share) {
  const int stride = code_.layout().stride();
  double highest = 0;
  double power = 0;
  double rounding = 0;
  for (std::size_t k = 0; k < sources_.size(); ++k) {
    const double level = sources_[k].level(arrival, sample_s_);
    highest = std::max(highest, level * sources_[k].code->power());
    power += level * sources_[k].code->power();
    rounding += level * code_.rounding(static_cast<gnss::Component>(k));
  }
  combs_ = combs_needed(highest, stride, alias_share);
  return combs_ > 0 ? static_cast<double>(stride) / combs_ * (power + rounding) - power : 0;
}

void SparseSatellite::tune(double hz, float level) {
  if (hz == carrier_hz_ && level == carrier_level_) return;
  carrier_hz_ = hz;
  carrier_level_ = level;
  fill_tone(hz * sample_s_ * code_.layout().stride(), level, carrier_);
}

void SparseSatellite::enter_slot(const Arrival& arrival, double unit) {
  if (combs_ == 0) return;
  float loudest = 0;
  float summed = 0;
  for (int k = 0; k < kRays; ++k) {
    amplitudes_[k] = static_cast<float>(arrival.rays[k].carrier.amplitude);
    loudest = std::max(loudest, amplitudes_[k]);
    summed += amplitudes_[k];
  }
  // The carrier takes as little of the gain as lets the weights fit, which leaves them the most bits.
  const auto gain = static_cast<float>(code_.layout().stride() * 32768 / (combs_ * unit));
  const float data = std::sqrt(std::norm(weights_[0]));
  const float pilot = std::sqrt(std::norm(weights_[1]));
  const float least_level = gain * std::max(loudest * std::max(data, pilot) / kMostWeight,
                                            summed * (data + pilot) / kMostSummedWeights);
  if (least_level < 1) {
    combs_ = 0;
    return;
  }
  tune(
      kCarrierStepHz * static_cast<double>(std::lrint(arrival.rays[0].carrier.frequency_hz / kCarrierStepHz)),
      coarsely_up(least_level));
  for (float& amplitude : amplitudes_) amplitude *= gain / carrier_level_;
  paths_.enter_slot(arrival, code_.layout(), sample_s_, carrier_hz_);

  const bool has_pilot = sources_.size() > 1;
  const Symbols pilot_signs = has_pilot ? symbols_of(arrival, sources_[1].secondary) : kSteadySymbols;
  const int data_bits = has_pilot ? kMostOfTwoCodes : kMostOfOneCode;
  for (int k = 0; k < kSymbolsPerSlot; ++k) {
    flips_[k] = static_cast<std::uint8_t>((arrival.data[k] < 0 ? data_bits : 0) |
                                          (pilot_signs[k] < 0 ? kMostOfTwoCodes << kBitsOfTwoCodes : 0));
  }
}

void SparseSatellite::draw(const RayPaths::Burst& burst, int first, PackedWaveform& waveform) const {
  const RayPaths::Start start = paths_.start(code_.layout(), burst, first);
  for (int k = 0; k < kRays; ++k) waveform.codes[k] = code_.at(start.places[k]);
  const auto turn = [&](int ray) { return kPhasors[phasor_index(start.phases[ray])]; };
  const auto amplitudes = std::bit_cast<Floats>(amplitudes_);
  const Floats x = amplitudes * Floats{turn(0).real(), turn(1).real(), turn(2).real(), turn(3).real()};
  const Floats y = amplitudes * Floats{turn(0).imag(), turn(1).imag(), turn(2).imag(), turn(3).imag()};
  const auto [data, pilot] = weights_;
  waveform.re_weights = packed(x * data.real() - y * data.imag(), x * pilot.real() - y * pilot.imag());
  waveform.im_weights = packed(x * data.imag() + y * data.real(), x * pilot.imag() + y * pilot.real());
  waveform.carrier = &carrier_;
  waveform.has_pilot = sources_.size() > 1;
  std::copy_n(&flips_[start.symbol], waveform.flips.size(), waveform.flips.begin());
  waveform.edges = start.edges;
}

}  // namespace canopy::generator
