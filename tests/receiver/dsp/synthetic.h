// Plain double-precision signals and correlations, which share no code with src/receiver/dsp.
#pragma once

#include <complex>
#include <map>
#include <random>
#include <set>
#include <unsupported/Eigen/FFT>

#include "gnss/codes.h"
#include "hal/correlator.h"
#include "hal/samples.h"

namespace canopy::synthetic {

using Wave = std::vector<std::complex<double>>;

inline std::complex<double> turn(double cycles) { return std::polar(1.0, 2 * kPi * cycles); }

// Square chips with everything past 1.023 MHz removed, at unit power.
class SmoothCode {
 public:
  static const SmoothCode& of(int prn) {
    static std::map<int, SmoothCode> codes;
    return codes.try_emplace(prn, prn).first->second;
  }

  explicit SmoothCode(int prn) {
    Wave wave(kPoints);
    for (int n = 0; n < kPoints; ++n) wave[n] = gnss::ca_code(prn)[n / kPerChip];
    Wave spectrum;
    Eigen::FFT<double> fft;
    fft.fwd(spectrum, wave);
    std::fill(spectrum.begin() + 1024, spectrum.end() - 1023, 0);
    fft.inv(wave, spectrum);
    double power = 0;
    for (const auto& value : wave) power += std::norm(value) / kPoints;
    for (const auto& value : wave) points_.push_back(value.real() / std::sqrt(power));
  }

  double operator()(double chips) const {
    const double position = (chips + 10 * gnss::kCodeChips) * kPerChip - 0.5;
    const auto point = static_cast<std::int64_t>(position);
    return std::lerp(points_[point % kPoints], points_[(point + 1) % kPoints], position - point);
  }

 private:
  static constexpr int kPerChip = 64;
  static constexpr int kPoints = kPerChip * gnss::kCodeChips;
  std::vector<double> points_;
};

// What the replica says that the signal is, this long after its first sample.
inline std::complex<double> expected(const SmoothCode& code, const hal::Replica& replica, double time_s) {
  const double chips = time_s * gnss::kChipRateHz * (1 + replica.doppler_hz / gnss::kCarrierHz);
  return code(replica.code_phase_chips + chips) * turn(replica.carrier_cycles + time_s * replica.doppler_hz);
}

// The same signal, described from a later sample.
inline hal::Replica from_sample(hal::Replica replica, std::int64_t sample) {
  const double time_s = static_cast<double>(sample - replica.first_sample) / hal::kSampleRateHz;
  const double chips = time_s * gnss::kChipRateHz * (1 + replica.doppler_hz / gnss::kCarrierHz);
  replica.first_sample = sample;
  replica.code_phase_chips =
      std::fmod(replica.code_phase_chips + chips,
                gnss::signal_of(replica.system).tiered_period_ms() * gnss::kChipsPerMs);
  replica.carrier_cycles += time_s * replica.doppler_hz;
  return replica;
}

// White noise of unit power.
inline Wave noise(int samples, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::normal_distribution<double> normal(0, std::sqrt(0.5));
  Wave wave(samples);
  for (auto& value : wave) value = {normal(random), normal(random)};
  return wave;
}

// Against noise of unit power. The replica is for sample zero.
inline void add_satellite(Wave& wave, const hal::Replica& replica, double cn0_dbhz,
                          double rate_hz = hal::kSampleRateHz) {
  const SmoothCode& code = SmoothCode::of(replica.prn);
  const double amplitude = std::sqrt(std::pow(10, cn0_dbhz / 10) / rate_hz);
  for (std::size_t n = 0; n < wave.size(); ++n) wave[n] += amplitude * expected(code, replica, n / rate_hz);
}

inline void add_tone(Wave& wave, double power_db, double frequency_hz, std::size_t from = 0,
                     double rate_hz = hal::kSampleRateHz) {
  const double amplitude = std::pow(10, power_db / 20);
  for (std::size_t n = from; n < wave.size(); ++n) wave[n] += amplitude * turn(n * frequency_hz / rate_hz);
}

// A whole recording, scaled once to `level` times the front end's usual one.
class Recording final : public hal::SampleSource {
 public:
  explicit Recording(const Wave& wave, int frame_size = hal::kSamplesPerMs, double level = 1)
      : frame_size_(frame_size) {
    double power = 1e-30;
    for (const auto& value : wave) power += std::norm(value) / wave.size();
    const double gain = level * hal::kSampleRms * std::sqrt(2 / power);
    const auto quantise = [&](double x) {
      return static_cast<std::int8_t>(std::clamp(std::round(gain * x), -128.0, 127.0));
    };
    for (const auto& value : wave) samples.push_back({quantise(value.real()), quantise(value.imag())});
  }

  int samples_per_frame() const override { return frame_size_; }
  std::int64_t end_frame() override { return std::ssize(samples) / frame_size_; }
  std::span<const hal::Sample> frame(std::int64_t index) override {
    if (index < 0 || index >= end_frame() || lost.contains(index)) return {};
    return std::span(samples).subspan(index * frame_size_, frame_size_);
  }

  std::vector<hal::Sample> samples;
  std::set<std::int64_t> lost;

 private:
  int frame_size_;
};

// One cell, sample by sample, not normalised.
inline std::complex<double> plain_cell(const Recording& recording, hal::Replica replica, int quarter,
                                       int tap) {
  constexpr int kLength = hal::kSamplesPerMs * hal::kMsPerQuarter;
  const SmoothCode& code = SmoothCode::of(replica.prn);
  replica.code_phase_chips += (tap - hal::kPromptTap) * hal::kTapChips;
  std::complex<double> sum = 0;
  for (int n = quarter * kLength; n < (quarter + 1) * kLength; ++n) {
    if (recording.lost.contains((replica.first_sample + n) / hal::kSamplesPerMs)) continue;
    const hal::Sample sample = recording.samples[replica.first_sample + n];
    sum +=
        std::complex<double>(sample.i, sample.q) * std::conj(expected(code, replica, n / hal::kSampleRateHz));
  }
  return sum;
}

}  // namespace canopy::synthetic
