#include "device/head_start.h"

#include <algorithm>

#include "device/timetable.h"
#include "gnss/signal.h"

namespace canopy::device {
namespace {

constexpr double kHurryAboveShare = 0.15;
constexpr double kLeastGrids = 8;
constexpr double kCountMemory = 0.5;
// A block is about 3% of a grid's signal, so it is worth giving up for more than that share of the grids.
// They count as just late if the first step after the fusion finds them.
constexpr double kTrimAboveShare = 0.04;
constexpr double kRelaxBelowShare = 0.01;
constexpr double kJustLateS = 0.33;
// A request outlasts the loss of two messages.
constexpr int kRequestEpochs = 3;
// The latest arrival that the shortest window would bring in time, without any head start so far.
constexpr double kHopelessS = kDeadlineS - kLeastMarginS - 1 + kSendByS - kShortestWindowS;

}  // namespace

// A peer that has not followed the head start would not follow a greater one. Its grids would drive the
// head start up without end, and with it those of the peers that do follow.
void HeadStartMeter::note_late_grid(double arrival_s, double end_s) {
  const double own_s = head_starts_.own_s;
  if (arrival_s < kJustLateS && own_s > kSendByS - end_s + kLeastRequestS) return;
  if (arrival_s < kHopelessS - own_s || arrival_s < kJustLateS) ++late_;
  if (arrival_s < kJustLateS) ++just_late_;
}

void HeadStartMeter::note_request(DeviceId peer, double head_start_s) {
  head_starts_.asked_s[peer] = head_start_s;
  ages_[peer] = 0;
}

void HeadStartMeter::close_epoch() {
  double& own_s = head_starts_.own_s;
  const double grids = timely_ + late_;
  // Among a few peers one late grid is chance, but two in a row are not.
  if (late_ > kHurryAboveShare * std::max(grids, kLeastGrids)) {
    own_s += (late_ > timely_ ? 4 : 2) * gnss::kBitS;
  } else if (grids >= kLeastGrids && just_late_ > kTrimAboveShare * grids) {
    own_s += gnss::kBitS;
  } else if (just_late_ <= kRelaxBelowShare * grids) {
    own_s -= gnss::kBitS;
  }
  own_s = std::clamp(own_s, 0.0, kSendByS - kShortestWindowS);
  for (double* count : {&timely_, &late_, &just_late_}) *count *= kCountMemory;
  for (auto& [peer, age] : ages_) ++age;
  erase_if(head_starts_.asked_s, [this](const auto& entry) { return ages_[entry.first] > kRequestEpochs; });
  erase_if(ages_, [](const auto& entry) { return entry.second > kRequestEpochs; });
}

}  // namespace canopy::device
