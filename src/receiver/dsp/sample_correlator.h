// Correlates a front end's samples with the replicas that the device core asks for.
//
// Against an ideal correlator, either kind of signal loses under 0.2 dB. A pilot reads within 0.7 m. GPS
// reads within 0.3 m where it is folded, and otherwise has errors of 0.8 m RMS that average out as the code
// moves. The noise floor is right to 0.8% in white noise, and to 1.5% with a narrow filter, gain steps, gaps
// or a jammer. The cancelling of carriers has these limits:
//
// - One carrier up to 15 dB over the noise costs under 0.3 dB. At 30 dB, rounding to 8 bits costs up to 1.6
//   dB.
// - Two strong carriers 330 Hz to 1 kHz apart, or twice that in the wide band, can cost 2 dB and leave a weak
//   line.
// - A carrier 25 dB under the noise takes up to a second to find.
#pragma once

#include <memory>

#include "gnss/codes.h"
#include "hal/correlator.h"
#include "hal/samples.h"

namespace canopy::dsp {

class SampleCorrelator : public hal::Correlator {
 public:
  // The source must outlive the correlator. One at another rate than a hal::Band's is resampled to the
  // nearer.
  explicit SampleCorrelator(hal::SampleSource& source, const gnss::CodeBook& codes = {});
  ~SampleCorrelator() override;

  hal::Capabilities capabilities() const override;
  std::int64_t end_sample() override;
  void allow_sleep(const hal::SleepPlan& samples) override;
  // These throw std::invalid_argument for a replica that is malformed, or that they have no code for.
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override;
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills) override;
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override;
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) override;

 private:
  struct Stages;
  std::unique_ptr<Stages> stages_;
};

}  // namespace canopy::dsp
