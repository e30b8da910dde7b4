// The device's own signal of one epoch: its window, the parts that are cut from it, and their sums.
#pragma once

#include <functional>

#include "correlation/coherent_integration.h"
#include "correlation/parts.h"
#include "correlation/power_history.h"

namespace canopy::device {

class OwnParts {
 public:
  // Signals are integrated past 20 ms if `coherent`.
  OwnParts(DeviceId self, bool coherent) : self_(self), coherent_(coherent) {}

  // Starts an epoch, which has no window if the device has no reference or takes no signal.
  void begin(std::optional<Window> window);
  void advance(hal::Correlator& correlator, bool may_wait = false);
  void extend_part(double to_s);

  // Gives a part what its signal does not say: the lock state, the vote on the time and the flags.
  using Annotate = std::function<void(std::span<const BlockSeries>, Grid&)>;
  // Ends the present part at `to_s`, and returns its record, with the sum so far if that `is_sent`. If the
  // part has no slices, or lacks some of the first part's, it returns nothing and the part stays open.
  std::optional<hal::GridRecord> cut(double to_s, bool is_sent, const Annotate& annotate);

  const Window* window() const { return window_ ? &*window_ : nullptr; }
  double carrier_offset_hz() const { return integrator_.offset_hz(); }
  std::size_t count() const { return sums_.size(); }
  // The sum of the first `parts` as a replay will read them from the log, or null if there are not so many.
  const NamedGrid* sum(std::size_t parts) const;
  // Remembers each satellite's power in a sum that was centred on the signal.
  void learn(const Grid& sum) { levels_.learn(sum); }

 private:
  DeviceId self_;
  bool coherent_;
  PowerHistory levels_;
  CoherentIntegrator integrator_;
  std::optional<Window> window_;
  std::vector<NamedGrid> sums_;  // up to each part
};

}  // namespace canopy::device
