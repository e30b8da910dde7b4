// Correlates samples with GPS C/A codes, which repeat so soon that the samples can be folded first.
#pragma once

#include "dsp/code_folder.h"

namespace canopy::dsp {

class GpsCorrelator {
 public:
  // The source's frames have kFrame samples.
  explicit GpsCorrelator(hal::SampleSource& source) : folder_(source) {}

  // Views of the source's frames are kept from block to block. Call this before they may have lapsed.
  void forget_frames() { folder_.forget_frames(); }
  hal::BlockGrid correlate(const hal::Replica& replica);

 private:
  CodeFolder folder_;
};

}  // namespace canopy::dsp
