#include "sharing/inbox.h"

#include "acquisition/cooperative_search.h"
#include "fusion/align.h"
#include "hal/grid_log.h"

namespace canopy::device {
namespace {

// A shortlist starts with another byte.
constexpr std::uint8_t kProvisionalFormat = 0x80;
constexpr std::uint8_t kRequestFormat = 0x81;

}  // namespace

Bytes encode_provisional(Epoch epoch, ByteView payload) {
  Bytes bytes{kProvisionalFormat};
  ByteWriter out(bytes);
  out.put(static_cast<std::uint32_t>(epoch));
  out.put_bytes(payload);
  return bytes;
}

Bytes encode_request() { return {kRequestFormat}; }

std::optional<NamedGrid> open_grid(DeviceId sender, const link::SharedGrid& shared) {
  std::optional<Grid> grid = decode_grid(shared.payload, shared.epoch);
  if (!grid) return std::nullopt;
  const double level = peak_power(*grid);
  return NamedGrid{{sender, shared.epoch, shared.part}, std::move(*grid), level};
}

void Inbox::add_grid(DeviceId sender, const link::SharedGrid& shared, bool provisional) {
  const auto held = grids_.find(sender);
  if (held == grids_.end() ? grids_.size() >= kMostSenders : held->second.id.epoch >= shared.epoch) return;
  if (auto named = open_grid(sender, shared)) {
    named->provisional = provisional;
    grids_.insert_or_assign(sender, std::move(*named));
  }
}

void Inbox::add(const link::Received& received) {
  if (received.from == self_) return;
  const link::Message& message = received.message;
  if (message.grid) add_grid(received.from, *message.grid, false);
  if (ByteReader in(message.votes); in.get<std::uint8_t>() == kProvisionalFormat) {
    const Epoch epoch = in.get<std::uint32_t>();
    const ByteView payload = in.get_bytes(in.remaining());
    add_grid(received.from, {epoch, hal::kFirstPart, {payload.begin(), payload.end()}}, true);
  } else if (message.votes == encode_request()) {
    has_request_ = true;
  } else if (!message.votes.empty() &&
             (shortlists_.size() < kMostSenders || shortlists_.contains(received.from))) {
    if (auto shortlist = decode_shortlist(message.votes))
      shortlists_.insert_or_assign(received.from, std::move(*shortlist));
  }
}

void Inbox::compare_records(Epoch epoch, RecordBook& book) {
  if (has_request_) book.note_request();
  for (auto& [sender, named] : grids_) {
    if (named.id.epoch == epoch) book.compare(named.grid);
    if (named.grid.basis.asks_for_predictions) book.note_request();
  }
}

std::vector<const NamedGrid*> Inbox::grids_of(Epoch epoch, bool provisional_too) const {
  std::vector<const NamedGrid*> grids = all_grids();
  std::erase_if(grids, [&](const NamedGrid* named) {
    return named->id.epoch != epoch || (named->provisional && !provisional_too);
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
  has_request_ = false;
}

}  // namespace canopy::device
