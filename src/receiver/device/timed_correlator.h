// The correlator as one step sees it. Once the step has taken too long, the samples count as lost and cost
// nothing. The real correlator has dropped them by then, and a search that ground on would keep the device
// from its link for seconds. Neighbours that find one another by beacons would take it for absent.
#pragma once

#include <algorithm>
#include <functional>

#include "hal/correlator.h"

namespace canopy::device {

class TimedCorrelator final : public hal::Correlator {
 public:
  TimedCorrelator(hal::Correlator& inner, std::function<bool()> has_time,
                  std::function<void()> before_scan = {})
      : inner_(inner), has_time_(std::move(has_time)), before_scan_(std::move(before_scan)) {}

  hal::Capabilities capabilities() const override { return inner_.capabilities(); }
  std::int64_t end_sample() override { return inner_.end_sample(); }

  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override {
    constexpr std::size_t kBatch = 256;  // more than a usual step has
    while (!replicas.empty() && has_time_()) {
      std::size_t count = std::min(replicas.size(), kBatch);
      // Pilots of the same milliseconds share their filter, so they stay in one batch.
      while (count < std::min(replicas.size(), kBatch + kBatch / 8) &&
             replicas[count].first_sample == replicas[count - 1].first_sample)
        ++count;
      inner_.correlate(replicas.first(count), grids.first(count));
      replicas = replicas.subspan(count);
      grids = grids.subspan(count);
    }
    std::ranges::fill(grids, hal::BlockGrid{});
  }
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills) override {
    if (has_time_()) return inner_.correlate_shifts(pilots, shifts, prompts, fills);
    std::ranges::fill(prompts, 0);
    std::ranges::fill(fills, 0);
  }
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override {
    if (may_scan()) inner_.scan(replicas, sum);
  }
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) override {
    if (may_scan()) inner_.scan_shifts(pilots, sums);
  }

 private:
  bool may_scan() const {
    if (!has_time_()) return false;
    if (before_scan_) before_scan_();
    return true;
  }

  hal::Correlator& inner_;
  std::function<bool()> has_time_;
  std::function<void()> before_scan_;
};

}  // namespace canopy::device
