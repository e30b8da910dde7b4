// Whether this device's own signal can be believed without its peers' word. Under a repeater it cannot.
#pragma once

#include <map>

#include "device/inbox.h"
#include "device/suspects.h"
#include "hal/hardware.h"

namespace canopy::device {

class SelfTrust {
 public:
  // Devices start their probes at different neighbours, or a crowd would flood the first.
  explicit SelfTrust(std::uint64_t entropy = 0) : probes_(entropy >> 32U) {}
  // Takes the neighbour list, and notes who answers a ranging.
  void add_readings(const hal::Readings& readings);
  // A neighbour to range with, to learn whether the device is still cut off, or 0 if that does not matter.
  DeviceId next_probe();

  // Once an epoch. `own` may be null. `heard` counts the peers whose messages came, with a grid or without.
  void assess(const NamedGrid* own, std::span<const NamedGrid* const> peers, std::size_t heard);
  bool is_sound() const;
  // How many neighbours to count the liars among. The list is late, so a device that may be under a repeater
  // counts those who have lately left too.
  std::size_t neighbours() const { return !is_sound() && outshone_epochs_ > 0 ? crowd_ : neighbours_.size(); }
  // The grid was part of a fix.
  void vouch(const NamedGrid& own, const Testimony& testimony);
  // The signal is in a new place.
  void doubt() { testimony_ = {}; }

  // Whether a fix has enough peers in it. A device that nobody has vouched for needs theirs, unless it is
  // alone.
  bool has_company(std::size_t peers, const Testimony& testimony) const;

 private:
  bool is_vouched() const { return testimony_.holds_among(neighbours_.size()); }
  bool is_cut_off() const;
  void hear(DeviceId peer);
  bool has_no_witnesses(std::size_t grids, std::size_t heard) const;

  std::vector<DeviceId> neighbours_;
  std::size_t probes_;
  std::map<DeviceId, int> voices_;   // epochs since each was last heard
  std::map<DeviceId, int> senders_;  // the same, of a grid
  int crowded_epochs_ = 0;           // until the device counts as having few neighbours
  std::size_t crowd_ = 0;            // the neighbours, falling by at most one an epoch
  int starved_epochs_ = 0;           // in which too few were heard to outnumber the liars
  std::size_t unanswered_ = 0;       // probes since a new voice was heard

  std::optional<double> level_;  // once peers have vouched for it
  std::optional<double> last_loudness_;
  double prominence_ = 0;  // in this epoch, over the peers' power
  Testimony testimony_;    // the best since the last doubt: a fade can hide a repeater that is still there
  bool needs_no_witness_ = false;
  int outshone_epochs_ = 0;  // until it is forgotten that the device was far louder than a peer
};

}  // namespace canopy::device
