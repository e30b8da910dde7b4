// Who could witness this device's signal: the neighbours that are listed, and those that are heard.
#pragma once

#include <map>

#include "device/inbox.h"
#include "hal/hardware.h"

namespace canopy::device {

class Company {
 public:
  // Devices start their probes at different neighbours, or a crowd would flood the first.
  explicit Company(std::uint64_t entropy) : probes_(entropy >> 32U) {}
  // Takes the neighbour list, and notes who answers a ranging.
  void add_readings(const hal::Readings& readings);
  // Once an epoch. `heard` counts the peers whose messages came, with a grid or without.
  void add_grids(std::span<const NamedGrid* const> peers, std::size_t heard);
  // A neighbour to range with, to learn whether the device is cut off, or 0 if it hears enough of them.
  DeviceId next_probe();

  std::size_t listed() const { return neighbours_.size(); }
  // The list is late, so those who have left may be back. This is the longest list of the last 30 to 60
  // epochs.
  std::size_t listed_lately() const { return std::max(longest_, longest_before_); }
  // Whether there have lately been enough for the integrity envelope to cover this device under a repeater.
  bool is_crowd() const { return crowded_epochs_ > 0; }
  bool is_cut_off() const;
  // Whether it has long heard too few to outnumber the liars, and will hear no more.
  bool is_scant() const;
  // Whether so many are nearly all that have sent a grid lately.
  bool is_nearly_all(std::size_t peers) const { return 4 * peers >= 3 * senders_.size(); }

  // Within the integrity envelope, a device under a repeater has at least this many sound neighbours.
  static constexpr std::size_t kWitnesses = 10;
  // No fewer peers are any company.
  static constexpr std::size_t kLeast = 3;

 private:
  void hear(DeviceId peer);

  std::vector<DeviceId> neighbours_;
  std::size_t longest_ = 0;  // list, in this period
  std::size_t longest_before_ = 0;
  int epoch_of_period_ = 0;
  std::size_t probes_;
  std::map<DeviceId, int> voices_;   // epochs since each was last heard
  std::map<DeviceId, int> senders_;  // the same, of a grid
  int crowded_epochs_ = 0;           // until the device counts as having few neighbours
  int starved_epochs_ = 0;           // in which too few were heard to outnumber the liars
  std::size_t unanswered_ = 0;       // probes since a new voice was heard
  bool all_sent_grids_ = false;      // in this epoch
};

}  // namespace canopy::device
