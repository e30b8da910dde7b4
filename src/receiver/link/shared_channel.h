// The time that a device has for its unicasts on a channel that its neighbours share.
//
// A round is the messages of one second. Where it cannot serve enough peers to outnumber the wrong fifth of
// the neighbours, no fix would have a useful bound. The device then keeps more peers and serves them in
// rotation. All senders leave out the same receivers in one second, so a receiver hears either most of its
// peers or few.
#pragma once

#include <optional>

#include "hal/network.h"
#include "link/meters.h"

namespace canopy::link {

class SharedChannel {
 public:
  struct Needs {
    // The time that a round may take. A device that sends one grid an epoch can end its window about this
    // much earlier.
    double longest_round_s = 0.35;
    // The peers that a fix needs besides those that may be wrong. With none, peers are never served in
    // rotation.
    std::size_t sound_peers = 0;
  };

  void set_needs(const Needs& needs) { needs_ = needs; }
  // Call whenever one of these may have changed.
  void update(const hal::LinkOffer& offer, std::size_t neighbours, int message_bytes, std::size_t served);
  // The share of the peers that say that they have signal.
  void note_signal_share(double share);

  // The time for which a datagram holds up the next, or 0 if the channel is not shared.
  double turn_s(int bytes) const;
  std::size_t most_peers() const;
  bool rotates() const { return share() < 1; }
  double round_s() const { return share() * static_cast<double>(served_) * turn_s(message_bytes_); }
  // Whether the round of that epoch serves that peer.
  bool is_due(DeviceId peer, Epoch epoch) const;

  // A datagram is handed to the radio. `epoch` is that of its round, if it has a message.
  void note_sent(int bytes, std::optional<Epoch> epoch, LocalNs now);
  // When all that was sent will have left.
  LocalNs free_at(LocalNs now) const { return std::max(free_at_, now); }
  // Whether a datagram can be sent now without making a message late.
  bool is_idle(LocalNs now) const;

 private:
  bool may_rotate() const { return needs_.sound_peers > 0 && peers_have_signal_; }
  double round_places() const;
  double share() const;

  Needs needs_;
  bool peers_have_signal_ = false;
  hal::LinkOffer offer_;
  std::size_t neighbours_ = 0;
  int message_bytes_ = 0;
  std::size_t served_ = 0;
  LocalNs free_at_ = kLongAgo;
  Epoch round_epoch_ = 0;
  LocalNs round_began_at_ = kLongAgo;
};

}  // namespace canopy::link
