// Correlates a front end's samples where they lie, in memory that the feeder keeps writing.
#pragma once

#include "dsp/sample_correlator.h"
#include "frontend/receiver.h"

namespace canopy::daemon {

// If this process stalls and the feeder writes over samples that are being read, they count as lost.
class StreamCorrelator final : public hal::Correlator {
 public:
  // `checks_if` is for samples whose format a user has stated. correlate() then throws InputError if that is
  // wrong.
  explicit StreamCorrelator(frontend::Receiver& source, const gnss::CodeBook& codes = {},
                            bool checks_if = false);

  hal::Capabilities capabilities() const override { return correlator_->capabilities(); }
  std::int64_t end_sample() override { return correlator_->end_sample(); }
  void allow_sleep(const hal::SleepPlan& samples) override { correlator_->allow_sleep(samples); }
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override;
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills) override;
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override;
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) override;

 private:
  frontend::Receiver& source_;
  std::unique_ptr<dsp::SampleCorrelator> correlator_;
};

}  // namespace canopy::daemon
