// journal/system/levelling-off.md has the runs behind these numbers.
#include "device/core_queue.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>
#include <utility>

namespace canopy::device {
namespace {

// In a whole epoch. An idle machine takes a few milliseconds to wake a device so often.
constexpr double kCrowdedWaitS = 0.012;
constexpr double kMostEpochWaitS = 0.1;
constexpr double kEpochWaitGain = 0.4;

// Of an answer. Single waits are three times the mean, and must fit the margin of the last slot.
constexpr double kUsualWaitS = 0.025;
constexpr double kMostWaitS = 0.1;
constexpr double kSpanGain = 0.5;
// An answer that begins this early lacks only the slowest grids, which costs no good fix.
constexpr double kLeastSpanS = 0.04;
constexpr double kUsualSpanGain = 0.15;
// An answer that begins earlier than this has few grids. It is still better than none, so missed deadlines
// lengthen the span further, and that wears off.
constexpr double kUsefulSpanS = 0.18;
constexpr double kMostSpanS = 0.32;
constexpr double kSpanPerMissS = 0.03;
constexpr double kSpanPerEarlyMissS = 0.1;  // of a slot that was early because of the last miss
constexpr double kExcessMemory = 0.955;
// A load has ended once the device has hardly waited for two epochs, or for this share of what it used to.
// One such epoch is chance. The span then shrinks at once.
constexpr double kRelievedShare = 0.4;
constexpr double kLongWaitGain = 0.1;
constexpr double kMostLongWaitS = 0.3;
constexpr double kIdleMemory = 0.5;
// Of the span. A device that has missed a deadline takes one of these next.
constexpr double kEarlySlots = 0.25;

// Only an answer steers the reference and shows the monitor its witnesses, so even a late one is then made.
constexpr int kMostRestedEpochs = 2;
// The devices that are last in a core's queue need this long to say, before the deadline, that they rest.
constexpr LocalNs kRestLeadNs = 8 * kNsPerMs;
constexpr LocalNs kMostWorkNs = 60 * kNsPerMs;
constexpr int kWorkMemoryEpochs = 4;

double seconds(LocalNs span_ns) { return static_cast<double>(span_ns) * 1e-9; }

}  // namespace

CoreQueue::CoreQueue(std::uint64_t entropy)
    : turn_(std::ldexp(static_cast<double>(std::mt19937_64(entropy)()), -64)) {}

double CoreQueue::place() const { return has_missed_ ? kEarlySlots * turn_ : turn_; }

// Only the end of the queue can miss the deadline. An early answer also waits for work that a longer span
// would not move, so it counts for little.
void CoreQueue::follow_wait(double wait_s, bool has_missed) {
  const double gain = kSpanGain * place() * place();
  const double most_s = kUsefulSpanS + kExcessMemory * std::max(span_s_ - kUsefulSpanS, 0.0);
  span_s_ = std::clamp(span_s_ + gain * (std::min(wait_s, kMostWaitS) - kUsualWaitS), kLeastSpanS, most_s);
  if (has_missed)
    span_s_ = std::min(span_s_ + (has_missed_ ? kSpanPerEarlyMissS : kSpanPerMissS), kMostSpanS);
  has_missed_ = has_missed;
}

void CoreQueue::note_answer(LocalNs waited_ns, LocalNs worked_ns, bool is_late) {
  follow_wait(seconds(waited_ns), is_late);
  usual_work_ns_ += (std::min(worked_ns, kMostWorkNs) - usual_work_ns_) / kWorkMemoryEpochs;
  rested_epochs_ = 0;
}

bool CoreQueue::should_rest(LocalNs left_ns) const {
  return is_crowded() && rested_epochs_ < kMostRestedEpochs && left_ns < usual_work_ns_ * 3 / 4 + kRestLeadNs;
}

void CoreQueue::note_rest() {
  follow_wait(kMostWaitS, true);
  ++rested_epochs_;
}

// Steps of the golden ratio give each device early and late slots evenly.
void CoreQueue::close_epoch(LocalNs waited_ns) {
  // A single long wait is a pause, and says nothing of the next epoch.
  const double wait_s = std::min(seconds(waited_ns), kMostEpochWaitS);
  const auto [least_s, most_s] = std::minmax(last_waits_s_[0], last_waits_s_[1]);
  epoch_wait_s_ += kEpochWaitGain * (std::clamp(wait_s, least_s, most_s) - epoch_wait_s_);
  last_waits_s_ = {wait_s, last_waits_s_[0]};
  usual_span_s_ += kUsualSpanGain * (span_s_ - usual_span_s_);
  const bool is_idle =
      seconds(waited_ns) < std::max(kCrowdedWaitS, kRelievedShare * long_wait_s_) && !has_missed_;
  long_wait_s_ += kLongWaitGain * (std::min(seconds(waited_ns), kMostLongWaitS) - long_wait_s_);
  if (std::exchange(was_idle_, is_idle) && is_idle) {
    span_s_ *= kIdleMemory;
    usual_span_s_ *= kIdleMemory;
  }
  turn_ = std::fmod(turn_ + std::numbers::phi, 1);
}

bool CoreQueue::is_crowded() const { return epoch_wait_s_ > kCrowdedWaitS; }

std::optional<Budget::Slot> CoreQueue::slot() const {
  if (!is_crowded()) return std::nullopt;
  return Budget::Slot{span_s_, place(), usual_span_s_};
}

}  // namespace canopy::device
