#include "dsp/code_replica.h"

#include <memory>
#include <mutex>
#include <unsupported/Eigen/FFT>

#include "dsp/chip_filter.h"
#include "dsp/kernels/fft.h"
#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {
namespace {

constexpr int kTopHarmonic = kFrame / 2 - 1;

int bin_of(int harmonic) { return (harmonic + kFrame) % kFrame; }

// What the chip's shape does to one harmonic of any code.
struct Shaping {
  double amplitude = 0;
  std::complex<double> delay;
};

std::vector<Shaping> shaping_by_bin() {
  std::vector<Shaping> bins(kFrame);
  for (int harmonic = -kTopHarmonic; harmonic <= kTopHarmonic; ++harmonic) {
    // Chip k lasts from k to k + 1, so its centre is half a chip late.
    bins[bin_of(harmonic)] = {
        chip_spectrum(gnss::Modulation::kBpsk, static_cast<double>(harmonic) / gnss::kCodeChips),
        phasor(-0.5 * harmonic / gnss::kCodeChips)};
  }
  return bins;
}

FloatFrame conjugate_series(int prn) {
  static const std::vector<Shaping> shaping = shaping_by_bin();
  const auto& code = gnss::ca_code(prn);
  const std::vector<std::complex<double>> chips(code.begin(), code.end());
  std::vector<std::complex<double>> lines;
  Eigen::FFT<double>().fwd(lines, chips);

  std::vector<std::complex<double>> series(kFrame);
  double power = 0;
  for (int harmonic = -kTopHarmonic; harmonic <= kTopHarmonic; ++harmonic) {
    const auto& [amplitude, delay] = shaping[bin_of(harmonic)];
    series[bin_of(harmonic)] = lines[(harmonic + gnss::kCodeChips) % gnss::kCodeChips] * amplitude * delay;
    power += std::norm(series[bin_of(harmonic)]);
  }
  FloatFrame conjugate;
  const double scale = kReplicaScale / std::sqrt(power);
  for (int bin = 0; bin < kFrame; ++bin) {
    conjugate.re[bin] = static_cast<float>(scale * series[bin].real());
    conjugate.im[bin] = static_cast<float>(-scale * series[bin].imag());
  }
  return conjugate;
}

}  // namespace

CodeReplica::CodeReplica(int prn) : conjugate_spectrum_(conjugate_series(prn)) {
  FloatFrame work;
  FloatFrame wave;
  for (int phase = 0; phase < kPhases; ++phase) {
    fill_advance(static_cast<double>(phase) / kPhases, work);
    multiply(work, conjugate_spectrum_);
    fft(work, wave);
    auto& samples = samples_[phase];
    for (int n = 0; n < kFrame; ++n) samples[n] = static_cast<std::int16_t>(std::lround(wave.re[n]));
    for (std::size_t n = kFrame; n < samples.size(); ++n) samples[n] = samples[n - kFrame];
  }
  for (int lag = 0; lag < kNoiseLags; ++lag) {
    double sum = 0;
    for (int n = 0; n < kFrame; ++n) sum += samples_[0][n] * samples_[0][n + lag];
    lag_weights_[lag] = static_cast<float>((lag == 0 ? 1 : 2) * sum / kFrame);
  }
  std::array<float, kNoiseLags> own_lags{};
  for (int lag = 0; lag < kNoiseLags; ++lag) own_lags[lag] = lag_weights_[lag] * kFrame / (lag == 0 ? 1 : 2);
  peak_share_of_noise_ = static_cast<float>(noise_power(own_lags) / square(own_lags[0]));
  for (int bin = 0; bin < kFrame; ++bin) {
    const double line_power = square(conjugate_spectrum_.re[bin]) + square(conjugate_spectrum_.im[bin]);
    peak_share_of_lags_ += static_cast<float>(square(line_power / square(kReplicaScale)));
  }
}

const CodeReplica& CodeReplica::of(int prn) {
  static std::array<std::once_flag, gnss::kMaxPrn> made;
  static std::array<std::unique_ptr<const CodeReplica>, gnss::kMaxPrn> all;
  std::call_once(made.at(prn - 1), [prn] { all[prn - 1] = std::make_unique<CodeReplica>(prn); });
  return *all[prn - 1];
}

float CodeReplica::noise_power(const std::array<float, kNoiseLags>& lags) const {
  float power = 0;
  for (int lag = 0; lag < kNoiseLags; ++lag) power += lag_weights_[lag] * lags[lag];
  return power;
}

void fill_advance(double samples, FloatFrame& out) {
  fill_phasors(0, -samples / kFrame, out, 0, kFrame / 2);
  fill_phasors(samples / 2, -samples / kFrame, out, kFrame / 2, kFrame);
}

}  // namespace canopy::dsp
