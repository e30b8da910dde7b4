// A slice's power is the quadratic form z' W z of its blocks. Among blocks with known bits W is a pilot's
// filter, and any other block counts by its power alone. The two kinds get equal shares of the expected
// power, though the known ones are quieter: peers take a slice for the mean over its span, and date a ride by
// the power that is left.
#include "correlation/coherent_slice.h"

namespace canopy::device {
namespace {

// A part with next to no known bits keeps its plain slice.
constexpr float kLeastGain = 1.1F;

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
      : carrier_(carrier), filter_(belief.filter(expected)), known_(carrier.signs.abs() * carrier.fills) {
    const ComplexRow correlation = belief.correlation();
    matched_ = filter_.re * correlation.re + filter_.im * correlation.im;
    const Row pairs = pairs_of(known_, carrier.count);
    alone_ = (1 - carrier.signs.abs()) * ((pairs * matched_).sum() / pairs[0]);
  }

  Moments moments(int count) const {
    if (count == 0) return {};
    const Row pairs = pairs_of(known_, count);
    const ByBlock alone = alone_ * carrier_.fills;
    const float together = (pairs * matched_).sum();
    const float apart = alone.square().head(count).sum();
    // A signal a adds a' W W a to the variance of a slope. Whatever its fading, that is at most its measured
    // power a' W a times the largest eigenvalue, which is the filter's response to the best tone.
    const ComplexRow tones = transform({pairs * filter_.re, pairs * filter_.im});
    const float most = pairs[0] > 0 ? (tones.re + tones.im.abs()).maxCoeff() / pairs[0] : 0;
    return {(alone + filter_.re[0] * known_).head(count).sum(),
            together + (alone * carrier_.fills).head(count).sum(),
            (pairs * (filter_.re.square() + filter_.im.square())).sum() + apart, together * most + apart};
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
  ByBlock known_;  // the fills of the blocks with known bits
  Row matched_;    // the filter times the signal's correlation
  ByBlock alone_;  // the weights of the other blocks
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
  const float gain = (whole.beside - earlier.beside) / noise;
  if (!(signal > 0 && noise > 0 && gain > kLeastGain)) return;

  Phasors factors = without_ramp(belief.ramp_hz_s(), middle);
  factors.re *= carrier.signs;
  factors.im *= carrier.signs;
  const int edge = gnss::signal_of(slice.id).has_pilot() ? hal::kFirstPilotTap : 0;
  for (int k = edge; k < hal::kTaps - edge; ++k)
    slice.taps[k] = (form.of(carrier.tap(k), factors) - (whole.floor - earlier.floor)) / signal;
  slice.looks = signal * signal / noise;
  slice.gain = gain;
}

}  // namespace canopy::device
