#include "correlation/cross_correlation.h"

namespace canopy::device {
namespace {

// The codes of one system leak into each other by this over their length, which is 27 dB down for C/A.
constexpr double kCrossCorrelationChips = 2.046;
constexpr double kLineHz = 1 / gnss::kCodePeriodS;
// A leak under this share of the weak satellite's power is not worth a probe.
constexpr double kHarmlessShare = 0.02;
// A window's noise hides any power under this.
constexpr double kFaintestPower = 0.15;
// A correlator scales each quarter to the noise that it measures in it. A probe's noise leaves the strong
// satellite out. The weak one's has the mean leak over all lags, which is this share of each of the probe's
// taps.
constexpr auto kNoiseShare = static_cast<float>(hal::kTapChips / gnss::kCodeChips);

using Cells = std::array<std::complex<float>, hal::kTaps>;

int line_between(const hal::Replica& weak, const hal::Replica& strong) {
  return static_cast<int>(std::lround((strong.doppler_hz - weak.doppler_hz) / kLineHz));
}

// `strong` may be of any block nearby.
hal::Replica probe_for(const hal::Replica& weak, const hal::Replica& strong) {
  const double stretch = 1 + strong.doppler_hz / gnss::kCarrierHz;
  const double later_s = static_cast<double>(weak.first_sample - strong.first_sample) / hal::kSampleRateHz;
  double periods = (strong.code_phase_chips + later_s * gnss::kChipRateHz * stretch) / gnss::kCodeChips;
  periods -= std::floor(periods);
  const int line = line_between(weak, strong);
  return {.prn = strong.prn,
          .first_sample = weak.first_sample,
          .code_phase_chips = periods * gnss::kCodeChips,
          .doppler_hz = weak.doppler_hz + line * kLineHz * stretch,
          .carrier_cycles = weak.carrier_cycles + line * periods};
}

// A place between two taps. The value there falls to zero one tap past either end.
struct TapPlace {
  explicit TapPlace(double chips) {
    const double place = hal::kPromptTap + chips / hal::kTapChips;
    below = static_cast<int>(std::floor(place));
    rest = static_cast<float>(place - below);
  }

  bool is_outside() const { return below < -1 || below >= hal::kTaps; }
  std::complex<float> value_in(const Cells& cells) const {
    const auto at = [&](int tap) { return tap >= 0 && tap < hal::kTaps ? cells[tap] : 0.0F; };
    return at(below) + rest * (at(below + 1) - at(below));
  }

  int below = 0;
  float rest = 0;
};

// Scales each victim as if the strong satellites had been no part of its noise, and so as its probes are.
void rescale(std::span<const hal::BlockGrid> probed, std::span<const std::size_t> victims,
             std::span<hal::BlockGrid> grids) {
  std::vector<std::array<float, hal::kQuarters>> added(grids.size());
  for (std::size_t p = 0; p < probed.size(); ++p) {
    for (int q = 0; q < hal::kQuarters; ++q) {
      if (!(probed[p].fill[q] > 0)) continue;
      for (const std::complex<float>& cell : probed[p].cells[q])
        added[victims[p]][q] += kNoiseShare * std::norm(cell) / probed[p].fill[q];
    }
  }
  for (std::size_t i = 0; i < grids.size(); ++i) {
    for (int q = 0; q < hal::kQuarters; ++q) {
      for (std::complex<float>& cell : grids[i].cells[q]) cell *= std::sqrt(1 + added[i][q]);
    }
  }
}

}  // namespace

double leaked_share(const gnss::Signal& signal, double apart_hz) {
  const double from_line_hz = std::remainder(apart_hz, 1000.0 / signal.code_period_ms());
  return kCrossCorrelationChips / signal.code_chips /
         std::max(1.0, square(kPi * from_line_hz * gnss::kBitS) / 2);
}

void LeakCanceller::cancel(hal::Correlator& correlator, std::span<const hal::Replica> replicas,
                           std::span<hal::BlockGrid> grids) {
  for (std::size_t i = 0; i < replicas.size(); ++i) {
    if (replicas[i].system != gnss::System::kGps) continue;
    std::complex<float> prompt;
    float fill = 0;
    for (int q = 0; q < hal::kQuarters; ++q) {
      prompt += grids[i].cells[q][hal::kPromptTap];
      fill += grids[i].fill[q];
    }
    Track& track = tracks_[replicas[i].prn];
    track.latest = replicas[i];
    track.energy += (std::norm(prompt) - fill) / hal::kQuarters;
    track.blocks += square(fill / hal::kQuarters);
  }

  std::vector<hal::Replica> probes;
  std::vector<std::size_t> victims;
  for (const auto& [prn, strong] : tracks_) {
    if (!(strong.power() > kLeastLeakingPower)) continue;
    for (std::size_t i = 0; i < replicas.size(); ++i) {
      const hal::Replica& weak = replicas[i];
      if (weak.system != gnss::System::kGps || weak.prn == prn) continue;
      const double share =
          leaked_share(gnss::signal_of(weak.id()), strong.latest.doppler_hz - weak.doppler_hz);
      if (strong.power() * share < kHarmlessShare * std::max(tracks_.at(weak.prn).power(), kFaintestPower))
        continue;
      probes.push_back(probe_for(weak, strong.latest));
      victims.push_back(i);
    }
  }
  if (probes.empty()) return;
  std::vector<hal::BlockGrid> probed(probes.size());
  correlator.correlate(probes, probed);
  rescale(probed, victims, grids);
  for (std::size_t p = 0; p < probes.size(); ++p)
    subtract(replicas[victims[p]], probes[p], probed[p], grids[victims[p]]);
}

void LeakCanceller::subtract(const hal::Replica& weak, const hal::Replica& probe,
                             const hal::BlockGrid& probed, hal::BlockGrid& grid) {
  // From the middle of one replica's taps to the end of the other's.
  constexpr int kReachChips = 2;
  const double ahead_chips = weak.code_phase_chips - probe.code_phase_chips;
  const auto nearest = static_cast<int>(std::lround(ahead_chips));
  for (int chips = nearest - kReachChips; chips <= nearest + kReachChips; ++chips) {
    const std::complex<float> code = code_correlation(probe.prn, weak.prn, line_between(weak, probe), chips);
    for (int k = 0; k < hal::kTaps; ++k) {
      const TapPlace place(ahead_chips - chips + (k - hal::kPromptTap) * hal::kTapChips);
      if (place.is_outside()) continue;
      for (int q = 0; q < hal::kQuarters; ++q) grid.cells[q][k] -= code * place.value_in(probed.cells[q]);
    }
  }
}

// The mean over x of strong(x) * weak(x + chips) * exp(2 pi i line x / 1023).
std::complex<float> LeakCanceller::code_correlation(int strong_prn, int weak_prn, int line, int chips) {
  chips = (chips % gnss::kCodeChips + gnss::kCodeChips) % gnss::kCodeChips;
  const auto [known, is_new] = code_correlations_.try_emplace({strong_prn, weak_prn, line, chips});
  if (!is_new) return known->second;
  const auto& strong = gnss::ca_code(strong_prn);
  const auto& weak = gnss::ca_code(weak_prn);
  const double chip_rad = 2 * kPi * line / gnss::kCodeChips;
  const std::complex<double> turn = std::polar(1.0, chip_rad);
  std::complex<double> wave = std::polar(1.0 / gnss::kCodeChips, chip_rad / 2);
  std::complex<double> sum;
  for (int x = 0; x < gnss::kCodeChips; ++x, wave *= turn)
    sum += static_cast<double>(strong[x] * weak[(x + chips) % gnss::kCodeChips]) * wave;
  return known->second = std::complex<float>(sum);
}

}  // namespace canopy::device
