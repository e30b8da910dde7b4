// Whether the times that a device went by before it had the time from the signal have turned out right. If
// they have at both ends of a link, its early datagrams show that link's delay as the later ones do.
#pragma once

#include <algorithm>

#include "link/peer_link.h"

namespace canopy::link {

inline constexpr double kRightStampS = 0.05;

class StampRecord {
 public:
  // The device has gone by this time.
  void note(const LinkTime& now) {
    if (!origin_) origin_ = now;
    const double ahead_s =
        (now.gps - origin_->gps) - static_cast<double>(now.local - origin_->local) / kNsPerSecond;
    if (!now.is_from_signal) {
      const auto [least_s, most_s] = unconfirmed_s_.value_or(std::pair(ahead_s, ahead_s));
      unconfirmed_s_ = {std::min(least_s, ahead_s), std::max(most_s, ahead_s)};
    } else if (unconfirmed_s_) {
      was_wrong_ |=
          std::max(ahead_s - unconfirmed_s_->first, unconfirmed_s_->second - ahead_s) > kRightStampS;
      unconfirmed_s_.reset();
    }
  }
  // A datagram has left long after its stamp.
  void disown() { was_wrong_ = true; }
  bool were_right() const { return !unconfirmed_s_ && !was_wrong_; }

 private:
  std::optional<LinkTime> origin_;
  // The least and the most by which the time has run ahead of the oscillator, since it was last the signal's.
  std::optional<std::pair<double, double>> unconfirmed_s_;
  bool was_wrong_ = false;
};

}  // namespace canopy::link
