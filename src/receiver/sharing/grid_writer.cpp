#include "sharing/grid_writer.h"

#include <algorithm>

namespace canopy::device {

void GridWriter::begin() {
  parts_.clear();
  durable_ = 0;
  has_failed_ = false;
}

bool GridWriter::submit(const hal::GridRecord& record, Epoch oldest, LocalNs now) {
  if (parts_.empty()) {
    const bool is_used =
        record.epoch < oldest || record.epoch <= last_used_ || log_.held_at_open(record.epoch);
    if (is_used || record.part != hal::kFirstPart) return false;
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
    std::shift_right(lags_s_.begin(), lags_s_.end(), 1);
    lags_s_.front() = 0;
  }
  parts_.push_back({{record.epoch, record.part, record.published()}, log_.append(record), now});
}

void GridWriter::poll(LocalNs now) {
  while (pending()) {
    const Part& part = parts_[durable_];
    const hal::Durability durability = log_.durability(part.ticket);
    lags_s_.front() = std::max(lags_s_.front(), static_cast<double>(now - part.waiting_since) * 1e-9);
    has_failed_ = durability == hal::Durability::kFailed;
    if (durability != hal::Durability::kDurable) return;
    if (++durable_ < parts_.size()) parts_[durable_].waiting_since = now;
  }
}

std::optional<link::SharedGrid> GridWriter::durable() const {
  if (durable_ == 0) return std::nullopt;
  return parts_[durable_ - 1].sum;
}

double GridWriter::lag_s() const { return std::ranges::max(lags_s_); }

}  // namespace canopy::device
