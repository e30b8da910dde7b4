#include "generator/mixer.h"

#include <Eigen/Core>
#include <algorithm>

#include "generator/code_tables.h"

namespace canopy::generator {
namespace {

static_assert(SampledCode::kPadding >= kChunkSamples);

constexpr double kFrameS = 1e-3;
constexpr double kBurstS = kBurstFrames * kFrameS;
// Leaves room for the rounding in the carrier's recurrence.
constexpr float kCarrierLevel = 0.99F;

std::int16_t to_fixed(float value) {
  const float scaled = std::clamp(value * 32768, -32767.0F, 32767.0F);
  return static_cast<std::int16_t>(scaled + std::copysign(0.5F, scaled));
}

Fixed to_fixed(Complex value) { return {to_fixed(value.real()), to_fixed(value.imag())}; }

Complex exact_phasor(double cycles) {
  return std::polar(1.0F, static_cast<float>(2 * kPi * (cycles - static_cast<std::int64_t>(cycles))));
}

using FloatLanes = Eigen::Array<float, kChunkSamples, 1>;

// A carrier over one chunk, from a phase of zero.
struct Ramp {
  FloatLanes re;
  FloatLanes im;
  Complex step;  // to the next chunk

  Ramp(double amplitude, double cycles_per_sample) {
    std::complex<double> turn = std::polar(1.0, 2 * kPi * cycles_per_sample);
    re[0] = static_cast<float>(amplitude);
    im[0] = 0;
#pragma GCC unroll 5
    for (int known = 1; known < kChunkSamples; known *= 2) {
      step = Complex(turn);
      for (int lane = 0; lane < known; ++lane) {
        re[known + lane] = step.real() * re[lane] - step.imag() * im[lane];
        im[known + lane] = step.real() * im[lane] + step.imag() * re[lane];
      }
      turn = {square(turn.real()) - square(turn.imag()), 2 * turn.real() * turn.imag()};
    }
    step = Complex(turn);
  }
};

void store_rounded(const FloatLanes& values, Lanes& out) {
  // Truncation rounds down only what is positive.
  const FloatLanes positive = values.max(-32767).min(32767) + 32768.5F;
  for (int lane = 0; lane < kChunkSamples; ++lane) {
    out[lane] = static_cast<std::int16_t>(static_cast<int>(positive[lane]) - 32768);
  }
}

double summed_amplitude(const Arrival& arrival) {
  double sum = 0;
  for (const Ray& ray : arrival.rays) sum += ray.carrier.amplitude;
  return sum;
}

// One satellite's part in one burst.
class SatelliteMixer {
 public:
  SatelliteMixer(const Burst& burst, const Arrival& arrival, double full_scale)
      : burst_(burst),
        arrival_(arrival),
        carrier_(arrival.rays[0].carrier),
        sample_s_(kFrameS / burst.samples_per_frame),
        gain_(summed_amplitude(arrival) * SampledCode::kFullScale / (full_scale * kCarrierLevel)) {
    set_rays();
    const Ramp ramp(kCarrierLevel * 32768, carrier_.frequency_hz * sample_s_);
    store_rounded(ramp.re, waveform_.carrier_re);
    store_rounded(ramp.im, waveform_.carrier_im);
    waveform_.carrier_step = to_fixed(ramp.step);
    find_bit_edge();
  }

  void add_to(std::span<Chunk> chunks) {
    const auto count = static_cast<int>(chunks.size());
    const int edge = edge_frame_ < kBurstFrames ? edge_chunk_ : 0;
    for (int from = 0; from < count;) {
      const int to = std::min(from + kMaxChunksInRun, from < edge ? std::min(edge, count) : count);
      set_frame_gains(from);
      add_waveform(waveform_, chunks.subspan(from, to - from));
      for (Waveform::CodeRay& ray : waveform_.rays) {
        ray.first = (ray.first + (to - from) * kChunkSamples) % waveform_.period;
      }
      from = to;
    }
  }

 private:
  void set_rays() {
    const SampledCode& code = SampledCode::of(arrival_.prn, burst_.samples_per_frame);
    const double middle_s = burst_.start_s + kBurstS / 2;
    // At the start of a frame, if the code ran at the nominal rate and were right in the burst's middle.
    const double periods = (arrival_.chips_at(middle_s) - kBurstS / 2 * gnss::kChipRateHz) / gnss::kCodeChips;
    const int steps = burst_.samples_per_frame * SampledCode::kPhases;
    const double total = summed_amplitude(arrival_);
    waveform_.period = burst_.samples_per_frame;
    for (int k = 0; k < kRays; ++k) {
      const Ray& ray = arrival_.rays[k];
      const double position = periods - ray.delay_chips / gnss::kCodeChips;
      const int step = static_cast<int>((position - std::floor(position)) * steps + burst_.dither) % steps;
      const double cycles = ray.carrier.cycles - carrier_.cycles +
                            (ray.carrier.frequency_hz - carrier_.frequency_hz) * middle_s;
      waveform_.rays[k] = {code.row(step % SampledCode::kPhases), step / SampledCode::kPhases,
                           to_fixed(static_cast<float>(ray.carrier.amplitude / total) * phasor(cycles))};
    }
  }

  void find_bit_edge() {
    const double chips = arrival_.chips_at(burst_.start_s);
    const int bit = Arrival::bit_index(chips);
    before_ = arrival_.bits[bit];
    after_ = arrival_.bits[bit + 1];
    if (before_ == after_) return;
    const double edge_frames = (bit * kChipsPerBit - chips) / arrival_.chip_rate_hz / kFrameS;
    edge_frame_ = static_cast<int>(edge_frames);
    edge_chunk_ =
        static_cast<int>(std::lround((edge_frames - edge_frame_) * waveform_.period / kChunkSamples));
  }

  void set_frame_gains(int chunk) {
    for (int frame = 0; frame < kBurstFrames; ++frame) {
      const double time_s = burst_.start_s + frame * kFrameS + chunk * kChunkSamples * sample_s_;
      const bool early = frame < edge_frame_ || (frame == edge_frame_ && chunk < edge_chunk_);
      waveform_.frame_gains[frame] = to_fixed(gain_ * (early ? before_ : after_) *
                                              phasor(carrier_.cycles + carrier_.frequency_hz * time_s));
    }
  }

  const Burst& burst_;
  const Arrival& arrival_;
  const Wave& carrier_;
  double sample_s_;
  float gain_;
  Waveform waveform_;
  float before_ = 1;
  float after_ = 1;
  int edge_frame_ = kBurstFrames;  // where the data bit flips, if that is in this burst
  int edge_chunk_ = 0;
};

FloatLanes to_floats(const Lanes& lanes) {
  return Eigen::Map<const Eigen::Array<std::int16_t, kChunkSamples, 1>>(lanes.data()).cast<float>();
}

}  // namespace

double satellites_peak(const Slot& slot) {
  double sum = 0;
  for (const Arrival& arrival : slot.arrivals) sum += summed_amplitude(arrival);
  return sum * SampledCode::kFullScale / kCarrierLevel;
}

void add_satellites(const Burst& burst, double full_scale, std::span<Chunk> chunks) {
  for (const Arrival& arrival : burst.slot.arrivals) {
    if (arrival.power_hz > 0) SatelliteMixer(burst, arrival, full_scale).add_to(chunks);
  }
}

void add_jammers(const Burst& burst, float gain, double unit, std::span<Chunk> chunks) {
  const double sample_s = kFrameS / burst.samples_per_frame;
  const std::vector<Wave>& jammers = burst.slot.jammers;
  std::vector<Ramp> ramps;
  ramps.reserve(jammers.size());
  for (const Wave& jammer : jammers)
    ramps.emplace_back(jammer.amplitude / unit, jammer.frequency_hz * sample_s);
  std::vector<Complex> turns(jammers.size());
  for (int frame = 0; frame < kBurstFrames; ++frame) {
    for (std::size_t k = 0; k < jammers.size(); ++k) {
      turns[k] =
          exact_phasor(jammers[k].cycles + jammers[k].frequency_hz * (burst.start_s + frame * kFrameS));
    }
    for (Chunk& chunk : chunks) {
      Lanes& i = chunk.planes[2 * frame];
      Lanes& q = chunk.planes[2 * frame + 1];
      FloatLanes re = gain * to_floats(i);
      FloatLanes im = gain * to_floats(q);
      for (std::size_t k = 0; k < jammers.size(); ++k) {
        re += turns[k].real() * ramps[k].re - turns[k].imag() * ramps[k].im;
        im += turns[k].real() * ramps[k].im + turns[k].imag() * ramps[k].re;
        turns[k] = multiply(turns[k], ramps[k].step);
      }
      store_rounded(re, i);
      store_rounded(im, q);
    }
  }
}

}  // namespace canopy::generator
