// Pips make silence count as evidence. A beacon is signed, so a listener can afford under one a second from
// each neighbour that may be hidden, and a lossy link hides a few such neighbours for many seconds. A pip has
// three bytes and proves nothing: it only tells a listener that already lists its sender who has sent it. Any
// other pip shows a stranger, so a false pip can only take evidence away. docs/derivations.md has the odds.
#pragma once

#include <array>
#include <deque>
#include <functional>

#include "hal/call_guard.h"
#include "link/identity/keys.h"
#include "link/meters.h"

namespace canopy::link {

inline constexpr double kPipPeriodS = 0.4;
// Pips go to the groups in turn, so a listener that cannot afford them all can join fewer.
inline constexpr double kPipsPerSecondInGroup = 1 / (kPipPeriodS * hal::kPipGroups);

// A beacon's first byte, and a tag that changes each second and means nothing to an outsider.
using Pip = std::array<std::uint8_t, 3>;
Pip make_pip(const Secret& alias_key, DeviceId from, std::uint32_t second);
bool is_pip(ByteView datagram);

// The sender's timetable.
class Pipper {
 public:
  // Call at every step until it gives nothing. The group of a pip that is due.
  std::optional<hal::GroupId> take_due(LocalNs now);

 private:
  std::optional<LocalNs> due_at_;
  std::size_t sent_ = 0;
};

// What a listener has heard in the pips' groups.
class PipWatch {
 public:
  // Whether a device can have sent a certain pip.
  using IsFrom = std::function<bool(DeviceId)>;

  // Joins the first so many groups, and leaves the others.
  void listen(std::size_t groups, LocalNs now);
  std::size_t groups() const { return groups_; }
  // Pips may have gone unread until now.
  void note_gap(LocalNs now);
  // A pip that no listed neighbour can have sent.
  void hear_stranger(IsFrom is_from, LocalNs now);
  // A new neighbour, whose earlier pips were a stranger's.
  void explain(DeviceId id);
  // When each pip came that is still a stranger's, oldest first.
  std::vector<LocalNs> strangers() const;
  // Whether there are more of those than a few newcomers send before their beacons list them.
  bool is_swamped() const;
  // The senders that the strangers' pips of the last moment stand for, if none is lost.
  double arrivals(LocalNs now) const;
  // Forgets the strangers that were heard before this time.
  void forget(LocalNs before);

  // The log odds against any one unlisted neighbour that had a witness's link for the 4 s up to any instant
  // of the window that ends at `window_end`. All that had arrived by `read_at` has been read, and the last
  // new neighbour was listed at `news_at`.
  double silence(LocalNs window_end, LocalNs read_at, LocalNs news_at) const;

 private:
  struct Stranger {
    LocalNs at = 0;
    IsFrom is_from;
  };

  std::size_t groups_ = 0;
  std::array<LocalNs, hal::kPipGroups> joined_at_{};
  std::deque<Stranger> strangers_;
  LocalNs stranger_at_ = kLongAgo;
  ByteMeter<8> arrivals_;
};

}  // namespace canopy::link
