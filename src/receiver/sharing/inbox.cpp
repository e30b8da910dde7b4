#include "sharing/inbox.h"

#include "acquisition/cooperative_search.h"
#include "base/safeguard.h"
#include "fusion/align.h"
#include "sharing/remarks.h"

namespace canopy::device {

std::optional<NamedGrid> open_grid(DeviceId sender, const link::SharedGrid& shared) {
  std::optional<Grid> grid = decode_grid(shared.payload, shared.epoch);
  if (!grid) return std::nullopt;
  const double level = peak_power(*grid);
  return NamedGrid{{sender, shared.epoch, shared.part}, std::move(*grid), level};
}

void Inbox::add_grid(const link::Received& received, const link::SharedGrid& shared, bool provisional) {
  const DeviceId sender = received.from;
  const auto held = grids_.find(sender);
  const bool is_held = CANOPY_SAFEGUARD(one_grid_for_each_sender, held != grids_.end());
  if (is_held ? held->second.id.epoch >= shared.epoch : grids_.size() >= kMostSenders) return;
  if (auto named = open_grid(sender, shared)) {
    take_remarks(named->grid, received.message);
    named->provisional = provisional;
    if (is_held) grids_.erase(held);
    grids_.emplace(sender, std::move(*named));
  }
}

void Inbox::add(const link::Received& received) {
  if (received.from == self_) return;
  const link::Message& message = received.message;
  if (message.grid) add_grid(received, *message.grid, false);
  if (message.provisional_grid) add_grid(received, *message.provisional_grid, true);
  if (senders_.size() < kMostSenders && !has_heard(received.from)) senders_.push_back(received.from);
  if (message.requests.searches && finders_.size() < kMostSenders) finders_.push_back(received.from);
  has_request_ = has_request_ || message.requests.predictions;
  if (!message.shortlist.empty() &&
      (shortlists_.size() < kMostSenders || shortlists_.contains(received.from))) {
    if (auto shortlist = decode_shortlist(message.shortlist))
      shortlists_.insert_or_assign(received.from, std::move(*shortlist));
  }
}

void Inbox::compare_records(Epoch epoch, RecordBook& book) {
  if (has_request_) book.note_request();
  for (auto& [sender, named] : grids_) {
    if (named.id.epoch == epoch) book.compare(named.grid);
  }
}

std::vector<const NamedGrid*> Inbox::grids_of(Epoch epoch, bool provisional_too) const {
  std::vector<const NamedGrid*> grids = all_grids();
  std::erase_if(grids, [&](const NamedGrid* named) {
    return CANOPY_SAFEGUARD(grids_of_that_epoch, named->id.epoch != epoch) ||
           (named->provisional && !provisional_too);
  });
  return grids;
}

std::vector<const NamedGrid*> Inbox::all_grids() const {
  std::vector<const NamedGrid*> grids;
  grids.reserve(grids_.size() + 1);
  for (const auto& [sender, named] : grids_) grids.push_back(&named);
  return grids;
}

void Inbox::clear() {
  grids_.clear();
  shortlists_.clear();
  senders_.clear();
  finders_.clear();
  has_request_ = false;
}

}  // namespace canopy::device
