#include "store/record_queue.h"

#include <utility>

namespace canopy::store {

RecordQueue::Ticket RecordQueue::push(const hal::GridRecord& record) {
  if (waiting_.tickets.size() == kMaxWaiting) {
    set(waiting_.tickets.front(), hal::Durability::kFailed);
    waiting_.tickets.erase(waiting_.tickets.begin());
    waiting_.records.erase(waiting_.records.begin());
  }
  const Ticket ticket = next_++;
  set(ticket, hal::Durability::kPending);
  waiting_.tickets.push_back(ticket);
  waiting_.records.push_back(record);
  return ticket;
}

void RecordQueue::push_state(ByteView state) {
  is_state_overdue_ = is_state_overdue_ || waiting_.state || is_without_records_;
  waiting_.state.emplace(state.begin(), state.end());
}

RecordQueue::Batch RecordQueue::take() {
  is_state_overdue_ = false;
  is_without_records_ = waiting_.records.empty();
  return std::exchange(waiting_, {});
}

void RecordQueue::settle(const Batch& batch, bool durable) {
  for (const Ticket ticket : batch.tickets) {
    set(ticket, durable ? hal::Durability::kDurable : hal::Durability::kFailed);
  }
}

hal::Durability RecordQueue::durability(Ticket ticket) const {
  return remembers(ticket) ? states_[ticket % kRemembered] : hal::Durability::kFailed;
}

bool RecordQueue::remembers(Ticket ticket) const {
  return ticket > 0 && ticket < next_ && next_ - ticket <= kRemembered;
}

void RecordQueue::set(Ticket ticket, hal::Durability state) {
  if (remembers(ticket)) states_[ticket % kRemembered] = state;
}

}  // namespace canopy::store
