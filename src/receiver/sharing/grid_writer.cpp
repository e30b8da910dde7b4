#include "sharing/grid_writer.h"

#include <algorithm>

#include "base/safeguard.h"

namespace canopy::device {

void GridWriter::begin() {
  if (pending()) overdue_ = Overdue{parts_[durable_].ticket, parts_[durable_].waiting_since, false};
  parts_.clear();
  durable_ = 0;
  has_failed_ = false;
}

bool GridWriter::submit(const hal::GridRecord& record, Epoch oldest, LocalNs now) {
  if (parts_.empty()) {
    const bool is_used =
        record.epoch < oldest || record.epoch <= last_used_ || log_.held_at_open(record.epoch);
    if (CANOPY_SAFEGUARD(refuse_used_epoch, is_used) || record.part != hal::kFirstPart) return false;
  } else if (has_failed_ || record.epoch != last_used_ || record.part != parts_.back().sum.part + 1) {
    return false;
  }
  last_used_ = record.epoch;
  append(record, now);
  return true;
}

void GridWriter::submit_provisional(hal::GridRecord record, LocalNs now) {
  record.part = hal::kProvisionalPart;
  begin();
  append(record, now);
}

void GridWriter::append(const hal::GridRecord& record, LocalNs now) {
  if (parts_.empty()) {
    overdue_.reset();
    std::shift_right(lags_s_.begin(), lags_s_.end(), 1);
    lags_s_.front() = 0;
  }
  parts_.push_back({{record.epoch, record.part, record.published()}, log_.append(record), now});
}

void GridWriter::note_wait(LocalNs wait_ns) {
  lags_s_.front() = std::max(lags_s_.front(), static_cast<double>(wait_ns) * 1e-9);
}

// Timed only until the fusion, a sync that has turned slow would seem longer by only one block in each epoch.
void GridWriter::time_overdue(LocalNs now) {
  if (!overdue_) return;
  const bool is_pending = log_.durability(overdue_->ticket) == hal::Durability::kPending;
  // One that was over at the first look may have been over for long.
  if (is_pending || overdue_->was_seen_pending) note_wait(now - log_.idle_ns() - overdue_->waiting_since);
  overdue_->was_seen_pending = true;
  if (!is_pending) overdue_.reset();
}

void GridWriter::poll(LocalNs now, bool is_prompt) {
  if (is_prompt) time_overdue(now);
  while (pending()) {
    const Part& part = parts_[durable_];
    const hal::Durability durability = log_.durability(part.ticket);
    if (is_prompt) note_wait(now - log_.idle_ns() - part.waiting_since);
    has_failed_ = durability == hal::Durability::kFailed;
    if (CANOPY_SAFEGUARD(wait_for_sync, durability != hal::Durability::kDurable)) return;
    if (++durable_ < parts_.size()) parts_[durable_].waiting_since = now;
  }
}

std::optional<link::SharedGrid> GridWriter::durable() const {
  if (durable_ == 0) return std::nullopt;
  return parts_[durable_ - 1].sum;
}

double GridWriter::lag_s() const { return std::ranges::max(lags_s_); }

}  // namespace canopy::device
