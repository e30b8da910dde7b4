#include "device/ranging_pace.h"

#include <algorithm>

#include "hal/network.h"

namespace canopy::device {
namespace {

// The hardware's limit holds for any second, by a clock that may be a little slower than this device's.
constexpr LocalNs kBurstPeriodNs = 1'000'200'000;
constexpr LocalNs kEvenPeriodNs = 1008 * kNsPerMs;
// A burst has this many requests at each step of the device.
constexpr int kRequestsAtOnce = 2;
constexpr LocalNs kBurstStepNs = 60 * kNsPerMs;
// Each late step delays the same request of the next second. One that has slipped this far is left out.
constexpr LocalNs kMostSlipNs = 50 * kNsPerMs;

}  // namespace

LocalNs RangingPace::before(int count) const {
  return count <= std::ssize(requests_) ? requests_[count - 1] : std::numeric_limits<LocalNs>::min();
}

LocalNs RangingPace::next(LocalNs now, int rate, std::optional<LocalNs> burst_end) const {
  const LocalNs allowed = std::max(now, before(rate) + kBurstPeriodNs);
  if (!burst_end) return std::max(allowed, before(1) + kEvenPeriodNs / rate);
  const LocalNs ready = std::max(allowed, before(kRequestsAtOnce) + kBurstStepNs);
  const LocalNs length_ns = (rate - 1) / kRequestsAtOnce * kBurstStepNs;
  const LocalNs into_ns = ((ready - *burst_end + length_ns) % kNsPerSecond + kNsPerSecond) % kNsPerSecond;
  return into_ns <= length_ns + kMostSlipNs ? ready : ready + kNsPerSecond - into_ns;
}

void RangingPace::note_request(LocalNs now) {
  requests_.push_front(now);
  if (std::ssize(requests_) > hal::kRangingsPerSecond) requests_.pop_back();
}

}  // namespace canopy::device
