#include "known_bits.h"

#include "coherent/integrate.h"
#include "generator/lnav.h"

namespace canopy::limit {
namespace {

// What the oscillator's noise leaves of the true frequency within a window.
constexpr double kSigmaHz = 0.3;
constexpr int kSpans = 2;

coherent::Bits true_bits(const gnss::NavigationData& flown, int prn, std::int64_t first) {
  const std::int64_t index = first / gnss::kBitsPerSubframe;
  const std::array subframes{generator::lnav_subframe(flown, prn, index),
                             generator::lnav_subframe(flown, prn, index + 1)};
  const auto bit = [&](int k) {
    const std::int64_t at = first % gnss::kBitsPerSubframe + k;
    return subframes.at(at / gnss::kBitsPerSubframe)[at % gnss::kBitsPerSubframe];
  };
  coherent::Pairs products = coherent::Pairs::Zero();
  for (int k = 0; k < coherent::kBits; ++k) {
    for (int d = 0; k + d < coherent::kBits; ++d) products(k, d) = bit(k) == bit(k + d) ? 1 : -1;
  }
  return coherent::Bits(products);
}

// The integrator takes the first bits of a window, so later spans are numbered as if they were those.
std::vector<coherent::Power> integrate_span(const gnss::NavigationData& flown, const device::Window& window,
                                            const device::Grid& grid, int span) {
  std::vector<coherent::Series> series;
  coherent::PooledBits bits;
  for (const device::Slice& slice : grid.slices) {
    series.push_back({slice.id.prn, slice.level, {}});
    for (const device::Block& block :
         std::ranges::find(window.tracks(), slice.id, &device::Track::id)->blocks) {
      const int bit = block.bit - span * coherent::kBits;
      if (bit < coherent::kFirstBit || bit >= coherent::kFirstBit + coherent::kBits) continue;
      series.back().blocks.push_back({bit, block.fill, block.taps});
    }
    const std::int64_t first =
        grid.reference.epoch * gnss::kBitsPerSecond + coherent::kFirstBit + span * coherent::kBits;
    bits.emplace(slice.id.prn, true_bits(flown, slice.id.prn, first));
  }
  return coherent::integrate(series, kSigmaHz, bits).powers;
}

}  // namespace

void integrate_with_known_bits(const gnss::NavigationData& flown, const device::Window& window,
                               device::Grid& grid) {
  std::array<std::vector<coherent::Power>, kSpans> spans;
  for (int span = 0; span < kSpans; ++span) spans.at(span) = integrate_span(flown, window, grid, span);
  for (std::size_t s = 0; s < grid.slices.size(); ++s) {
    device::Slice& slice = grid.slices[s];
    device::Taps taps = device::Taps::Zero();
    float signal = 0;
    float noise = 0;
    for (const std::vector<coherent::Power>& powers : spans) {
      const float weight = powers[s].looks / (powers[s].gain + 1 / slice.level);
      taps += weight * powers[s].taps;
      signal += weight;
      noise += weight * weight / powers[s].looks;
    }
    slice.taps = taps / signal;
    slice.looks = signal * signal / noise;
    slice.gain = signal / noise - 1 / slice.level;
  }
}

}  // namespace canopy::limit
