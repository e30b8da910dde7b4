#include "device/anchor_clock.h"

#include <Eigen/LU>
#include <algorithm>

namespace canopy::device {
namespace {

using Result = hal::RangingResult;

// An anchor's oscillator, and a step of this device's that the assistance has yet to show, add up to no more.
constexpr double kMostRate = 200e-6;
// Exchanges that are closer than this are of one round, and show no rate.
constexpr LocalNs kSameRoundNs = 500 * kNsPerMs;
// Over a longer time, the oscillators' ramps spoil a prediction more than noise does.
constexpr LocalNs kMemoryNs = 4500 * kNsPerMs;
constexpr std::size_t kMostKept = 40;
// Noise and ramps do not take the offset this far from its prediction.
constexpr double kSteadyM = 50;
// A longer step within an exchange would have made the range negative, so it came before the exchange.
constexpr double kLongestStepM = 2000;

double metres(LocalNs span_ns) { return static_cast<double>(span_ns) * 1e-9 * kLightSpeed; }

// By how much the anchor's clock has gained on this device's between two exchanges.
double gain_m(const Result& from, const Result& to) {
  return (metres(to.peer_received - from.peer_received) - metres(to.sent - from.sent) +
          metres(to.peer_replied - from.peer_replied) - metres(to.received - from.received)) /
         2;
}

double between_m(const Result& from, const Result& to) {
  return (metres(to.sent - from.sent) + metres(to.received - from.received)) / 2;
}

struct Prediction {
  double rate = 0;
  double surprise_m = 0;  // by which the anchor's clock is further ahead in `result` than the line has it
};

// By a line through the earlier exchanges' offsets.
Prediction predict(std::span<const Result> earlier, const Result& result) {
  Mat2 normal = Mat2::Zero();
  Vec2 sum = Vec2::Zero();
  for (const Result& old : earlier) {
    const Vec2 row(between_m(old, result) / kLightSpeed, 1);
    normal += row * row.transpose();
    sum += row * gain_m(old, result);
  }
  const Vec2 line = normal.inverse() * sum;
  return {line[0] / kLightSpeed, line[1]};
}

}  // namespace

double AnchorClock::lengthening_m(const Result& result, double own_ppm) {
  std::erase_if(earlier_, [&](const Result& old) { return std::abs(result.sent - old.sent) > kMemoryNs; });
  const double half_turnaround_m = std::abs(metres(result.peer_replied - result.peer_received)) / 2;
  double lengthening_m = (kMostRate + std::max(-1e-6 * own_ppm, 0.0)) * half_turnaround_m;

  const auto end = std::ranges::lower_bound(earlier_, result.sent - kSameRoundNs, {}, &Result::sent);
  if (end != earlier_.begin() && end[-1].sent - earlier_.front().sent > kSameRoundNs) {
    const auto [rate, surprise_m] = predict({earlier_.begin(), end}, result);
    if (std::abs(surprise_m) < kSteadyM) {
      // A radio on a crystal of its own has corrected for the rate already, so the rate never shortens a
      // range.
      lengthening_m = std::max(rate, 0.0) * half_turnaround_m;
    } else {
      earlier_.clear();
    }
    if (surprise_m > 0 && surprise_m < kLongestStepM) lengthening_m += surprise_m;
  }
  if (earlier_.size() == kMostKept) earlier_.erase(earlier_.begin());
  earlier_.insert(std::ranges::upper_bound(earlier_, result.sent, {}, &Result::sent), result);
  return lengthening_m;
}

}  // namespace canopy::device
