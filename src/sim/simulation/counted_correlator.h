// Counts the work that a device's real correlator would do, whichever kind of signal the run simulates.
#pragma once

#include <functional>

#include "hal/correlator.h"

namespace canopy::simulation {

class CountedCorrelator final : public hal::Correlator {
 public:
  // `catch_up` is called before each look at the samples, so that earlier work can age them.
  CountedCorrelator(hal::Correlator& inner, std::function<void()> catch_up, double weight = 1)
      : inner_(inner), catch_up_(std::move(catch_up)), weight_(weight) {}

  hal::Capabilities capabilities() const override { return inner_.capabilities(); }
  std::int64_t end_sample() override;
  void allow_sleep(const hal::SleepPlan& samples) override { inner_.allow_sleep(samples); }
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override;
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills) override;
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override;
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) override;

 private:
  void begin(double each_us, std::size_t items);

  hal::Correlator& inner_;
  std::function<void()> catch_up_;
  double weight_;                      // of all its counts
  std::vector<hal::Replica> spectra_;  // the blocks whose spectra a real correlator would still hold
};

}  // namespace canopy::simulation
