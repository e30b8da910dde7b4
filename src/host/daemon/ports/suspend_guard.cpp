#include "daemon/ports/suspend_guard.h"

#include <algorithm>

#include "os/descriptor.h"

namespace canopy::daemon {
namespace {

constexpr std::int64_t kWindowToDeadlineNs = 1250 * kNsPerMs;

}  // namespace

void SuspendGuard::follow(std::int64_t suspended_ns, std::int64_t now_ns) {
  if (suspended_ns > suspended_ns_ + os::kSuspendedSlackNs) woke_ns_ = now_ns;
  suspended_ns_ = std::max(suspended_ns_, suspended_ns);
}

SuspendGuard::Deadline SuspendGuard::deadline(const hal::Output& output, std::int64_t stated_ns) {
  const bool slept_through = woke_ns_ && stated_ns - kWindowToDeadlineNs < *woke_ns_;
  const bool borne_out =
      !trusted_ || output.status == hal::Status::kFix || output.time_shown_at != trusted_->time_shown_at;
  if (!slept_through && borne_out) woke_ns_.reset();

  std::int64_t boottime_ns = stated_ns + suspended_ns_;
  if (!woke_ns_) {
    trusted_ = {output.epoch, boottime_ns, output.time_shown_at};
  } else if (trusted_) {
    // True deadlines are a second apart, so a device that has allowed for the suspend does not pay twice.
    boottime_ns =
        std::min(boottime_ns, trusted_->boottime_ns + (output.epoch - trusted_->epoch) * kNsPerSecond);
  }
  return {boottime_ns - suspended_ns_, boottime_ns, slept_through};
}

}  // namespace canopy::daemon
