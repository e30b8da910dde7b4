// What a device does that has no front end: it borrows its hosts' time, and ranges to them late in each
// second.
#pragma once

#include "device/guest_clock.h"
#include "device/guest_partners.h"
#include "device/navigator.h"

namespace canopy::device {

class Guest {
 public:
  // Between its steps. A pass that waits to be read loosens its time by as much.
  static constexpr LocalNs kStepNs = 30 * kNsPerMs;

  Guest(link::PeerLink& link, relative_nav::Neighbourhood& neighbourhood, Navigator& navigator,
        GuestClock& clock)
      : link_(link), navigator_(navigator), clock_(clock), partners_(neighbourhood) {}

  // After each reading. Gives the time back if the oscillator has stepped.
  void check_time(LocalNs now);
  // Takes the time from the latest passes, and tells the link what to ask of the hosts.
  void open_epoch(LocalNs now);
  // Nearly all its ranging results come back within `result_delay_s`.
  EpochPlan plan(Situation situation, const Budget& budget, double result_delay_s) const;
  // The host to range with now, or 0.
  DeviceId next_host(LocalNs now);
  // Whether an answer that began `waited_ns` late was held up by a pause or by a step of the clock. No host
  // sends earlier for a guest, so a margin for those would cost it most grids for a long time.
  bool was_stopped(LocalNs waited_ns, LocalNs now) const;

 private:
  link::PeerLink& link_;
  Navigator& navigator_;
  GuestClock& clock_;
  GuestPartners partners_;
};

}  // namespace canopy::device
