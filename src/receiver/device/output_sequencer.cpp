#include "device/output_sequencer.h"

#include <algorithm>

#include "base/safeguard.h"

namespace canopy::device {
namespace {

// A client has long reported older ones itself.
constexpr Epoch kMostMissed = 64;

}  // namespace

bool OutputSequencer::emit(hal::Output output, LocalNs now, LocalNs due) {
  if (last_ && output.epoch <= *last_) return false;
  for (Epoch epoch = std::max(last_.value_or(output.epoch) + 1, output.epoch - kMostMissed);
       epoch < output.epoch; ++epoch) {
    send(hal::missed(self_, epoch, why_skipped_), due - (output.epoch - epoch) * kNsPerSecond);
  }
  why_skipped_ = hal::Reason::kLate;
  output.device = self_;
  const bool late = CANOPY_SAFEGUARD(device_drops_late_answers, now > due);
  if (late) output = hal::missed(self_, output.epoch, hal::Reason::kLate);
  send(std::move(output), due);
  return !late;
}

void OutputSequencer::send(hal::Output output, LocalNs due) {
  output.time_shown_at = guard_.time_shown_at();
  output.due_doubt_ns = guard_.deadline_doubt_ns();
  last_ = output.epoch;
  fix_due_ = output.status == hal::Status::kFix ? std::optional(due) : std::nullopt;
  ++(output.status == hal::Status::kFix     ? counts_.fixes
     : output.status == hal::Status::kNoFix ? counts_.no_fixes
                                            : counts_.missed);
  counts_.reason = output.reason;
  counts_.reason_code = output.reason_code;
  counts_.peers = output.fix.peers;
  counts_.satellites = static_cast<int>(output.fix.satellites.size());
  sink_.emit(output, due);
}

std::optional<LocalNs> OutputSequencer::awaited_by(Epoch epoch) const {
  return fix_due_ && last_ == epoch - 1 ? std::optional(*fix_due_ + kNsPerSecond) : std::nullopt;
}

void OutputSequencer::count_into(Health& health) const {
  if (health.reason.empty()) {
    health.reason = counts_.reason;
    health.reason_code = counts_.reason_code;
  }
  health.assisted_time_error_s = guard_.assisted_time_error_s();
  health.deadline_lead_s = guard_.lead_s();
  health.peers = counts_.peers;
  health.satellites = counts_.satellites;
  health.fixes = counts_.fixes;
  health.no_fixes = counts_.no_fixes;
  health.missed = counts_.missed;
}

}  // namespace canopy::device
