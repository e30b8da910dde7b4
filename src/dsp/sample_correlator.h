// Correlates a front end's samples with the replicas that the device core asks for.
#pragma once

#include <memory>

#include "hal/correlator.h"
#include "hal/samples.h"

namespace canopy::dsp {

class SampleCorrelator final : public hal::Correlator {
 public:
  // The source must outlive the correlator. One at another rate than hal::kSampleRateHz is resampled.
  explicit SampleCorrelator(hal::SampleSource& source);
  ~SampleCorrelator() override;

  std::int64_t end_sample() override;
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override;
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy::dsp
