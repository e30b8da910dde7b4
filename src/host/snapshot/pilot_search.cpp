#include "snapshot/pilot_search.h"

#include <bit>
#include <unsupported/Eigen/FFT>

#include "dsp/chip_filter.h"

namespace canopy::snapshot {
namespace {

using Values = std::vector<std::complex<float>>;

// Of all codes and Dopplers, a third of a snapshot picks out the right one for nearly any satellite that the
// whole can confirm. Past the second limit, Doppler would smear the code.
constexpr int kLeastSearchedMs = 20;
constexpr int kMostSearchedMs = 40;
// Far more than 100 ppm gives.
constexpr double kMostDopplerHz = 200e3;

// The correlation is in 16 bits. At these levels its rounding loses 0.1 dB, and a signal with no noise beside
// it reaches half of full scale. A bin's mean size leaves a jammer's few bins to be clipped.
constexpr double kMeanBin = 900;
constexpr double kCodeRms = 0.032;
constexpr double kTwiddleGain = 1.0 / 16;

// Bin k of the result is for k + half_steps / 2 cycles over the values.
Values transform(Values values, int half_steps) {
  thread_local Eigen::FFT<float> fft;
  const std::complex<double> step = dsp::phasor(-0.5 * half_steps / static_cast<double>(values.size()));
  std::complex<double> turn = 1;
  for (std::complex<float>& value : values) {
    value = dsp::product(value, std::complex<float>(turn));
    turn = dsp::product(turn, step);
  }
  Values spectrum;
  fft.fwd(spectrum, values);
  return spectrum;
}

}  // namespace

// The correlation has three or four points a chip: whichever makes a power of two.
PilotSearch::PilotSearch(const Snapshot& snapshot, gnss::System system)
    : snapshot_(snapshot),
      signal_(gnss::signal_of(system)),
      twiddles_(std::bit_floor(2U * signal_.code_period_ms())),
      margin_(static_cast<int>(kMostDopplerHz * 1e-3 * signal_.code_period_ms())) {
  const int searched_ms =
      std::min(std::clamp(snapshot.ms() / 3, kLeastSearchedMs, kMostSearchedMs), snapshot.ms());
  const int size = signal_.code_period_ms() * hal::samples_per_ms(snapshot.band());
  const int edge = static_cast<int>(points()) / 2 + margin_;
  std::vector<Values> spectra;
  double mean_bin = 0;
  periods_.resize(std::max(searched_ms / signal_.code_period_ms(), 1));
  for (std::size_t period = 0; period < periods_.size(); ++period) {
    const std::span<const hal::Sample> samples = snapshot.values().subspan(period * size);
    Values values(size);
    for (std::size_t n = 0; n < std::min(values.size(), samples.size()); ++n)
      values[n] = std::complex<float>(samples[n].i, samples[n].q);
    for (int half = 0; half < 2; ++half) spectra.push_back(transform(values, half));
    // The loudest period sets the level, so that none overflows.
    mean_bin =
        std::max<double>(mean_bin, Eigen::ArrayXcf::Map(spectra.back().data(), size).abs2().sqrt().mean());
  }
  const auto rounded = [&](float part) {
    return static_cast<std::int16_t>(
        std::lrint(std::clamp(part * kMeanBin / std::max(mean_bin, 1.0), -dsp::kUnit, dsp::kUnit)));
  };
  for (std::size_t k = 0; k < spectra.size(); ++k) {
    Spectrum& kept = periods_[k / 2][k % 2];
    for (int bin = -edge; bin <= edge; ++bin) {
      const std::complex<float> value = std::abs(bin) < size / 2 ? spectra[k][(bin + size) % size] : 0;
      kept.re.push_back(rounded(value.real()));
      kept.im.push_back(rounded(value.imag()));
    }
  }
  dsp::FloatFrame phasors;
  for (std::size_t frame = 0; frame < twiddles_.size(); ++frame) {
    dsp::fill_phasors(0, -static_cast<double>(frame) / static_cast<double>(points()), phasors);
    dsp::to_fractions(phasors, kTwiddleGain, twiddles_[frame]);
  }
}

// A code whose sign flips with each period has its lines half a step higher.
std::vector<dsp::ShortFrame> PilotSearch::conjugate_code(const gnss::Code& code, int half_steps) const {
  Values chips;
  for (int chip = 0; chip < code.size(); ++chip) chips.emplace_back(code[chip]);
  const Values lines = transform(std::move(chips), half_steps);
  std::vector<dsp::FloatFrame> frames(twiddles_.size());
  double power = 0;
  for (std::size_t n = 0; n < points(); ++n) {
    const int bin = static_cast<int>(n) - static_cast<int>(points()) / 2;
    const double cycles_per_chip = (bin + half_steps / 2.0) / code.size();
    // A chip's middle is half a chip late.
    const std::complex<float> chip(dsp::chip_spectrum(signal_.modulation, cycles_per_chip) *
                                   dsp::phasor(-cycles_per_chip / 2));
    const std::complex<float> line = dsp::product(lines[(bin + 3 * code.size()) % code.size()], chip);
    frames[n / dsp::kFrame].re[n % dsp::kFrame] = line.real();
    frames[n / dsp::kFrame].im[n % dsp::kFrame] = -line.imag();
    power += std::norm(line) / static_cast<double>(points());
  }
  std::vector<dsp::ShortFrame> fractions(frames.size());
  for (std::size_t frame = 0; frame < frames.size(); ++frame)
    dsp::to_fractions(frames[frame], kCodeRms / std::sqrt(power), fractions[frame]);
  return fractions;
}

Signal PilotSearch::highest_peak(const gnss::CodeBook& book, gnss::SatelliteId satellite, double centre_hz,
                                 double reach_hz) const {
  // Somewhere in each period a symbol or the secondary code may flip the sign, so each is tried both ways.
  std::vector<std::array<std::vector<dsp::ShortFrame>, 2>> channels;
  for (const gnss::Component component : {gnss::Component::kPilot, gnss::Component::kData}) {
    const gnss::Code code = book.primary(satellite, component);
    channels.push_back({conjugate_code(code, 0), conjugate_code(code, 1)});
    // The data channel doubles the work, which pays only where there are no more periods to search.
    if (snapshot_.ms() >= kLeastSearchedMs || signal_.data_share < signal_.pilot_share) break;
  }
  std::array work = channels.front();
  std::array<dsp::WrappedFrame, 2> parts;
  std::vector<std::array<float, dsp::kFrame>> sums(twiddles_.size());

  const double half_step_hz = 500.0 / signal_.code_period_ms();
  const auto half_steps_to = [&](double doppler_hz) {
    return std::clamp(static_cast<int>(std::lround(doppler_hz / half_step_hz)), -2 * margin_,
                      2 * margin_ - 1);
  };
  Signal best{satellite, 0, centre_hz};
  double best_power = 0;
  for (int doppler = half_steps_to(centre_hz - reach_hz); doppler <= half_steps_to(centre_hz + reach_hz);
       ++doppler) {
    for (auto& sum : sums) sum.fill(0);
    const double gain = snapshot_.noise_gain(doppler * half_step_hz, signal_.code_period_ms() * 1e-3);
    for (std::size_t look = 0; look < periods_.size() * channels.size(); ++look) {
      const std::array<Spectrum, 2>& period = periods_[look / channels.size()];
      const auto& codes = channels[look % channels.size()];
      for (int flips = 0; flips < 2; ++flips) {
        const Spectrum& spectrum = period[(doppler + flips) & 1];
        const std::size_t at = margin_ + ((doppler + flips) >> 1);
        dsp::spread_product(&spectrum.re[at], &spectrum.im[at], codes[flips], work[flips]);
      }
      for (std::size_t frame = 0; frame < twiddles_.size(); ++frame) {
        for (int flips = 0; flips < 2; ++flips)
          dsp::transform_product(work[flips][frame], twiddles_[frame], parts[flips]);
        const double power = dsp::add_larger_power(parts[0], parts[1], sums[frame]) / gain;
        if (power <= best_power) continue;
        best_power = power;
        const std::size_t bin =
            (std::ranges::max_element(sums[frame]) - sums[frame].begin()) * twiddles_.size() + frame;
        best = {satellite, static_cast<double>(bin * signal_.code_chips) / static_cast<double>(points()),
                doppler * half_step_hz};
      }
    }
  }
  return best;
}

}  // namespace canopy::snapshot
