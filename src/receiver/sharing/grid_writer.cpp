#include "sharing/grid_writer.h"

namespace canopy::device {
namespace {

constexpr double kLagMemory = 0.8;
constexpr double kMostLagS = 0.3;

}  // namespace

bool GridWriter::submit(const hal::GridRecord& record, Epoch oldest, LocalNs now) {
  if (record.epoch < oldest || (last_used_ && record.epoch <= *last_used_) || log_.held_at_open(record.epoch))
    return false;
  last_used_ = record.epoch;
  append(record, now);
  return true;
}

void GridWriter::submit_provisional(hal::GridRecord record, LocalNs now) {
  record.part = hal::kProvisionalPart;
  append(record, now);
}

void GridWriter::append(const hal::GridRecord& record, LocalNs now) {
  lag_s_ *= kLagMemory;
  last_ = {{record.epoch, record.part, record.payload}, log_.append(record), now};
}

bool GridWriter::pending(Epoch epoch) {
  return last_ && last_->grid.epoch == epoch && log_.durability(last_->ticket) == hal::Durability::kPending;
}

std::optional<link::SharedGrid> GridWriter::durable(Epoch epoch, LocalNs now) {
  if (!last_ || last_->grid.epoch != epoch) return std::nullopt;
  const hal::Durability durability = log_.durability(last_->ticket);
  if (!last_->timed) {
    lag_s_ = std::max(lag_s_, std::min(static_cast<double>(now - last_->submitted) * 1e-9, kMostLagS));
    last_->timed = durability != hal::Durability::kPending;
  }
  if (durability != hal::Durability::kDurable) return std::nullopt;
  return last_->grid;
}

}  // namespace canopy::device
