#include "acquisition/carrier_scan.h"

#include "acquisition/collective_detector.h"

namespace canopy::device {
namespace {

// A quarter of a block loses 0.6 dB on average between frequencies this far apart.
constexpr double kCoarseStepHz = 140;
// The fine steps pass the middle between two coarse frequencies, so that a peak there is seen whole.
constexpr double kFineStepHz = 2;
constexpr int kFineSteps = 42;
// Noise passes this in about one scan of 1,000 over the widest tuner's range.
constexpr double kFoundSigmas = 4.4;

}  // namespace

CarrierSpectrum::CarrierSpectrum(const Sky& sky, const OffsetRange& range) : range_(range) {
  for (const Satellite& satellite : sky) {
    if (satellite.id.system != sky.front().id.system) break;
    channels_.push_back({satellite.id, std::vector<Products>(frequencies(), Products::Zero())});
  }
}

std::size_t CarrierSpectrum::frequencies() const {
  return static_cast<std::size_t>((range_.most_hz - range_.least_hz) / kCoarseStepHz) + 1;
}

double CarrierSpectrum::frequency_hz(std::size_t index) const {
  const double from_middle = static_cast<double>(index) - static_cast<double>(frequencies() - 1) / 2;
  return (range_.least_hz + range_.most_hz) / 2 + from_middle * kCoarseStepHz;
}

void CarrierSpectrum::add(std::size_t satellite, std::size_t frequency, const hal::BlockGrid& block) {
  Channel& channel = channels_[satellite];
  Products& products = channel.products[frequency];
  float fill = 0;
  for (int q = 0; q < hal::kQuarters; ++q) {
    fill += block.fill[q];
    for (int apart = 0; apart <= q; ++apart)
      products[apart] += block.cells[q][hal::kPromptTap] * std::conj(block.cells[q - apart][hal::kPromptTap]);
  }
  products[0] -= fill;
  if (frequency == 0) channel.looks += square(fill / hal::kQuarters);
}

void CarrierSpectrum::add(const CarrierSpectrum& earlier) {
  if (earlier.range_ != range_) return;
  for (Channel& channel : channels_) {
    const auto same = std::ranges::find(earlier.channels_, channel.id, &Channel::id);
    if (same == earlier.channels_.end()) continue;
    for (std::size_t k = 0; k < frequencies(); ++k) channel.products[k] += same->products[k];
    channel.looks += same->looks;
  }
}

std::optional<double> CarrierSpectrum::peak_hz() const {
  double best_sum = 0;
  double best_hz = 0;
  for (int step = -kFineSteps; step <= kFineSteps; ++step) {
    const double rad_per_quarter = 2 * kPi * step * kFineStepHz * hal::kMsPerQuarter * 1e-3;
    Products weights;
    for (int apart = 0; apart < hal::kQuarters; ++apart)
      weights[apart] = std::polar((apart == 0 ? 1.0 : 2.0) / hal::kQuarters, -rad_per_quarter * apart);
    for (std::size_t k = 0; k < frequencies(); ++k) {
      double sum = 0;
      for (const Channel& channel : channels_) {
        if (channel.looks == 0) continue;
        const float power = (weights * channel.products[k]).sum().real();
        sum += compressed_score(power / static_cast<float>(std::sqrt(channel.looks)));
      }
      if (sum > best_sum) std::tie(best_sum, best_hz) = std::tuple(sum, frequency_hz(k) + step * kFineStepHz);
    }
  }
  if (best_sum == 0) return std::nullopt;
  double looks = 0;
  for (const Channel& channel : channels_) looks += channel.looks;
  const double sigmas = gaussian_sigmas(best_sum / std::sqrt(static_cast<double>(channels_.size())), looks);
  return sigmas > kFoundSigmas ? std::optional(best_hz) : std::nullopt;
}

CarrierScan::CarrierScan(const Reference& reference, const Sky& sky, const OffsetRange& range, double from_s,
                         double to_s)
    : spectrum_(sky, range), lanes_(spectrum_.satellites()) {
  for (std::size_t s = 0; s < lanes_.size(); ++s) {
    for (const BitBlock& block : bit_blocks(sky[s], reference, from_s, to_s)) {
      for (std::size_t k = 0; k < spectrum_.frequencies(); ++k) {
        lanes_[s].add(block.replica).doppler_hz += spectrum_.frequency_hz(k) - reference.carrier_offset_hz;
      }
    }
  }
}

void CarrierScan::advance(hal::Correlator& correlator) {
  std::vector<ReplicaQueue*> queues;
  for (ReplicaQueue& lane : lanes_) queues.push_back(&lane);
  const auto results = correlate_ready(queues, correlator);
  for (std::size_t s = 0; s < lanes_.size(); ++s) {
    const std::vector<hal::BlockGrid>& grids = results[s];
    const std::size_t from = lanes_[s].taken() - grids.size();
    for (std::size_t r = 0; r < grids.size(); ++r)
      spectrum_.add(s, (from + r) % spectrum_.frequencies(), grids[r]);
  }
}

}  // namespace canopy::device
