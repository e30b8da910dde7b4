// Divides a device's byte budget, and keeps the account that every send must pass.
#pragma once

#include "link/meters.h"

namespace canopy::link {

// The budget holds for every five whole seconds.
inline constexpr int kWindowSeconds = 5;

class Budget {
 public:
  // `wanted_bytes_s` is what messages to and from every neighbour would take.
  void set(double kbit_s, int wanted_bytes_s);

  // Bytes a second for messages, both directions together.
  int capacity() const { return capacity_; }
  double kbit_s() const { return bytes_s_ / 125; }
  int rangings_per_second() const { return rangings_; }
  double probes_per_second() const { return probes_per_second_; }

  // The sum of the rates of the groups that the device has joined, in bytes a second.
  void set_subscribed(int bytes_s) { subscribed_ = bytes_s; }
  int subscribed() const { return subscribed_; }
  // What guests may use, likewise. Their desk keeps that account.
  void set_lent(int bytes_s) { lent_ = bytes_s; }
  // The sum of the grants that peers may still hold, likewise. Call at every step.
  void note_granted(LocalNs now, int bytes_s) { granted_.note(now, bytes_s + subscribed_ + lent_); }
  // Bytes sent, and bytes received that no grant covers.
  void charge(LocalNs now, int bytes) { charged_.add(now, bytes); }
  // What may still be sent now, if every peer uses its whole grant.
  int room(LocalNs now, LocalNs window_start);

 private:
  double bytes_s_ = 0;
  int capacity_ = 0;
  int subscribed_ = 0;
  int lent_ = 0;
  int rangings_ = 0;
  double probes_per_second_ = 0;
  int window_bytes_ = 0;
  bool has_shrunk_ = false;  // since room() was last called
  LocalNs shrunk_at_ = kLongAgo;
  RecentPeaks<kWindowSeconds> granted_;
  ByteMeter<96> charged_;
};

}  // namespace canopy::link
