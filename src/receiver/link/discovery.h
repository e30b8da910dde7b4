// Finds neighbours on a link whose hardware lists none. Each device sends beacons to one group, the more
// seldom the more devices it hears, so that the group's load is the same in any crowd (as in RFC 3550,
// section 6.3).
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <random>
#include <utility>

#include "link/meters.h"

namespace canopy::link {

class Discovery {
 public:
  explicit Discovery(std::uint64_t seed) : random_(static_cast<std::uint32_t>(seed >> 16)) {}

  // The bytes a second to set aside for all beacons, out of a budget's capacity.
  static int load(int capacity);

  // Any authentic datagram shows that its sender is there.
  void hear(DeviceId id, LocalNs now);
  // A sender that is not known yet may be there.
  void hear_news(LocalNs now) { news_at_ = now; }
  // Whether the beacons of a crowd may still be coming in. They are rationed, so a crowd is found one by one.
  bool is_finding(LocalNs now) const { return !news_at_ || now - *news_at_ < finding_ns_; }
  // How many senders may still be unknown, by the share of the latest beacons that were news.
  std::size_t yet_to_find(LocalNs now) const;
  // Whether those may be most. All of a crowd may then know the same few, and its greetings would flood them.
  bool knows_few(LocalNs now) const { return yet_to_find(now) > heard_at_.size(); }
  // A device's first beacon.
  void hear_newcomer() { ++newcomers_; }
  bool has_spoken() const { return has_spoken_; }
  // Whether a beacon of that device would tell anything, and so is worth verifying.
  bool is_news(DeviceId id, LocalNs now) const;
  // Call at every step. Forgets those that have gone, and says whether a beacon is due.
  bool tick(LocalNs now, int beacon_bytes, int capacity);

  std::vector<DeviceId> found() const;
  bool take_changed() { return std::exchange(changed_, false); }

 private:
  std::minstd_rand random_;
  std::map<DeviceId, LocalNs> heard_at_;
  int newcomers_ = 0;
  bool has_spoken_ = false;
  bool changed_ = false;
  std::optional<LocalNs> waiting_since_;
  double wait_ = 0;  // in periods
  LocalNs period_ = kNsPerSecond;
  std::optional<LocalNs> news_at_;
  LocalNs finding_ns_ = 0;
  std::deque<LocalNs> found_at_;  // of each new sender within that time
  double beacons_per_s_ = 0;      // that a crowd sends
  std::optional<LocalNs> ticked_at_;
  LocalNs tidied_at_ = kLongAgo;
};

}  // namespace canopy::link
