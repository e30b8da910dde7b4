#include "snapshot/sidelobes.h"

#include <numeric>

namespace canopy::snapshot {
namespace {

using Complex = std::complex<float>;

constexpr double kLeastBandHz = 1.3 * gnss::kChipRateHz;
constexpr double kMostBandHz = 2 * gnss::kChipRateHz;
constexpr int kBinsPerChip = 16;
constexpr int kBins = kBinsPerChip * gnss::kCodeChips;
constexpr double kBinM = gnss::kChipM / kBinsPerChip;
constexpr int kFilterReach = 3 * kBinsPerChip;
constexpr double kMostSigmas = 3;
constexpr int kNoiseLags = 32;
constexpr double kLeastPowerShare = 0.25;

// The samples, without carrier and data, added up by their place in the code. Only the part in phase is kept.
std::vector<double> fold(const recording::Wideband& wideband, const MainLobe& main) {
  const auto& code = gnss::ca_code(main.signal.prn);
  const double step = wideband.samples_per_core_sample;
  const double bins_per_sample =
      kBinsPerChip * hal::kLagChips * (1 + main.signal.doppler_hz / gnss::kCarrierHz) / step;
  const auto turn = std::polar(1.0, -2 * kPi * main.signal.doppler_hz / (hal::kSampleRateHz * step));
  double place = kBinsPerChip * main.signal.code_phase_at(-wideband.lead_samples / step);

  std::vector<double> folded(kBins);
  std::vector<Complex> bit(kBins + 2);  // bin k is centred on k - 0.5, and the two ends wrap
  std::size_t n = 0;
  for (std::int64_t edge = main.edge_sample + hal::kSamplesPerBlock; n < wideband.samples.size();
       edge += hal::kSamplesPerBlock) {
    const auto end =
        std::min(static_cast<std::size_t>(static_cast<double>(edge) * step), wideband.samples.size());
    std::complex<double> carrier = 1;
    std::ranges::fill(bit, Complex());
    for (; n < end; ++n, carrier *= turn) {
      const Complex sample = wideband.samples[n] * Complex(carrier);
      const auto bin = static_cast<int>(std::floor(place + 0.5));
      const auto share = static_cast<float>(place + 0.5 - bin);
      bit[bin] += (1 - share) * sample;
      bit[bin + 1] += share * sample;
      place += bins_per_sample;
      if (place >= kBins) place -= kBins;
    }
    bit[kBins] += bit.front();
    bit[1] += bit.back();
    Complex prompt;
    for (int k = 0; k < kBins; ++k) prompt += bit[k + 1] * static_cast<float>(code[k / kBinsPerChip]);
    const Complex unturn = std::polar(1.0F, -std::arg(prompt));
    for (int k = 0; k < kBins; ++k) folded[k] += (bit[k + 1] * unturn).real();
  }
  return folded;
}

// The correlation with square chips, at whole bins of advance.
class Correlation {
 public:
  Correlation(const std::vector<double>& folded, int prn) : code_(gnss::ca_code(prn)), sums_(2 * kBins + 1) {
    for (int k = 0; k < 2 * kBins; ++k) sums_[k + 1] = sums_[k] + folded[k % kBins];
  }

  double at(int advance) const {
    const double* sum = &sums_[(2 * kBins - advance) % kBins];
    double total = 0;
    for (const std::int8_t chip : code_) {
      total += chip * (sum[kBinsPerChip] - sum[0]);
      sum += kBinsPerChip;
    }
    return total;
  }

  double noise_power() const {
    double total = 0;
    for (int k = 1; k <= kNoiseLags; ++k) total += square(at(k * kBins / (kNoiseLags + 1)));
    return 2 * total / kNoiseLags;
  }

 private:
  std::span<const std::int8_t> code_;
  std::vector<double> sums_;
};

// From -reach to reach bins, as if the chips were cut off at `band_hz`. That also removes the steps that a
// sample rate in a whole ratio to the chip rate would leave.
std::vector<double> band_limited(const Correlation& correlation, int reach, double band_hz) {
  std::vector<double> taps;
  for (int k = -kFilterReach; k <= kFilterReach; ++k) {
    const double angle = 2 * kPi * k * band_hz / (gnss::kChipRateHz * kBinsPerChip);
    taps.push_back((k == 0 ? 1 : std::sin(angle) / angle) * (1 + std::cos(kPi * k / (kFilterReach + 1))));
  }
  std::vector<double> raw;
  for (int k = -reach - kFilterReach; k <= reach + kFilterReach; ++k) raw.push_back(correlation.at(k));
  std::vector<double> result;
  for (int k = 0; k <= 2 * reach; ++k)
    result.push_back(std::inner_product(taps.begin(), taps.end(), raw.begin() + k, 0.0));
  return result;
}

}  // namespace

double sidelobe_advance_m(const recording::Wideband& wideband, const MainLobe& main) {
  if (wideband.band_hz < kLeastBandHz || !(main.sigma_m < gnss::kChipM)) return 0;
  const Correlation correlation(fold(wideband, main), main.signal.prn);
  if (!(square(correlation.at(0)) >
        kLeastPowerShare * correlation.noise_power() * std::min(main.power, 100.0)))
    return 0;

  const int reach = static_cast<int>(std::ceil(kMostSigmas * main.sigma_m / kBinM)) + 1;
  const std::vector<double> shape = band_limited(correlation, reach, std::min(wideband.band_hz, kMostBandHz));
  const auto peak = std::ranges::max_element(shape);
  if (peak == shape.begin() || peak + 1 == shape.end()) return 0;
  const double between = (peak[1] - peak[-1]) / (2 * (2 * peak[0] - peak[1] - peak[-1]));
  const double advance_m = (static_cast<double>(peak - shape.begin() - reach) + between) * kBinM;
  return std::abs(advance_m) <= kMostSigmas * main.sigma_m ? advance_m : 0;
}

}  // namespace canopy::snapshot
