// What the beacons of the last seconds have cost. The budget counts those that were lost too, and a crowd can
// send more than a call had set aside before the call notices.
#pragma once

#include <deque>

#include "link/meters.h"

namespace canopy::link {

class CallAccount {
 public:
  struct Call {
    LocalNs from = 0;
    double room_bytes = 0;   // that messages left while it lasted
    double heard_bytes = 0;  // of all beacons
    // Of the beacons of the listed neighbours in its cells.
    double due = 0;
    double delivered = 0;
  };
  void add(const Call& call, LocalNs now);

  // The share of beacons that arrive.
  double delivered() const;
  // The same, but that of a witness's lossiest link until it has been measured.
  double least_delivered() const;
  // The bytes a second that must go unused, so that every window of the budget that has begun will hold.
  int repayment() const { return repayment_; }

 private:
  std::deque<Call> calls_;
  // A few beacons are taken to have arrived, so that the first loss does not count as the rule.
  double due_ = 5;
  double delivered_ = 5;
  double travelling_ = 0;  // not yet due
  int repayment_ = 0;
};

}  // namespace canopy::link
