// Holds what peers have sent until the deadline: one grid and one shortlist for each sender.
#pragma once

#include <map>

#include "acquisition/cold_search.h"
#include "correlation/grid.h"
#include "hal/output.h"
#include "link/message.h"
#include "sharing/record_book.h"

namespace canopy::device {

// Nothing if the payload is malformed.
std::optional<NamedGrid> open_grid(DeviceId sender, const link::SharedGrid& shared);

class Inbox {
 public:
  static constexpr std::size_t kMostSenders = 127;

  explicit Inbox(DeviceId self) : self_(self) {}

  void add(const link::Received& received);
  // Before this epoch's slices are read: works out how their senders' records differ from the device's own.
  void compare_records(Epoch epoch, RecordBook& book);

  // The grids that may enter this epoch's sum, in order of sender.
  std::vector<const NamedGrid*> grids_of(Epoch epoch, bool provisional_too = false) const;
  // Whatever their epoch. These may only say where to look.
  std::vector<const NamedGrid*> all_grids() const;
  const std::map<DeviceId, Shortlist>& shortlists() const { return shortlists_; }
  bool has_heard(DeviceId sender) const { return std::ranges::find(senders_, sender) != senders_.end(); }
  // The peers whose searches have just found a signal.
  std::span<const DeviceId> finders() const { return finders_; }
  void clear();

 private:
  void add_grid(const link::Received& received, const link::SharedGrid& shared, bool provisional);

  DeviceId self_;
  std::multimap<DeviceId, NamedGrid> grids_;  // add_grid keeps one for each sender
  std::map<DeviceId, Shortlist> shortlists_;
  std::vector<DeviceId> senders_;
  std::vector<DeviceId> finders_;
  bool has_request_ = false;
};

}  // namespace canopy::device
