#include "relative_nav/measurements/reach.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace canopy::relative_nav {
namespace {

constexpr std::size_t kInner = 0;
constexpr std::size_t kOuter = 1;
constexpr double kInnerShare = 0.5;
// Any radio loses partners beyond this share, who have walked out of its reach.
constexpr double kEdgeShare = 0.85;
// About two seconds of requests, and a minute's memory of them.
constexpr double kBatchRequests = 16;
constexpr double kKeptEachBatch = 0.97;
// A device that has ridden away from its partners gets no answer from afar either. So a batch counts only if
// it has this many.
constexpr double kLeastOuterAnswers = 2;
// The outer band fades if it is answered this much less often than the inner one, by this many deviations. It
// has ceased to at the last ratio, which is higher since the schedule then favours the peers that answer.
constexpr double kFadingRatio = 0.75;
constexpr double kFadingSigmas = 3;
constexpr double kSureRatio = 0.9;

std::size_t band_of(double share) { return share < kInnerShare ? kInner : kOuter; }

}  // namespace

void SureReach::note_request(std::optional<double> share) {
  if (batch_[kInner].requests + batch_[kOuter].requests >= kBatchRequests) close_batch();
  if (share && *share < kEdgeShare) ++batch_[band_of(*share)].requests;
}

void SureReach::note_answer(std::optional<double> share) {
  if (share && *share < kEdgeShare) ++batch_[band_of(*share)].answers;
}

double SureReach::share() const { return fades_ ? kInnerShare / kEdgeShare : 1; }

void SureReach::close_batch() {
  const Bands batch = std::exchange(batch_, {});
  if (batch[kOuter].answers < kLeastOuterAnswers) return;
  for (const std::size_t band : {kInner, kOuter}) {
    totals_[band] = {kKeptEachBatch * totals_[band].requests + batch[band].requests,
                     kKeptEachBatch * totals_[band].answers + batch[band].answers};
  }
  const auto& [inner, outer] = totals_;
  if (inner.requests == 0 || outer.requests == 0) return;
  const auto answered = [](const Counts& counts) { return std::min(counts.answers / counts.requests, 1.0); };
  const double both = answered({inner.requests + outer.requests, inner.answers + outer.answers});
  const double sigma = std::sqrt(both * (1 - both) * (1 / inner.requests + 1 / outer.requests));
  fades_ = fades_ ? answered(outer) < kSureRatio * answered(inner)
                  : answered(outer) <
                        std::min(kFadingRatio * answered(inner), answered(inner) - kFadingSigmas * sigma);
}

}  // namespace canopy::relative_nav
