#include "device/inbox.h"

#include "device/align.h"
#include "device/poll.h"

namespace canopy::device {

std::optional<NamedGrid> open_grid(DeviceId sender, const link::SharedGrid& shared) {
  std::optional<Grid> grid = decode_grid(shared.payload, shared.epoch);
  if (!grid) return std::nullopt;
  const double level = loudness(*grid);
  return NamedGrid{{sender, shared.epoch, shared.part}, std::move(*grid), level};
}

void Inbox::add(const link::Received& received) {
  if (received.from == self_) return;
  const link::Message& message = received.message;
  if (message.grid && grids_.size() < kMostSenders) {
    const auto held = grids_.find(received.from);
    if (held == grids_.end() || held->second.id.epoch < message.grid->epoch) {
      if (auto named = open_grid(received.from, *message.grid))
        grids_.insert_or_assign(received.from, std::move(*named));
    }
  }
  if (!message.votes.empty() && ballots_.size() < kMostSenders) {
    if (auto ballot = decode_ballot(message.votes))
      ballots_.insert_or_assign(received.from, std::move(*ballot));
  }
}

std::vector<const NamedGrid*> Inbox::grids_of(Epoch epoch) const {
  std::vector<const NamedGrid*> grids = all_grids();
  std::erase_if(grids, [&](const NamedGrid* named) { return named->id.epoch != epoch; });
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
  ballots_.clear();
}

}  // namespace canopy::device
