#include "device/ranger.h"

namespace canopy::device {
namespace {

// Anchors are asked this long before the answer, so that their results cross a link of 300 ms in time.
constexpr LocalNs kAnchorsLeadNs = 303 * kNsPerMs;

}  // namespace

void Ranger::begin(const EpochPlan& plan, const Reference& clock, LocalNs fuse_at) {
  pace_.ask_in_rounds(plan.ranging.round_step_ns);
  pace_.expect_waits(plan.expects_waits);
  planned_at_ = plan.ranging.at_s ? std::optional(clock.local_at(*plan.ranging.at_s)) : std::nullopt;
  fuse_at_ = fuse_at;
}

void Ranger::range_anchors() {
  Anchoring& anchors = context_.anchors;
  const int turns = std::min(context_.link.ranging_turns() + anchors.saved_turns(), hal::kRangingsPerSecond);
  if (anchors.waiting() > 0) {
    anchors_at_ = fuse_at_ - kAnchorsLeadNs;
    if (now() < *anchors_at_) return anchor_round_.clear();
    anchor_round_ = anchors.take_round(pace_.timely_turns(now(), anchors.waiting(), turns));
  }
  for (const LocalNs present = now();
       !anchor_round_.empty() && (anchors_at_ = pace_.next_in_round(present, turns)) == present;
       anchor_round_.erase(anchor_round_.begin())) {
    request(anchor_round_.front());
    pace_.note_anchor_request(now());
  }
  if (anchor_round_.empty()) anchors_at_.reset();
}

DeviceId Ranger::next_peer(Guest* guest, LocalNs present) {
  if (guest != nullptr) {
    const DeviceId host = guest->next_host(present);
    return host != 0 ? context_.neighbourhood.next_ranging_target({&host, 1}) : 0;
  }
  if (const DeviceId anchor = context_.anchors.take_among_peers()) return anchor;
  link::PeerLink& link = context_.link;
  const DeviceId peer = context_.neighbourhood.next_ranging_target(link.peers(), link.resting_peers(present));
  link.note_ranging(peer, present);
  return peer;
}

void Ranger::range_peers(Guest* guest) {
  const link::PeerLink& link = context_.link;
  const int turns = link.ranging_turns();
  const int rate =
      std::min(guest != nullptr ? turns : link.rangings_per_second(), turns - context_.anchors.turns());
  peers_at_.reset();
  if (rate <= 0 || link.peers().empty() || !anchor_round_.empty()) return;
  const LocalNs present = now();
  for (; (peers_at_ = pace_.next(pace_.free_at(present, turns), rate, planned_at_)) == present;
       pace_.note_request(present)) {
    if (const DeviceId peer = next_peer(guest, present)) request(peer);
  }
}

std::optional<LocalNs> Ranger::next_step() const {
  return peers_at_ && anchors_at_ ? std::min(peers_at_, anchors_at_) : peers_at_ ? peers_at_ : anchors_at_;
}

}  // namespace canopy::device
