#include "device/ranging_pace.h"

#include <algorithm>

#include "hal/network.h"

namespace canopy::device {
namespace {

// The hardware's limit holds for any second, by a clock that may be a little slower than this device's.
constexpr LocalNs kBurstPeriodNs = 1'000'200'000;
constexpr LocalNs kEvenPeriodNs = 1008 * kNsPerMs;
constexpr LocalNs kBurstStepNs = 60 * kNsPerMs;
constexpr int kRequestsPerStep = 2;
// Each late step delays the same request of the next second. One that has slipped this far is left out.
constexpr LocalNs kMostSlipNs = 50 * kNsPerMs;
// A device that waits for a core at each step would so lose half of its requests.
constexpr LocalNs kMostHurriedSlipNs = 150 * kNsPerMs;
// A round keeps its place in the GPS second, so it must make up for each late step. It takes most of the
// millisecond that the hardware's limit leaves for that.
constexpr LocalNs kTurnPeriodNs = 999'300'000;
// For each slip of this much, a round leaves out a request.
constexpr LocalNs kMostRoundSlipNs = 30 * kNsPerMs;

LocalNs within_second(LocalNs span_ns) { return (span_ns % kNsPerSecond + kNsPerSecond) % kNsPerSecond; }

// Of the first of the requests that are `left` in a round. Only a turn that is left out can
// come sooner in the next second. A round that has slipped therefore gives up its last few, but not all.
bool is_in_time(LocalNs slip_ns, int left) { return slip_ns <= left * kMostRoundSlipNs; }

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
  if (round_step_ns_ && burst_end) return next_of_round(now, rate, *burst_end, *round_step_ns_);
  const LocalNs allowed = std::max(now, before(requests_, rate) + kBurstPeriodNs);
  if (!burst_end) return std::max(allowed, before(requests_, 1) + kEvenPeriodNs / rate);
  const LocalNs ready = std::max(allowed, before(requests_, kRequestsPerStep) + kBurstStepNs);
  const LocalNs length_ns = (rate - 1) / kRequestsPerStep * kBurstStepNs;
  const LocalNs into_ns = within_second(ready - *burst_end + length_ns);
  return into_ns <= length_ns + (expects_waits_ ? kMostHurriedSlipNs : kMostSlipNs)
             ? ready
             : ready + kNsPerSecond - into_ns;
}

LocalNs RangingPace::next_of_round(LocalNs now, int rate, LocalNs wanted, LocalNs step_ns) const {
  const LocalNs ready =
      std::max({now, before(requests_, rate) + kTurnPeriodNs, before(requests_, 1) + kRoundStepNs});
  const auto made =
      std::ranges::count_if(requests_, [&](LocalNs at) { return ready - at < kNsPerSecond / 2; });
  const LocalNs into_ns = within_second(ready - wanted);
  const LocalNs slip_ns = into_ns - made * step_ns;
  return is_in_time(slip_ns, rate - static_cast<int>(made)) ? ready - std::min<LocalNs>(slip_ns, 0)
                                                            : ready + kNsPerSecond - into_ns;
}

void RangingPace::note_request(LocalNs now) {
  add(requests_, now);
  add(turns_, now);
}

LocalNs RangingPace::free_at(LocalNs now, int turns) const {
  return std::max(now, before(turns_, turns) + kTurnPeriodNs);
}

LocalNs RangingPace::next_in_round(LocalNs now, int turns) const {
  return std::max(free_at(now, turns), before(turns_, 1) + kRoundStepNs);
}

int RangingPace::timely_turns(LocalNs wanted, int count, int turns) const {
  count = std::min(count, turns);
  int made = 0;
  while (made < count &&
         is_in_time(free_at(wanted, turns - made) - wanted - made * kRoundStepNs, count - made))
    ++made;
  return made;
}

void RangingPace::note_anchor_request(LocalNs now) { add(turns_, now); }

}  // namespace canopy::device
