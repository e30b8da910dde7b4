// Makes an epoch's ranging requests by its plan, within the turns that the radio and the link allow.
#pragma once

#include "device/epoch_guard.h"
#include "device/guest.h"
#include "device/open_requests.h"
#include "device/ranging_pace.h"

namespace canopy::device {

class Ranger {
 public:
  struct Context {
    hal::Hardware& hardware;
    EpochGuard& guard;
    link::PeerLink& link;
    relative_nav::Neighbourhood& neighbourhood;
    Anchoring& anchors;
  };
  explicit Ranger(const Context& context) : context_(context) {}

  // Starts the epoch of `clock`, whose answer begins at `fuse_at`.
  void begin(const EpochPlan& plan, const Reference& clock, LocalNs fuse_at);
  // Each makes the requests that are due. `guest` is null unless the device is one.
  void range_anchors();
  void range_peers(Guest* guest);
  bool is_round_due(LocalNs present) const {
    return pace_.asks_in_rounds() && peers_at_ && present >= *peers_at_;
  }
  // Whether the next request follows the last at once.
  bool is_within_round(LocalNs present) const {
    return is_round_due(present + 2 * RangingPace::kRoundStepNs);
  }
  // When the next request is due, as of the last calls.
  std::optional<LocalNs> next_step() const;

  OpenRequests& requests() { return requests_; }
  const OpenRequests& requests() const { return requests_; }

 private:
  LocalNs now() { return context_.guard.read(context_.hardware); }
  DeviceId next_peer(Guest* guest, LocalNs present);
  void request(DeviceId id) { context_.hardware.request_ranging(id, requests_.open(id, now())); }

  Context context_;
  RangingPace pace_;
  OpenRequests requests_;
  std::optional<LocalNs> planned_at_;  // as RangingPlan::at_s
  LocalNs fuse_at_ = 0;
  std::optional<LocalNs> peers_at_;
  std::optional<LocalNs> anchors_at_;
  std::vector<DeviceId> anchor_round_;  // the rest of one that has begun
};

}  // namespace canopy::device
