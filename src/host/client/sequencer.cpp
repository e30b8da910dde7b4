#include "client/sequencer.h"

#include <algorithm>
#include <utility>

#include "base/safeguard.h"
#include "os/clock_limits.h"
#include "os/descriptor.h"

namespace canopy::client {
namespace {

// A longer gap, as after a wrong date, gets lines for its last hour alone.
constexpr Epoch kMaxGapEpochs = 3600;
constexpr Epoch kMaxEpochsFromAnchor = 1'000'000'000;
// A device answers further ahead of its deadline than this, so a smaller doubt is not worth waiting for.
constexpr std::int64_t kLeastMarginNs = 30 * kNsPerMs;
// No device answers earlier than this for its doubt, so a longer wait would save no fix.
constexpr std::int64_t kMostWaitNs = 500 * kNsPerMs;
// The errors of many suspends mostly cancel, and `missed` must not lag without end.
constexpr std::int64_t kMostOvercountNs = 5 * kNsPerSecond;

}  // namespace

Sequencer::Sequencer(DeviceId device, Handler handler) : device_(device), handler_(std::move(handler)) {}

void Sequencer::expect(Epoch epoch, std::int64_t due_ns) {
  if (next_) return;
  next_ = epoch;
  anchor_epoch_ = epoch;
  anchor_due_ns_ = due_ns;
  anchor_slewed_ns_ = slewed_ns_;
  guessing_ = true;
}

void Sequencer::note_suspends(std::int64_t suspended_ns) {
  const std::int64_t slept_ns = suspended_ns - suspended_ns_.value_or(suspended_ns);
  if (suspended_ns_ && slept_ns <= os::kSuspendedSlackNs) return;
  suspended_ns_ = suspended_ns;
  overcount_ns_ = std::min(overcount_ns_ + std::min(slept_ns, os::kMostSleepErrorNs), kMostOvercountNs);
}

void Sequencer::receive(const hal::Output& output, Due due, const Clock& now_ns) {
  if (device_ == kAnyDevice) device_ = output.device;
  if (output.device != device_) return;
  unlisted_leap_seconds_ = output.unlisted_leap_seconds;
  samples_late_at_ns_ =
      output.reason_code == hal::Reason::kSamplesLate ? std::optional(now_ns()) : std::nullopt;
  // Even an output that comes too late to be used says when the next is due.
  anchor_epoch_ = output.epoch;
  anchor_due_ns_ = due.earliest_ns;
  anchor_slewed_ns_ = slewed_ns_;
  // A line that is overdue may have been stated before the suspend.
  if (now_ns() <= due.earliest_ns + due.doubt_ns) overcount_ns_ = 0;
  wait_ns_ = std::clamp<std::int64_t>(due.doubt_ns - kLeastMarginNs, 0, kMostWaitNs);
  is_anchor_a_fix_ = output.status == hal::Status::kFix;
  if (std::exchange(guessing_, false) || !next_) next_ = std::min(next_.value_or(output.epoch), output.epoch);
  if (output.epoch < *next_) return;

  next_ = std::max(*next_, output.epoch - kMaxGapEpochs);
  while (*next_ < output.epoch) miss(hal::Reason::kSkipped);
  if (output.status != hal::Status::kMissed &&
      CANOPY_SAFEGUARD(client_drops_late_answers, now_ns() > due.earliest_ns)) {
    miss(hal::Reason::kLate);
  } else {
    ++*next_;
    handler_(output);
  }
}

void Sequencer::advance(std::int64_t now_ns) {
  for (Epoch count = 0; count < kMaxGapEpochs && next_ && now_ns > due_ns(*next_); ++count) {
    miss(why_silent(now_ns));
  }
}

std::optional<std::int64_t> Sequencer::next_deadline_ns() const {
  if (!next_) return {};
  return due_ns(*next_) + 1;
}

void Sequencer::miss(hal::Reason reason) {
  guessing_ = false;
  hal::Output output = hal::missed(device_, (*next_)++, reason);
  output.unlisted_leap_seconds = unlisted_leap_seconds_;
  handler_(output);
}

// Behind late samples every line comes after its own deadline, so its reason stands for the next epochs.
hal::Reason Sequencer::why_silent(std::int64_t now_ns) const {
  if (!connected_) return hal::Reason::kDown;
  const bool lately = samples_late_at_ns_ && now_ns - *samples_late_at_ns_ < 2 * kNsPerSecond;
  return lately ? hal::Reason::kSamplesLate : hal::Reason::kSilent;
}

// A device that is unsure of the time states early deadlines, and `missed` lines by those would take the
// place of its fixes once it is sure. So an epoch is awaited for as long as its output could be timely. Only
// the epoch after a fix is not: a reader must not go on holding that fix, and the device keeps to its
// deadline.
std::int64_t Sequencer::due_ns(Epoch epoch) const {
  const Epoch seconds = std::clamp(epoch - anchor_epoch_, -kMaxEpochsFromAnchor, kMaxEpochsFromAnchor);
  const std::int64_t fast_ns =
      std::max<std::int64_t>(slewed_ns_ - anchor_slewed_ns_ - std::abs(seconds) * os::kMostLastingSlewNs, 0);
  // Without this safeguard, the client waits for a second longer than the deadline.
  const std::int64_t overrun_ns = CANOPY_SAFEGUARD(client_keeps_the_deadline, true) ? 0 : kNsPerSecond;
  return anchor_due_ns_ + overrun_ns + seconds * kNsPerSecond + fast_ns +
         (is_anchor_a_fix_ && seconds == 1 ? 0 : wait_ns_ + overcount_ns_);
}

}  // namespace canopy::client
