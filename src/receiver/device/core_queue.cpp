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
constexpr double kUsualWaitS = 0.018;
constexpr double kMostWaitS = 0.1;
// The devices of a venue lose grids unless their spans agree, and with them the times of their messages.
constexpr double kSpanGain = 0.25;
// An answer that begins this early lacks only the slowest grids, which costs no good fix.
constexpr double kLeastSpanS = 0.04;
constexpr double kUsualSpanGain = 0.15;
// An answer that begins earlier than this has too few grids for a narrow bound, and takes the core from the
// signatures of those that could be good. So the answers that do not fit in it rest.
constexpr double kUsefulSpanS = 0.2;
constexpr double kSpanPerMissS = 0.03;  // times the misses in a row
// A device that misses even the first slots is not in a queue of answers. A wide fix is then better than
// none, so it lengthens the span further, and that wears off.
constexpr int kHopelessMisses = 3;
constexpr double kMostSpanS = 0.32;
constexpr double kExcessMemory = 0.955;
// A load has ended once the device has hardly waited for two epochs, or for this share of what it used to.
// One such epoch is chance. The span then shrinks at once, by about as much as the waits have.
constexpr double kRelievedShare = 0.4;
constexpr double kLongWaitGain = 0.1;
constexpr double kMostLongWaitS = 0.3;
constexpr double kIdleMemory = 0.5;
// Each miss in a row leaves a device this share of the slots, which are the earliest.
constexpr double kEarlySlots = 0.6;
// After a single miss it is owed a good fix, so it leaves those before this to others.
constexpr double kMiddleSlots = 0.4;

// The devices that are last in a core's queue need this long to say, before the deadline, that they rest.
constexpr LocalNs kRestLeadNs = 8 * kNsPerMs;
constexpr LocalNs kMostWorkNs = 60 * kNsPerMs;
constexpr int kWorkMemoryEpochs = 4;

double seconds(LocalNs span_ns) { return static_cast<double>(span_ns) * 1e-9; }

}  // namespace

CoreQueue::CoreQueue(std::uint64_t entropy)
    : turn_(std::ldexp(static_cast<double>(std::mt19937_64(entropy)()), -64)) {}

double CoreQueue::place() const {
  return misses_ == 1 ? std::lerp(kMiddleSlots, kEarlySlots, turn_) : std::pow(kEarlySlots, misses_) * turn_;
}

// Only the end of the queue can miss the deadline. An early answer also waits for work that a longer span
// would not move, so it counts for little.
void CoreQueue::follow_wait(double wait_s, bool has_missed) {
  const double gain = kSpanGain * place() * place();
  const double most_s = kUsefulSpanS + kExcessMemory * std::max(span_s_ - kUsefulSpanS, 0.0);
  const bool is_hopeless = has_missed && misses_ == kHopelessMisses && span_s_ >= kUsefulSpanS;
  misses_ = has_missed ? std::min(misses_ + 1, kHopelessMisses) : 0;
  has_queued_ = wait_s > kUsualWaitS;
  const double step_s = gain * (std::min(wait_s, kMostWaitS) - kUsualWaitS) + kSpanPerMissS * misses_;
  span_s_ = std::clamp(span_s_ + step_s, kLeastSpanS, is_hopeless ? kMostSpanS : most_s);
}

void CoreQueue::note_answer(LocalNs waited_ns, LocalNs worked_ns, bool is_late) {
  follow_wait(seconds(waited_ns), is_late);
  usual_work_ns_ += (std::min(worked_ns, kMostWorkNs) - usual_work_ns_) / kWorkMemoryEpochs;
}

bool CoreQueue::should_rest(LocalNs left_ns) const {
  return is_crowded() && left_ns < usual_work_ns_ + kRestLeadNs;
}

void CoreQueue::note_rest() { follow_wait(kMostWaitS, true); }

// Steps of the golden ratio give each device early and late slots evenly.
void CoreQueue::close_epoch(LocalNs waited_ns, bool has_searched) {
  // A single long wait is a pause, and says nothing of the next epoch.
  const double wait_s = std::min(seconds(waited_ns), kMostEpochWaitS);
  const auto [least_s, most_s] = std::minmax(last_waits_s_[0], last_waits_s_[1]);
  epoch_wait_s_ += kEpochWaitGain * (std::clamp(wait_s, least_s, most_s) - epoch_wait_s_);
  last_waits_s_ = {wait_s, last_waits_s_[0]};
  usual_span_s_ += kUsualSpanGain * (span_s_ - usual_span_s_);
  const bool is_idle = seconds(waited_ns) < std::max(kCrowdedWaitS, kRelievedShare * long_wait_s_) &&
                       misses_ == 0 && !has_queued_;
  // A search gives way to all else, so its waits are no measure of those that follow it.
  if (!has_searched)
    long_wait_s_ += kLongWaitGain * (std::min(seconds(waited_ns), kMostLongWaitS) - long_wait_s_);
  if (std::exchange(was_idle_, is_idle) && is_idle) {
    span_s_ = std::max(span_s_ * kIdleMemory, kLeastSpanS);
    usual_span_s_ *= kIdleMemory;
    long_wait_s_ *= kIdleMemory;
  }
  turn_ = std::fmod(turn_ + std::numbers::phi, 1);
}

bool CoreQueue::is_crowded() const { return epoch_wait_s_ > kCrowdedWaitS; }

std::optional<Budget::Slot> CoreQueue::slot() const {
  if (!is_crowded()) return std::nullopt;
  return Budget::Slot{span_s_, place(), usual_span_s_};
}

}  // namespace canopy::device
