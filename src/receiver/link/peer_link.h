// Chooses peers within the byte budget, and exchanges sealed messages with them.
#pragma once

#include <functional>
#include <memory>

#include "gnss/time.h"
#include "hal/network.h"
#include "link/identity/notice.h"
#include "link/parcel_port.h"
#include "link/sample.h"
#include "link/shared_channel.h"

namespace canopy::link {

struct LinkCounters {
  std::uint64_t sent = 0;
  std::uint64_t accepted = 0;
  std::uint64_t unauthentic = 0;  // damaged, or sealed with keys that this device does not hold
  std::uint64_t uncertified = 0;  // under an id that is not in the member list
  std::uint64_t repeated = 0;
  std::uint64_t stale = 0;
  std::uint64_t over_limit = 0;
  std::uint64_t unlisted = 0;  // requests for a link from members that the list of neighbours has long lacked
  DeviceId last_unlisted = 0;
  std::uint64_t other_version = 0;  // datagrams in another version of the wire format
  DeviceId last_other_version_id = 0;
  unsigned last_other_version = 0;
  std::size_t guests = 0;                // that hold a pass of this receiver's
  std::uint64_t guests_turned_away = 0;  // their requests that it had no room for
  std::uint64_t passes = 0;              // that this guest has been given
  std::uint64_t parcel_bytes = 0;        // sent and received, with their headers
  bool certified = true;                 // this device is in its member list
  bool multicast = false;                // the link offers it, and it works
};

// The present, as well as the device knows it.
struct LinkTime {
  LocalNs local = 0;
  gnss::GpsTime gps;  // links hold however wrong it is, except around a roll of the keys
  double limit_s = 0;
  bool is_from_signal = false;  // otherwise it is the assistance's, which may be wrong by more than its limit
  bool may_lag = false;         // it is that of the newest sample, which a radio may deliver late
  // The least and the most by which GPS time is later than `gps`, if the signal has shown that.
  std::optional<std::pair<double, double>> sure_range_s{};
  LocalNs slept_ns = 0;         // for which `local` has stood still in all suspends
  bool may_lack_sleep = false;  // `gps` may not have counted the last of them yet

  LinkTime after(LocalNs wait_ns) const {
    LinkTime later = *this;
    later.local += wait_ns;
    later.gps = gps + static_cast<double>(wait_ns) * 1e-9;
    return later;
  }
  // A clock that counts suspends.
  LocalNs elapsed() const { return local + slept_ns; }
};

class GuestLink;

using DistanceOf = std::function<std::optional<double>(DeviceId)>;

class PeerLink {
 public:
  // `nonce_seed` is fresh randomness for each start of the process. Keys for another role than `role` are not
  // used.
  PeerLink(DeviceId self, const Keyring& keyring, std::uint64_t nonce_seed, hal::Network& network,
           Role role = Role::kReceiver);
  ~PeerLink();

  // The oscillator, by which the link sees how long its own work takes. Without it, that takes no time.
  void set_clock(std::function<LocalNs()> clock);
  // After a revocation or a roll. Links with those that remain members go on.
  void set_keyring(const Keyring& keyring);
  // The operator's notices that neighbours have passed on since the last call. The keyring should obey them.
  std::vector<Notice> take_notices();
  ParcelPort& parcels();
  void set_neighbours(std::span<const DeviceId> neighbours);
  // If either has changed since the last call: those of set_neighbours(), and those found by their beacons.
  std::optional<std::vector<DeviceId>> take_neighbours();
  // For bytes sent plus bytes received, with headers and ranging.
  void set_budget(double kbit_s);
  // Takes no more peers than this, as when the device is short of CPU. They remain a fair draw.
  void limit_places(std::size_t most);

  // Call at every step. Returns the authentic, fresh messages that have not been seen before, and sends any
  // upkeep of its own, such as a newcomer's first greeting.
  std::vector<Received> poll(const LinkTime& now);

  // In place of poll(), for up to a quarter of a second: sends the pips that are due, and reads nothing.
  void keep_alive(const LinkTime& now);

  // Sends to every chosen peer that has not had a grid of this epoch early. Called once a second.
  void publish(const Message& message, const LinkTime& now);
  // Sends a message with a grid early to those of `peers`, sorted by id, that are served by unicast.
  void publish_to(const Message& message, const LinkTime& now, std::span<const DeviceId> peers);

  // Whether beacons make the list of neighbours, and have not had a second to fill it.
  bool awaits_first_beacons(LocalNs now) const;
  // Whether most of the neighbours that have lately been heard say that their own grids show signal.
  bool hears_signal(LocalNs now) const;
  // On a shared channel, a multicast waits this long for those of the neighbours.
  double air_wait_s() const;
  // By how much the message is too long for that wait to end in time.
  std::size_t excess_bytes(const Message& message, const LinkTime& now) const;

  // On a shared channel, unicasts leave one after another. A round is the messages of one second.
  // The time that a round takes, or 0 if messages do not wait for each other.
  double round_s() const;
  // The link takes as many peers as a round can serve, or more in rotation if those are too few.
  void set_needs(const SharedChannel::Needs& needs);
  // Begins or continues a round, for a message with a grid. Sends to as many of the peers that still lack a
  // grid of its epoch as keep the channel busy until `until`.
  void publish_until(const Message& message, const LinkTime& now, LocalNs until);

  // The neighbours that this device exchanges with: at most kMaxPeers, sorted by id. Ranging goes to these.
  std::span<const DeviceId> peers() const;
  // The number of ranging exchanges a second that the budget has room for.
  int rangings_per_second() const;
  // The same, for its peers and anchors together. It does not depend on what peers offer to answer.
  int ranging_turns() const;
  // The peers, sorted by id, whose thin links can carry no further request yet. Note each request to a peer.
  std::vector<DeviceId> resting_peers(LocalNs now) const;
  void note_ranging(DeviceId peer, LocalNs now);
  // Once an epoch: whether this device's own grid shows signal.
  void note_signal(bool shows_signal);
  // Once an epoch: rough distances to the neighbours, by which a full link may choose its peers.
  void note_distances(const DistanceOf& distance_m, double ranging_reach_m);
  // Once an epoch.
  Sample sample(LocalNs now);
  const LinkCounters& counters() const;

  // The sessions that the ranging radio holds, or 0 if it needs none.
  void set_ranging_sessions(int sessions);
  // Of a receiver: whether its grids should carry predictions for its guests.
  bool guests_need_predictions() const;

  // Of a guest. It ranges by its passes, and not with peers().
  GuestLink& guest();

  static constexpr std::size_t kMaxPeers = 127;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy::link
