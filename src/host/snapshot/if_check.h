// A correlator that refuses samples whose L1 lies whole chip rates from where their format says.
//
// A code that is shifted by its chip rate still correlates, 10 dB down and up to half a chip from its place.
// A device locks on that, and its fixes are hundreds of metres off. So some of the device's own replicas are
// also correlated with the samples shifted either way. That weakens a sound signal, whatever its echoes.
#pragma once

#include "dsp/sample_correlator.h"

namespace canopy::snapshot {

class IfCheckingCorrelator final : public dsp::SampleCorrelator {
 public:
  // The source must outlive the correlator.
  explicit IfCheckingCorrelator(hal::SampleSource& source, const gnss::CodeBook& codes = {});
  ~IfCheckingCorrelator() override;

  // Throws InputError once the signal has shown at another IF.
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override;

 private:
  class Test;

  void watch(const hal::BlockGrid& grid);

  hal::SampleSource& source_;
  std::unique_ptr<Test> test_;
  int retests_ = 0;  // still to come, after one that failed
  // Since the last test, or the last look at whether one is due.
  int blocks_ = 0;
  double prompt_power_ = 0;  // above the noise
  int looks_to_wait_ = 0;
  int next_wait_ = 1;
};

}  // namespace canopy::snapshot
