// Tells a pilot's main peak from its side peaks by looking beyond both ends of its slice. A device without
// GPS needs this, because the residuals of so few satellites cannot show that its reference is no false lock.
#pragma once

#include "correlation/window.h"

namespace canopy::device {

// A pilot's power at the taps of its slice, and at as many more on each side.
using WideTaps = std::array<float, 3 * std::size_t{hal::kPilotTaps}>;

// The sum over these blocks of one pilot, whose samples have arrived.
WideTaps wide_power(hal::Correlator& correlator, std::span<const hal::Replica> blocks);
// The advance of the highest peak, in metres.
double peak_advance_m(const WideTaps& power);

enum class PeakKind : std::uint8_t {
  kUnclear,
  kMain,      // one of the slice's inner taps outshines all that lie beyond its own peak
  kOutshone,  // a tap outside the slice outshines the whole slice
};
// `power` is the mean of `looks` blocks, over the noise.
PeakKind peak_kind(const WideTaps& power, double looks);

class MainPeaks {
 public:
  MainPeaks() = default;
  // For the Window with the same arguments. Does nothing if the sky has GPS.
  MainPeaks(const Reference& reference, const Sky& sky, double from_s, double to_s);

  void advance(hal::Correlator& correlator);
  // Sets Slice::holds_main_peak by the window so far. `tracks` are the window's.
  void mark(std::span<const BlockSeries> tracks, Grid& grid) const;
  // Whether most of the peaks that can be told are side peaks.
  bool is_false_lock(std::span<const BlockSeries> tracks) const;

 private:
  struct Look {
    std::size_t track;
    BitBlock block;
    WideTaps power{};  // without the slice's own taps
  };

  PeakKind kind_of(std::span<const BlockSeries> tracks, std::size_t track) const;

  std::vector<Look> looks_;  // in order of time
  std::size_t done_ = 0;
};

}  // namespace canopy::device
