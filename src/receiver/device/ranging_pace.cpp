#include "device/ranging_pace.h"

#include <algorithm>

#include "hal/network.h"

namespace canopy::device {
namespace {

// The hardware's limit holds for any second, by a clock that may be a little slower than this device's.
constexpr LocalNs kBurstPeriodNs = 1'000'200'000;
constexpr LocalNs kEvenPeriodNs = 1008 * kNsPerMs;
constexpr LocalNs kBurstStepNs = 60 * kNsPerMs;
// Each late step delays the same request of the next second. One that has slipped this far is left out.
constexpr LocalNs kMostSlipNs = 50 * kNsPerMs;
// A round of anchors keeps its place in the GPS second, so it must make up for each late step. It takes most
// of the millisecond that the hardware's limit leaves for that. Past this slip its results would miss their
// fix.
constexpr LocalNs kTurnPeriodNs = 999'300'000;
constexpr LocalNs kMostRoundSlipNs = 30 * kNsPerMs;

// The time of the request that is `count` from the last, which is 1.
LocalNs before(const std::deque<LocalNs>& requests, int count) {
  return count <= std::ssize(requests) ? requests[std::max(count, 1) - 1]
                                       : std::numeric_limits<LocalNs>::min();
}

void add(std::deque<LocalNs>& requests, LocalNs now) {
  requests.push_front(now);
  if (std::ssize(requests) > hal::kRangingsPerSecond) requests.pop_back();
}

}  // namespace

LocalNs RangingPace::next(LocalNs now, int rate, std::optional<LocalNs> burst_end) const {
  const LocalNs allowed = std::max(now, before(requests_, rate) + kBurstPeriodNs);
  if (!burst_end) return std::max(allowed, before(requests_, 1) + kEvenPeriodNs / rate);
  const LocalNs ready = std::max(allowed, before(requests_, at_once_) + kBurstStepNs);
  const LocalNs length_ns = (rate - 1) / at_once_ * kBurstStepNs;
  const LocalNs into_ns = ((ready - *burst_end + length_ns) % kNsPerSecond + kNsPerSecond) % kNsPerSecond;
  return into_ns <= length_ns + kMostSlipNs ? ready : ready + kNsPerSecond - into_ns;
}

void RangingPace::note_request(LocalNs now) {
  add(requests_, now);
  add(turns_, now);
}

LocalNs RangingPace::round_at(LocalNs wanted, int count, int turns) const {
  const LocalNs ready = free_at(wanted, turns - count + 1);
  return ready - wanted <= kMostRoundSlipNs ? ready : wanted;
}

LocalNs RangingPace::free_at(LocalNs now, int turns) const {
  return std::max(now, before(turns_, turns) + kTurnPeriodNs);
}

int RangingPace::free_turns(LocalNs now, int turns) const {
  return turns - static_cast<int>(
                     std::ranges::count_if(turns_, [&](LocalNs at) { return now < at + kTurnPeriodNs; }));
}

void RangingPace::note_anchor_request(LocalNs now) { add(turns_, now); }

}  // namespace canopy::device
