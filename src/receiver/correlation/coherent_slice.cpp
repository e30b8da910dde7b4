// A slice's power is the quadratic form z' W z of its blocks. A block whose bit has the mean m holds a
// coherent share m^2 of the signal, and the rest acts as noise. With D = 1 + level (1 - m^2), the Wiener
// filter is
//
//   W = diag(1 - 1 / D) + G F G,   where G = diag(m / D) and F is the filter of a pilot.
//
// So a block whose bit is unknown counts by its power alone.
#include "correlation/coherent_slice.h"

namespace canopy::device {
namespace {

// The sums of values[b - lag] * values[b] over the first `count` blocks, for both signs of each lag.
Row pairs_of(const ByBlock& values, int count) {
  Row pairs;
  if ((values.head(count) == 1).all()) {
    pairs = 2 * (static_cast<float>(count) - Row::LinSpaced(0, kLags - 1)).max(0.0F);
  } else {
    Series series;
    for (int b = 0; b < count; ++b) series.set(b, values[b], 0);
    pairs = 2 * autocorrelate(series, 0, count).re;
  }
  pairs[0] /= 2;
  return pairs;
}

// Of the form over a window's first blocks.
struct Moments {
  float floor = 0;   // its mean without a signal
  float signal = 0;  // what a signal of power 1 adds to that
  float noise = 0;   // its variance without a signal
  float beside = 0;  // at most what that signal adds to the variance of a slope, on the same scale
};

class Form {
 public:
  Form(const Carrier& carrier, const PathBelief& belief, const Expectation& expected)
      : carrier_(carrier), filter_(belief.filter(expected)) {
    const ByBlock noise = 1 + expected.level * (1 - carrier.signs.square());
    wipes_ = carrier.signs / noise;
    alone_ = 1 - 1 / noise;
    const ComplexRow correlation = belief.correlation();
    matched_ = filter_.re * correlation.re + filter_.im * correlation.im;
  }

  const ByBlock& wipes() const { return wipes_; }

  Moments moments(int count) const {
    if (count == 0) return {};
    const auto sum = [&](const ByBlock& values) { return values.head(count).sum(); };
    const ByBlock& fills = carrier_.fills;
    const ByBlock coherent = filter_.re[0] * wipes_.square();
    const Row signal_pairs = pairs_of(wipes_ * carrier_.signs * fills, count);
    const Row noise_pairs = pairs_of(wipes_.square() * fills, count);
    const float together = (signal_pairs * matched_).sum();
    const float apart = sum((alone_ + coherent * (1 - carrier_.signs.square())) * fills.square());
    // A signal a adds a' W W a to the variance of a slope. Whatever its fading, that is at most its measured
    // power a' W a times the largest eigenvalue, which is the filter's response to the best tone.
    const ComplexRow tones = transform({noise_pairs * filter_.re, noise_pairs * filter_.im});
    const float most = noise_pairs[0] > 0 ? (tones.re + tones.im.abs()).maxCoeff() / noise_pairs[0] : 0;
    const float overlap = noise_pairs[0] > 0 ? sum(alone_ * wipes_.square() * fills) / noise_pairs[0] : 0;
    return {sum((alone_ + coherent) * fills), together + apart,
            (noise_pairs * (filter_.re.square() + filter_.im.square())).sum() +
                sum(alone_ * (alone_ + 2 * coherent) * fills.square()),
            together * (most + 2 * overlap) + sum(alone_ * (alone_ + 2 * coherent) * fills.square()) +
                most * sum(coherent * (1 - carrier_.signs.square()) * fills.square())};
  }

  // Over the present part. `factors` wipe the bits and the ramp off.
  float of(const Phasors& tap, const Phasors& factors) const {
    const ComplexRow sums = autocorrelate(product_of(tap, factors), carrier_.first, carrier_.count);
    const ByBlock powers = alone_ * (tap.re.square() + tap.im.square());
    return 2 * (filter_.re * sums.re + filter_.im * sums.im).sum() - filter_.re[0] * sums.re[0] +
           powers.segment(carrier_.first, carrier_.count - carrier_.first).sum();
  }

 private:
  const Carrier& carrier_;
  ComplexRow filter_;
  Row matched_;    // the filter times the signal's correlation
  ByBlock wipes_;  // G
  ByBlock alone_;  // 1 - 1 / D
};

}  // namespace

Carrier::Carrier(const BlockSeries& track)
    : blocks(std::span(track.blocks).first(std::min<std::size_t>(track.blocks.size(), kMostBlocks))),
      count(static_cast<int>(blocks.size())),
      first(std::min(static_cast<int>(track.part_from), count)) {
  const bool is_pilot = gnss::signal_of(track.id).has_pilot();
  for (int b = 0; b < count; ++b) {
    fills[b] = blocks[b].fill;
    signs[b] = is_pilot ? 1.0F : static_cast<float>(track.bits.at(blocks[b].bit));
  }
}

Phasors Carrier::tap(int k) const {
  Phasors values;
  for (int b = 0; b < count; ++b) {
    values.re[b] = blocks[b].taps[k].real();
    values.im[b] = blocks[b].taps[k].imag();
  }
  return values;
}

void integrate_slice(const Carrier& carrier, const PathBelief& belief, float middle,
                     const Expectation& expected, Slice& slice) {
  const Form form(carrier, belief, expected);
  const Moments whole = form.moments(carrier.count);
  const Moments earlier = form.moments(carrier.first);
  const float signal = whole.signal - earlier.signal;
  const float noise = whole.noise - earlier.noise;
  if (!(signal > 0 && noise > 0)) return;

  Phasors factors = without_ramp(belief.ramp_hz_s(), middle);
  factors.re *= form.wipes();
  factors.im *= form.wipes();
  const int edge = gnss::signal_of(slice.id).has_pilot() ? hal::kFirstPilotTap : 0;
  for (int k = edge; k < hal::kTaps - edge; ++k)
    slice.taps[k] = (form.of(carrier.tap(k), factors) - (whole.floor - earlier.floor)) / signal;
  slice.looks = signal * signal / noise;
  slice.gain = std::max((whole.beside - earlier.beside) / noise, 1.0F);
}

}  // namespace canopy::device
