#include "link/decoys.h"

#include "link/guest_terms.h"

namespace canopy::link {
namespace {

// Of the link's capacity. Nothing vouches for the datagrams that draw decoys.
constexpr double kShare = 0.05;
constexpr std::size_t kMostSenders = 256;

}  // namespace

bool may_answer_old(Endpoint& end, std::size_t body_bytes, LocalNs now) {
  const double rate = kShare * end.budget.capacity() / end.wire_bytes(Cast::kUnicast, body_bytes);
  end.old_answers.refill(now, rate, std::max(rate, 1.0));
  return end.old_answers.available() > 0;
}

// No member's address is changed: the decoy goes by the one that the device's own id has no other use for.
void Decoys::owe(DeviceId sender, LocalNs at) {
  if (turns_.size() >= kMostSenders && !turns_.contains(sender)) return;
  Turn& turn = turns_[sender];
  turn.due_at = std::max(std::min(turn.due_at.value_or(at), at), turn.free_at);
  end_.network.note_sender(end_.self);
}

LocalNs Decoys::yield(DeviceId sender, LocalNs at) {
  const auto turn = turns_.find(sender);
  if (turn == turns_.end()) return at;
  turn->second.due_at.reset();
  return std::max(at, turn->second.free_at);
}

bool Decoys::send(std::size_t body_bytes, const LinkTime& now) {
  if (!may_answer_old(end_, body_bytes, now.local)) return false;
  end_.old_answers.take();
  const Bytes datagram = end_.sealer.seal_for_no_one(end_.next_header(Cast::kUnicast, {}, now), body_bytes);
  if (datagram.empty()) return false;
  end_.budget.charge(now.local, end_.wire_bytes(Cast::kUnicast, body_bytes));
  end_.network.probe(end_.self, datagram);
  ++end_.counters.sent;
  return true;
}

void Decoys::send_pass(const LinkTime& now) {
  end_.network.note_sender(end_.self);
  send(encode_pass({}).size(), now);
}

void Decoys::send_due(const LinkTime& now, const std::function<bool()>& may_send) {
  for (auto& [sender, turn] : turns_) {
    if (!turn.due_at || now.local < turn.due_at || !may_send()) continue;
    turn.due_at.reset();
    if (send(2 * kChallengeBytes + end_.sealer.card_bytes(Cast::kUnicast, {}, false), now))
      turn.free_at = now.local + kRoundTripNs;
  }
  std::erase_if(turns_,
                [&](const auto& entry) { return !entry.second.due_at && now.local >= entry.second.free_at; });
}

}  // namespace canopy::link
