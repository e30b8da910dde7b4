#include "device/schedule.h"

#include <algorithm>
#include <cmath>

#include "gnss/signal.h"

namespace canopy::device {
namespace {

// A grid sent by then crosses a link of 300 ms before peers fuse.
constexpr double kSendByS = 0.88;
constexpr double kLongestWindowS = 0.86;
constexpr double kLongestLoneWindowS = 0.98;
constexpr double kLeastMarginS = 0.07;
constexpr double kMostMarginS = 0.2;
constexpr double kLatenessMemory = 0.95;

// Links are taken to be alike both ways: a device whose peers' grids come late sends its own earlier.
constexpr double kHurryAboveShare = 0.15;
constexpr double kRelaxBelowShare = 0.03;
constexpr double kLeastGrids = 8;
constexpr double kCountMemory = 0.5;
// No shorter window would have saved a grid that comes after this.
constexpr double kHopelessS = 0.55;

}  // namespace

double Schedule::window_s(double log_lag_s, bool alone, double lead_s) const {
  const double ready_by_s =
      std::min(alone ? kLatestSendS : kSendByS - head_start_s_, fuse_s(lead_s) - gnss::kBitS);
  const double fitting_s = std::floor((ready_by_s - log_lag_s) / gnss::kBitS + 0.25) * gnss::kBitS;
  return std::clamp(fitting_s, kShortestWindowS, alone ? kLongestLoneWindowS : kLongestWindowS);
}

double Schedule::fuse_s(double lead_s) const {
  return kDeadlineS - std::max(std::min(0.03 + 1.3 * lateness_s_, kMostMarginS) + lead_s, kLeastMarginS);
}

void Schedule::note_late_grid(double arrival_s) {
  if (arrival_s < kHopelessS) ++late_;
}

void Schedule::close(double late_s) {
  lateness_s_ = std::max(lateness_s_ * kLatenessMemory, std::min(late_s, kMostMarginS));
  const double grids = timely_ + late_;
  if (grids >= kLeastGrids && late_ > kHurryAboveShare * grids) head_start_s_ += 2 * gnss::kBitS;
  if (late_ <= kRelaxBelowShare * grids) head_start_s_ -= gnss::kBitS;
  head_start_s_ = std::clamp(head_start_s_, 0.0, kSendByS - kShortestWindowS);
  timely_ *= kCountMemory;
  late_ *= kCountMemory;
}

}  // namespace canopy::device
