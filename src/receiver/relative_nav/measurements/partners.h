// Chooses and keeps the partners of a radio that holds only a few sessions.
//
// A session takes a place at both ends. A request from either end opens or renews it, and it lapses some
// seconds after the last. A radio that asked every peer in turn would fill up in its first second and stay
// full, so that no newcomer and no other crowd could range with it. A device therefore
//   - keeps its oldest partners for as long as they answer,
//   - stops asking any other partner after a short visit, whose ranges stay in use for most of a minute, and
//   - offers its free places first to peers that have no place in the layout, and then to near ones.
// The two ends need no agreement, since a session lasts while either of them wants it. A peer that never lets
// go can hold a visitor's place, but cannot displace a partner that is kept.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "relative_nav/measurements/slots.h"

namespace canopy::relative_nav {

// A peer's distance in the layout over the longest that ranging has shown. None if either has no place.
using ReachShare = std::function<std::optional<double>(DeviceId)>;

// The share by which a peer on another floor is judged as a partner. `flat` and `rise` are its distances
// along and across the floors, both over the reach.
double slant_share(double flat, double rise);

class Partners {
 public:
  explicit Partners(DeviceId self) : self_(self) {}

  // Whom to ask next among `peers`, which is sorted by id, or 0. The radio holds `places` sessions. The
  // `resting` among them keep their places, but may not be asked now.
  DeviceId next(std::span<const DeviceId> peers, int places, const ReachShare& reach_share, LocalNs now,
                std::span<const DeviceId> resting = {});
  void note_answer(DeviceId peer, LocalNs now);
  // The peer reports an exchange with this device. A report can be forged, so it holds no place until the
  // peer has answered a request too.
  void note_report(DeviceId peer, LocalNs now);
  void forget_old(LocalNs now);

 private:
  struct Session {
    LocalNs invited_at = kLongAgo;  // when this device last tried to open it
    LocalNs met_at = kLongAgo;      // its first range
    LocalNs ranged_at = kLongAgo;
    LocalNs claimed_at = kLongAgo;  // by the peer's report, while it held no place
    LocalNs tested_at = kLongAgo;   // the last request that followed such a claim
    LocalNs asked_at = kLongAgo;
    std::optional<LocalNs> unanswered_since;
    int refusals = 0;  // invitations since the last range

    bool holds_place(LocalNs now) const;
    bool answers(LocalNs now) const;
    bool is_opening(LocalNs now) const;
    bool awaits_first_request(LocalNs now) const;
  };
  struct Candidate {
    DeviceId peer = 0;
    bool any_is_promising = false;
  };

  DeviceId choose(std::span<const DeviceId> peers, std::span<const DeviceId> resting, int places,
                  const ReachShare& reach_share, LocalNs now);
  Candidate best_candidate(std::span<const DeviceId> peers, const ReachShare& reach_share, LocalNs now) const;

  DeviceId self_;
  std::map<DeviceId, Session> sessions_;  // those that have been tried lately
  int turns_since_invitation_ = 0;
};

}  // namespace canopy::relative_nav
