// The time of a guest, which has no signal to read it from.
//
// A host reads the time between a request's sending and its pass's arrival, so each pass bounds the offset of
// GPS time from the oscillator on both sides, whatever the link's delays. If k hosts may be wrong, then one
// of any k + 1 is sound, so the (k + 1)th tightest of the hosts' best bounds holds on each side. That is
// Marzullo's intersection. The assistance's time has no part in it.
#pragma once

#include <deque>
#include <functional>

#include "hal/hardware.h"
#include "link/guest_link.h"
#include "steering/lent_time.h"

namespace canopy::device {

class GuestClock {
 public:
  // Follows the oscillator against the machine's second clock, and forgets all if it has stepped.
  void watch(const hal::Readings& readings, LocalNs now);
  void add(const link::HostTime& time);
  // The oscillator has stepped, so no pass that was asked for until now says anything.
  void forget(LocalNs now);
  // Whether the last step is so long ago that a receiver's time has had to allow for it.
  bool is_steady(LocalNs now) const;

  // How many of these hosts, which are sorted, can be wrong.
  using WrongAmong = std::function<std::size_t(std::span<const DeviceId>)>;
  // Once an epoch.
  void update(LocalNs now, const WrongAmong& wrong_among);
  // As of then, and for the two seconds after. Nothing until enough hosts have answered.
  const std::optional<LentTime>& sure() const { return sure_; }
  // That, or what most hosts say. It serves only to read their datagrams' stamps.
  std::optional<gnss::GpsTime> likely_at(LocalNs now) const;

 private:
  // In the order of their arrival, each with `behind_s_` from before its request.
  std::deque<std::pair<link::HostTime, double>> times_;
  double behind_s_ = 0;   // the oscillator behind the second clock, at the last update
  double slipped_s_ = 0;  // and since then
  LocalNs slip_began_at_ = 0;
  std::optional<LocalNs> forgot_at_;
  std::optional<LentTime> sure_;
  std::optional<LentTime> likely_;
};

}  // namespace canopy::device
