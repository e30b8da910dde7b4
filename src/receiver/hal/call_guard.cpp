#include "hal/call_guard.h"

#include <algorithm>
#include <utility>

namespace canopy::hal {

void CallGuard::set_groups(std::span<const GroupId> groups) {
  wanted_.assign(groups.begin(), groups.end());
  uncalled_ = wanted_;
  std::erase_if(uncalled_, is_called);
}

double CallGuard::beacons_left(double now_s) const {
  return limit_.beacons + limit_.per_second * std::max(now_s - limited_at_s_, 0.0) - beacons_;
}

bool CallGuard::limit(const CallLimit& limit, double now_s) {
  // A call that lapsed in the middle of a step stays ended, or the device would never learn of its gap.
  if (lapsed_at_s_ && !is_lapse_known_) return false;
  const double left = beacons_left(now_s);
  limit_ = limit;
  // A device that reads more slowly than a flood comes does not see it.
  if (is_open_ && !has_read_all_) limit_.beacons = std::min(limit.beacons, left);
  limited_at_s_ = now_s;
  beacons_ = 0;
  has_read_all_ = false;
  is_open_ = uncalled_.size() < wanted_.size();
  plan_watch();
  return std::exchange(lapsed_at_s_, std::nullopt).has_value();
}

void CallGuard::note_all_read(double time_s) {
  read_at_s_ = time_s;
  has_read_all_ = true;
  plan_watch();
}

void CallGuard::plan_watch() {
  watch_from_s_ = is_open_ ? std::min(read_at_s_ + kPatienceS, limited_at_s_ + kLongestCallS) : kNever;
}

void CallGuard::count(ByteView datagram) {
  if (!datagram.empty() && datagram.front() == limit_.first_byte) ++beacons_;
}

bool CallGuard::check(double now_s) {
  if (now_s < watch_from_s_) return false;
  is_flood_ = beacons_left(now_s) < 0;
  if (!is_flood_ && now_s - limited_at_s_ <= kLongestCallS) return false;
  lapsed_at_s_ = now_s;
  is_lapse_known_ = false;
  is_open_ = false;
  plan_watch();
  return true;
}

std::optional<CallLapse> CallGuard::lapse(double now_s) {
  if (!lapsed_at_s_) return std::nullopt;
  is_lapse_known_ = true;
  return CallLapse{now_s - *lapsed_at_s_, beacons_, is_flood_};
}

}  // namespace canopy::hal
