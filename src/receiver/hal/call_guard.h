// Ends a call for a device that is too busy to end it. A network keeps one where datagrams arrive, outside
// the device's step. Times are the network's own, in seconds.
//
// It never acts for a device that reads its datagrams in time, which judges its calls better itself. And a
// call that brings no flood lasts a whole second: a device's stalls come at the same part of each second, as
// do a neighbour's beacons, so shorter calls could miss that neighbour for good.
#pragma once

#include <limits>
#include <vector>

#include "hal/network.h"

namespace canopy::hal {

// A call may also join the groups of pips, which are tiny beacons. No alias has their low bits.
inline constexpr std::size_t kPipGroups = 2;
constexpr GroupId pip_group(std::size_t which) {
  return (~GroupId{0} << kLeastGroupBits) + 1 + static_cast<GroupId>(which);
}
constexpr bool is_pip_group(GroupId group) { return group - pip_group(0) < kPipGroups; }
constexpr bool is_called(GroupId group) { return is_cell(group) || is_pip_group(group); }

class CallGuard {
 public:
  // A little more than a device's usual step.
  static constexpr double kPatienceS = 0.15;
  static constexpr double kLongestCallS = 1;
  static constexpr double kNever = std::numeric_limits<double>::infinity();

  void set_groups(std::span<const GroupId> groups);
  // Those to be in. They change with each of the calls that return true.
  std::span<const GroupId> groups() const { return lapsed_at_s_ ? uncalled_ : wanted_; }

  bool limit(const CallLimit& limit, double now_s);
  // The device has read all that had arrived by then.
  void note_all_read(double time_s);
  // Each datagram once, also if there is no room to keep it.
  void count(ByteView datagram);
  // From this time on, count all that arrives, and check about every 50 ms.
  double watch_from_s() const { return watch_from_s_; }
  bool check(double now_s);
  std::optional<CallLapse> lapse(double now_s);

 private:
  double beacons_left(double now_s) const;
  void plan_watch();

  std::vector<GroupId> wanted_;
  std::vector<GroupId> uncalled_;  // those of them that are no part of the call
  CallLimit limit_;
  double beacons_ = 0;  // since the limit
  double limited_at_s_ = 0;
  double read_at_s_ = 0;
  double watch_from_s_ = kNever;
  bool is_open_ = false;
  bool has_read_all_ = false;  // since the limit
  std::optional<double> lapsed_at_s_;
  bool is_flood_ = false;
  bool is_lapse_known_ = false;
};

}  // namespace canopy::hal
