// Correlates GPS blocks at every lag of the code. A block is folded into one millisecond, and transformed
// there and back in 16-bit integers. Against exact arithmetic that loses under 0.01 dB, and moves a peak by
// at most 5 m.
#pragma once

#include <memory>
#include <vector>

#include "dsp/frame_pairs.h"

namespace canopy::dsp {

class CodeScanner {
 public:
  // The source's frames have kFrame samples.
  explicit CodeScanner(hal::SampleSource& source) : frames_(source) {}

  // As hal::Correlator::scan(). It keeps the blocks' spectra for the next calls, as hal::bins_apart() says.
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum);
  // Call this before the source may have delivered more frames.
  void forget_spectra() { kept_ = 0; }
  // Call this when the source has other samples under the same indices.
  void forget_frames() {
    forget_spectra();
    frames_.forget();
  }

 private:
  struct Block {
    hal::Replica replica;
    int samples = 0;    // that were delivered, or zero if they are silent
    double centre = 0;  // their mean index, from the replica's first sample
    WrappedFrame spectrum;
  };

  const Block* find(const hal::Replica& replica) const;
  const Block& make(const hal::Replica& replica);
  float fold(Block& block);
  void add_powers(const Block& block, const hal::Replica& replica, hal::LagProfile& sum);

  ShortFrame work_;
  ShortFrame carrier_;
  WrappedFrame lags_;
  FramePairs frames_;
  double carrier_hz_ = INFINITY;
  std::vector<std::unique_ptr<Block>> blocks_;
  std::size_t kept_ = 0;  // of those
};

}  // namespace canopy::dsp
