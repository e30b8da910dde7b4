// Shares out the search among devices that have lost the signal together, as in a tunnel.
//
// They will most likely get it back together, so a few searchers are enough, and the first to find it calls
// the others. But the signal may return to one alone, and peers may be wrong. So no device waits for its turn
// longer than the promise "never worse than alone" lets it, and its own turns are deep enough for the signal
// that it had.
//
// People on a platform have the signal while a train is still in its tunnel. So a rider takes only its fellow
// riders' signal as a sign that its own is back.
#pragma once

#include "sharing/inbox.h"

namespace canopy::device {

class SearchTurns {
 public:
  // After an epoch in which this device held the signal. `own` is null unless it is centred there.
  void note_signal(const Grid* own, const Inbox& inbox);
  // After any other. It `has_lead` if its own search or its own window has found something.
  void note_loss(DeviceId self, const Inbox& inbox, bool has_lead);

  // Whether the device lost the signal during a ride, and its fellow riders are still without it too.
  bool is_in_tunnel() const { return is_riding_ && group_ > 1 && quiet_epochs_ > 0; }
  // Whether this peer's find says that the signal is back where the device is.
  bool heeds(DeviceId peer) const;

  // Whether the device is waiting for the signal among companions, and so searches only in its turns.
  bool is_waiting() const;

  enum class Turn : std::uint8_t {
    kRest,
    kBrief,  // a round of brief_blocks() around the last fix
    kDeep,   // the whole window, and the search for another velocity
    kAll,    // also the rounds that allow for a fault of the clock
  };
  Turn turn(Epoch epoch) const;
  int brief_blocks() const;
  // Whether the signal that it had would not show in a few blocks.
  bool is_faint() const;

 private:
  std::vector<DeviceId> companions_;  // who had the signal when this device last did and rode along, sorted
  bool is_riding_ = false;            // at that time
  int platform_epochs_ = 0;           // in a row, in which other peers have shown the signal
  bool has_left_platform_ = false;    // some epoch of this loss had no such peer
  double own_power_ = 0;              // of a GPS satellite in a block, over the noise
  std::size_t group_ = 1;             // this device and the companions that it still hears
  std::size_t rank_ = 0;              // of its id among all the companions'
  int quiet_epochs_ = 0;              // since anyone showed a sign of the signal
};

}  // namespace canopy::device
