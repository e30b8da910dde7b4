// What a device knows of each neighbour, and which of them it takes as peers.
#pragma once

#include <functional>
#include <unordered_map>

#include "hal/ring.h"
#include "link/meters.h"
#include "link/ranging_limit.h"
#include "link/replay_guard.h"

namespace canopy::link {

using hal::ring_distance;
using hal::ring_position;

// A grid of ten GPS satellites and a short report, sealed. No device asks for less, so its first grant is
// enough.
inline constexpr int kLeastUnicastDemand = 148;
// Terms hold this long after they arrive: two lost messages in a row break nothing.
inline constexpr LocalNs kLeaseNs = 3300 * kNsPerMs;
// The terms of a sender that serves its peers in rotation hold this many seconds longer.
inline constexpr int kRotationLeaseS = 3;
inline LocalNs lease_ns(const Terms& terms) {
  return kLeaseNs + (terms.rotates ? kRotationLeaseS * kNsPerSecond : 0);
}
// A grant is reserved for its lease and the time that it takes to arrive.
inline constexpr int kReservedS = 5;
inline constexpr std::size_t kNeighboursPerWrong = 5;
// The envelope covers a device under a repeater once it has this many neighbours, or witnesses.
inline constexpr std::size_t kCrowd = 10;
inline constexpr double kSenderBurst = 12;
// In ranks. It keeps a link from flapping as neighbours come and go.
inline constexpr int kIncumbentBonus = 6;
// A new peer is of no use until its clock and place are known, and an old one that a crowd has pushed beyond
// the draw counts as wrong. So a crowd replaces the old peers within seconds, but not all at once.
inline double evictions_per_second(std::size_t places) {
  return std::max(static_cast<double>(places) / 5, 2.0);
}

// Neither a lossy link nor a restart keeps a group unheard for this long.
inline constexpr LocalNs kUnheardNs = 4 * kLeaseNs;

// Of a neighbour's multicast group.
struct Subscription {
  bool joined = false;
  LocalNs joined_at = kLongAgo;
  std::optional<LocalNs> first_joined_at;
  LocalNs heard_at = kLongAgo;
  LocalNs silent_at = kLongAgo;  // when it was left for its silence
  int demand = 0;                // as last stated
  int rangings = 0;              // a second, that the neighbour can answer
  int partners = 0;              // among whom it spreads as many of its own
  struct Taken {
    std::uint32_t session = 0;
    std::uint32_t counter = 0;
    double sent_s = 0;  // by its stamp
    bool came_twice = false;
  };
  std::optional<Taken> taken;  // its last message
  // Of its latest multicast, which this device may cite.
  std::uint32_t digest = 0;
  LocalNs digest_at = kLongAgo;
  bool asks_citation = false;
  LocalNs cited_at = kLongAgo;            // when this device last cited it
  std::optional<LocalNs> unproven_since;  // since when its multicasts have not been known to be new

  bool is_heard(LocalNs now) const { return now - heard_at < kLeaseNs; }
  bool is_missed(LocalNs now) const {
    const bool was_tried = silent_at != kLongAgo || (joined && now - joined_at > kLeaseNs);
    return was_tried && now - std::max(first_joined_at.value_or(now), heard_at) > kUnheardNs;
  }
};

struct Contact {
  DeviceId id = 0;
  bool listed = false;    // it is in the neighbour list
  bool is_given = false;  // by the hardware's list, and not by beacons alone
  bool is_early = false;  // it lacks the keys of this device's multicasts, and uses those of a coming roll
  int listed_epochs = 0;
  int ring_rank = 0;    // by ring distance, among the listed
  int rank = kMaxRank;  // the same, but that the preferred come first
  bool is_preferred = false;

  ReplayGuard guard;
  TokenBucket allowance{kSenderBurst};  // of datagrams from it
  LocalNs heard_at = kLongAgo;
  LocalNs unreadable_at = kLongAgo;       // when a multicast under its id last failed to open
  LocalNs undated_at = kLongAgo;          // when a datagram of its was last refused for its stamp
  LocalNs undated_since = kLongAgo;       // and the first of that run
  std::optional<LocalNs> unlisted_since;  // when it was first heard without being listed
  LocalNs message_at = kLongAgo;          // when its last message was handed on
  std::size_t message_hash = 0;           // of the last that was handed on
  Subscription group;
  RangingLimit ranging_limit;
  bool has_signal = false;  // as it last said
  bool has_had_signal = false;
  LocalNs warned_at = kLongAgo;  // when its warning last counted

  std::optional<std::uint32_t> echo;    // the challenge in its last datagram
  bool owed_echo = false;               // that has not been sent back yet
  std::optional<LocalNs> challenge_at;  // when it is due a challenge, even if it has echoed one

  Terms terms;  // its latest, by unicast
  std::uint32_t terms_counter = 0;
  LocalNs terms_until = kLongAgo;
  std::optional<LocalNs> deaf_since;  // since when its terms have said that it does not hear this device

  bool chosen = false;
  std::optional<LocalNs> held_until;  // of a peer that has gone silent: its place is kept until then
  bool is_listener = false;           // it gets this device's messages, and no grant for its own
  bool owed_answer = false;           // it should be told of a change now, not with the next message
  LocalNs sent_at = kLongAgo;
  Terms told;                 // the terms last sent to it
  bool sent_message = false;  // the last datagram to it was more than a greeting
  RecentPeaks<kReservedS + kRotationLeaseS> granted;
  LocalNs rotated_at = kLongAgo;      // when it was last given the longer lease
  ByteMeter<12> used;                 // of its grant
  std::optional<Epoch> served_early;  // the last epoch in which it had its turn before the end of the round
  int unanswered = 0;                 // probes
  LocalNs next_probe = kLongAgo;

  bool willing(LocalNs now) const { return listed && terms.wanted && now < terms_until; }
  // Lower is better. A present peer is favoured, except among the preferred, whose order already favours it.
  int standing(bool is_present) const { return rank + (is_present || is_preferred ? 0 : kIncumbentBonus); }
  // The highest grant that it may still hold.
  int held_grant(LocalNs now) {
    constexpr int kLongestS = kReservedS + kRotationLeaseS;
    return granted.highest(now, now - rotated_at < kLongestS * kNsPerSecond ? kLongestS : kReservedS);
  }
  bool is_served() const { return chosen || is_listener; }
  // Of one that is not willing: it has not refused, but neither does it answer.
  bool silent() const { return unanswered > 0 || terms.wanted; }
  // One that has not said yet is taken to be like this device.
  int demand(int own_demand) const {
    return terms.demand > 0 ? std::max(terms.demand, kLeastUnicastDemand) : own_demand;
  }
};

class Roster {
 public:
  static constexpr std::size_t kMaxListed = 2048;  // the nearest on the ring are kept
  static constexpr std::size_t kMaxContacts = 2 * kMaxListed;

  explicit Roster(DeviceId self) : self_(self) {}

  void set_neighbours(std::span<const DeviceId> neighbours);
  // Ranks these before all others, in this order. Returns whether any rank has changed.
  bool prefer(std::span<Contact* const> first);
  Contact* find(DeviceId id);
  // Null if the table is full of others that cannot be forgotten yet.
  Contact* find_or_add(DeviceId id);
  // Drops those that are not listed or joined, hold no grant and were last heard before `heard_before`.
  void forget(LocalNs now, LocalNs heard_before);

  // What the links by unicast may take.
  struct Room {
    int bytes_s = 0;
    std::size_t peers = 0;
    int own_demand = 0;
    int greeting_bytes = 0;
    bool is_short_of_bytes = true;  // rather than of time on a shared channel
  };
  // Moves towards the best of the willing that fit. Only this device's own ranks decide whom it hears.
  void choose(LocalNs now, const Room& room);
  // Best first.
  std::span<Contact* const> chosen() const { return chosen_; }
  // Neighbours that are not chosen, and say that they have few better peers than this device. A device at the
  // edge of a crowd would otherwise hear no one. A member that says so falsely is not heard for it.
  std::span<Contact* const> listeners() const { return listeners_; }
  // Those that wanted a link when the peers were chosen, by rank.
  std::span<Contact* const> candidates() const { return candidates_; }
  // By rank.
  std::span<Contact* const> listed() const { return listed_; }
  // Those whose groups are joined. Multicast keeps it.
  std::vector<Contact*>& subscriptions() { return subscriptions_; }
  int free_places() const { return free_places_; }
  int spare_bytes_s() const { return spare_bytes_s_; }
  // Whether it would be chosen if it heard this device and were willing.
  bool is_welcome(const Contact& contact) const;
  // The best `count` of the neighbours that are due a probe.
  std::vector<Contact*> probe_targets(LocalNs now, std::size_t count,
                                      const std::function<bool(const Contact&)>& needs_link);
  int granted_total(LocalNs now);

 private:
  Contact& add(DeviceId id);
  void take(Contact& contact, int own_demand);
  void drop_worst(int own_demand);
  void rank_listed();
  void hold_places(LocalNs now, std::size_t places, bool is_short_of_bytes);
  void choose_listeners(std::size_t places);

  DeviceId self_;
  std::unordered_map<DeviceId, Contact> contacts_;
  std::vector<DeviceId> neighbours_;  // as last given
  std::vector<DeviceId> preferred_;
  std::vector<Contact*> listed_;
  std::vector<Contact*> chosen_;
  std::vector<Contact*> listeners_;
  std::vector<Contact*> candidates_;
  std::vector<Contact*> subscriptions_;
  LocalNs next_probe_ = kLongAgo;  // none is due before then, unless the choice changes
  TokenBucket evictions_;
  int spare_bytes_s_ = 0;
  int free_places_ = 0;
  int held_places_ = 0;
  int cut_ = 0;  // the standing to beat when no place is free
};

}  // namespace canopy::link
