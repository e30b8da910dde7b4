// How the peers that a device hears stand among all its neighbours. The census of integrity rests on it.
#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace canopy::link {

// An authentic datagram, with or without a message.
struct Voice {
  DeviceId from = 0;
  std::uint32_t session = 0;
  std::uint32_t counter = 0;
  double read_s = 0;  // the age of this process when it was read
  // By its stamp: how old it was then, and how long it travelled at least.
  double age_s = 0;
  double least_transit_s = 0;
  bool is_dated = false;  // both devices had the time from the signal
  // Both devices have found that their times were right until then. That dates the earlier datagrams of its
  // session.
  bool dates_earlier = false;
  bool is_fresh = true;  // otherwise it is a replay, or its sender's clock is far off
};

// The chance that any of a sample's counts of hidden neighbours is too small. It is part of a fix's risk.
inline constexpr double kCountRisk = 1e-9;

// With this budget, a small group calls enough of the ring to hear one of ten witnesses that stay for 4 s.
inline constexpr double kWatchfulKbitS = 250;

// The neighbours within a distance on the ring.
struct Draw {
  std::uint32_t distance = 0;
  std::size_t most = 0;  // whether or not they are listed
};

struct Sample {
  // How many peers the link has room for.
  std::size_t places = 0;
  // The neighbours that come first on the ring, sorted by id. Their number follows from `places`, so nothing
  // that a neighbour does can change who is among them. Whether one of them is heard is not random.
  std::vector<DeviceId> drawn;
  // The neighbours that are no peers because one end lacks room. Their silence says nothing.
  std::size_t left_out = 0;
  // Several devices that are not in the list of neighbours have just been heard, here or by a peer, or
  // beacons are still bringing news to a small group. A crowd of any size may be in reach.
  bool list_is_late = false;
  // One such device has been heard, as when a newcomer enters.
  bool has_stranger = false;
  // The list is made from beacons, so it lacks the neighbours whose beacons have all been lost.
  bool is_discovered = false;
  // The most that such a list lacks.
  std::size_t yet_to_find = 0;
  // The log odds against any one such neighbour that was a witness at some instant of this window.
  double silence = 0;
  double age_s = 0;             // of this process
  std::vector<Voice> voices{};  // since the last sample

  // The most of `yet_to_find` that belong among `drawn`, if that is not all of them.
  std::optional<std::size_t> hidden_in_draw{};
  std::uint32_t drawn_distance = 0;  // on the ring, within which those lie
  // Both counts have their whole margin for the neighbours that have had a witness's link for this long, or
  // since this process started. None if nothing is claimed.
  std::optional<double> counted_for_s{};
  // The size of a crowd of which beacons list only an arc. It has no margin.
  std::size_t likely_crowd = 0;
  // Draws round `self` that are fixed multiples of `drawn`, for a pool that is cut short or lies further out.
  DeviceId self = 0;
  std::vector<Draw> other_draws{};
};

}  // namespace canopy::link
