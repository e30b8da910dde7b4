// Counts the neighbours that can be witnesses of this device's signal, and the peers that can be wrong, from
// what the link hears. docs/derivations.md gives the reasoning.
#pragma once

#include "base/flat_map.h"
#include "base/safeguard.h"
#include "base/types.h"
#include "integrity/draws.h"
#include "integrity/former_crowds.h"
#include "integrity/late_link.h"
#include "integrity/late_spells.h"
#include "integrity/neighbour_record.h"
#include "integrity/past_witnesses.h"
#include "link/sample.h"

namespace canopy::integrity {

// What the census says in one epoch. Witnesses are counted as the envelope counts them.
struct Witnesses {
  std::size_t neighbours = 0;
  WrongPeers wrong_peers{};
  bool is_crowd = false;   // there may be enough neighbours for the envelope to cover a moved signal
  double known = 0;        // witnesses that have shown their signal, whether or not their grids have come
  double withholding = 0;  // those of them whose logs fail
  double undecided = 0;    // neighbours whose signal may not show, or whose datagrams may be lost
  double needed = 0;       // the fewest witnesses with which clause (a) covers a moved own signal
  double deaf = 0;         // heard, and with no signal where they look
  double late = 0;         // heard, on a link that is too slow for a witness
  double maybe_late = 0;   // with signal, on a link that may be too slow
  bool is_first_inquiry = false;
  // The list is made from beacons, so it forgets a crowd whose datagrams are lost.
  bool is_discovered = false;
  bool is_link_wide = true;       // this device's budget is enough for it to have witnesses
  bool may_hide_crowd = false;    // beacons have never listed ten, though ten may have been witnesses
  bool may_have_had_ten = false;  // witnesses, at some time since the process started

  // The neighbours that may be among a repeater's five. Lateness excludes none, since five can lose all their
  // datagrams for 4 s while an outsider repeats them too late. Sorted.
  std::vector<DeviceId> present{};
  std::size_t unlisted = 0;  // more that may have come and lost every datagram, up to a repeater's five
  double silence = 0;        // the log odds against each of those

  // How many of all the neighbours may be wrong: by the crowds that have been listed, and with the margin for
  // hidden ones that `wrong_peers` has.
  std::size_t listed_fifth = 0;
  std::size_t allowed_fifth = 0;
  bool has_room = false;  // for as many peers again, so those that are heard are no sample

  double heard() const { return known + deaf + late + maybe_late; }
  // How many of them could be wrong, and still leave enough to tell against this device's signal.
  double spare() const { return known + undecided - needed; }
  // Ten may be there, and enough of them have shown their signal.
  bool are_heard() const {
    return is_link_wide && neighbours >= kEnvelope.sound_neighbours && known >= needed;
  }
  // Enough witnesses may be present to contradict a moved own signal.
  bool can_object() const { return CANOPY_SAFEGUARD(heed_witnesses, is_crowd && spare() >= 0); }
};

class Census {
 public:
  void list(std::span<const DeviceId> neighbours);
  // The link's budget, whenever the device is told it.
  void note_link(double kbit_s);
  // A message has come.
  void hear(const link::Received& received);
  // Its grid has this mean C/N0, in Hz, where its sender looked.
  void measure(DeviceId peer, double cn0_hz, double sigma_hz, bool knows_time);

  // Ends an epoch, on a link with this budget. `knows_time` is said of this device.
  Witnesses count(double link_kbit_s, const link::Sample& sample, bool knows_time);
  // After count(): how many of these peers can be wrong. It is tight for those that come first on the ring.
  WrongPeers wrong_among(std::span<const DeviceId> pool) const { return draws_.wrong_among(pool); }
  void claim(hal::Claims& claims) const { draws_.claim(claims); }
  std::vector<DeviceId> neighbours() const;
  // How much of a witness the peer is, from 0 to 1.
  double witness(DeviceId peer) const;

 private:
  struct Neighbour {
    bool is_listed = false;
    LateSpells late;
    NeighbourRecord record;
  };

  std::vector<DeviceId> heard_peers() const;
  int least_timely_messages() const;
  bool may_have_missed_ten(const link::Sample& sample, bool is_budget_wide);
  std::size_t count_proven_late(const link::Sample& sample, bool knows_time);

  FlatMap<DeviceId, Neighbour> neighbours_;
  Draws draws_;
  FormerCrowds former_crowds_;
  LateLink late_link_;
  PastWitnesses past_;
  PastWitnesses passers_by_;     // the same without the neighbours that stay
  bool was_unwatchful_ = false;  // ten may have come and gone while this device called other cells
  bool had_ten_ = false;
  bool was_crowd_ = false;  // ten have been listed
  int epochs_ = 0;
  double last_kbit_s_ = 0;
  std::array<std::size_t, 4> recent_neighbours_{};  // their number in the last epochs
  bool was_wide_at_start_ = false;                  // the budget was a witness's only in the first seconds
};

}  // namespace canopy::integrity
