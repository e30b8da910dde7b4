#include "positioning/stated_confidences.h"

#include <algorithm>

#include "base/state_parts.h"

namespace canopy::device {
namespace {

// As a float it is not a number, and the part before it ends in none.
constexpr std::uint32_t kTag = 0xFFC0'0010;

}  // namespace

void StatedConfidences::add(Epoch epoch, int peers, double confidence) {
  std::shift_right(entries_.begin(), entries_.end(), 1);
  entries_.front() = {epoch, peers, confidence};
}

// Wide enough that few fixes fall outside it, since each of those costs a sync.
StatedConfidences::Entry StatedConfidences::foreseen_after(const Entry& last) {
  constexpr double kLeastShare = 0.85;
  return {last.epoch + 1, last.peers + last.peers / 2, kLeastShare * last.confidence};
}

bool StatedConfidences::is_unforeseen(Epoch epoch) const {
  const Entry& fix = entries_[0];
  const Entry foreseen = foreseen_after(entries_[1]);
  return fix.epoch == epoch && fix.peers > 0 &&
         (fix.epoch != foreseen.epoch || fix.peers > foreseen.peers || fix.confidence < foreseen.confidence);
}

double StatedConfidences::most(Epoch epoch, int peers) const {
  constexpr double kLossFactor = 0.98;
  constexpr double kLeastFall = 1e-6;  // the last digit that is printed
  double most = 1;
  for (const Entry& fix : entries_) {
    if (fix.epoch <= epoch && epoch - kEpochs <= fix.epoch && fix.peers > 0 && 2 * peers <= fix.peers)
      most = std::clamp(kLossFactor * fix.confidence - kLeastFall, 0.0, most);
  }
  return most;
}

void StatedConfidences::append_to(Bytes& state) const {
  if (std::ranges::none_of(entries_, &Entry::peers)) return;
  ByteWriter out(state);
  for (const Entry& fix : entries_) {
    out.put(fix.epoch);
    out.put(fix.peers);
    out.put(fix.confidence);
  }
  out.put(kTag);
}

ByteView StatedConfidences::restore(ByteView state) {
  constexpr std::size_t kEntryBytes = sizeof(Epoch) + sizeof(std::int32_t) + sizeof(double);
  std::optional<ByteReader> in = take_last(state, entries_.size() * kEntryBytes, kTag);
  if (!in) return state;
  for (Entry& fix : entries_) fix = {in->get<Epoch>(), in->get<std::int32_t>(), in->get<double>()};
  // A state is synced with the next grid, so one more fix may have left.
  const Entry unsynced = foreseen_after(entries_.front());
  add(unsynced.epoch, unsynced.peers, unsynced.confidence);
  return state;
}

}  // namespace canopy::device
