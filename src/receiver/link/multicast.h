// Each device sends to a group of its own and states its rate. A receiver joins as many groups as it can
// afford, so nothing reaches it unasked.
#pragma once

#include "link/citations.h"
#include "link/copies.h"
#include "link/demand.h"
#include "link/endpoint.h"
#include "link/tag_plan.h"

namespace canopy::link {

class Multicast {
 public:
  explicit Multicast(Endpoint& endpoint) : end_(endpoint) {}

  // From an authentic, fresh datagram of a group that it has joined.
  void take_terms(Contact& contact, const Header& header, LocalNs now);
  // Likewise, if it has a message.
  void note_message(Contact& contact, const Header& header, LocalNs now) {
    copies_.hear(contact.group, header, end_.discovers() ? 1 : 0, now);
  }
  // Whether an authentic multicast that the replay guard has taken is known to be new. A recent stamp shows
  // that only if both devices have the time from the signal, since any other clock may be wrong by any
  // amount.
  bool prove_new(Contact& contact, const Header& header, bool is_recent, const LinkTime& now);
  // Whether the link offers multicast and delivers it. An access point may filter it.
  bool works(LocalNs now) const;
  // A member's multicast did not open. It is forged, or under the message key of another list.
  void note_unreadable(DeviceId from, LocalNs now);
  // Whether this device must ask such members for unicasts. Of two receivers, the one whose list is behind
  // does.
  bool lacks_message_key(bool is_list_behind, LocalNs now) const;
  void replan() { plan_is_old_ = true; }
  // Chooses the groups to join, if that is due. True if it was. `bytes_s` includes what this device sends.
  bool plan(LocalNs now, int bytes_s, std::size_t most_groups);
  // The bytes a second, sent and received, that do not go to silent groups.
  int useful_load() const { return useful_load_; }
  // Whether the peers that are heard leave room to try others.
  bool has_trial_places() const { return has_trial_places_; }
  // The groups that fit if their messages are like this device's.
  std::size_t places() const { return places_; }

  // Sends the first of `bodies` that the stated rate covers. Guests have no room for tags.
  void publish(std::span<const Bytes> bodies, const LinkTime& now, bool has_guests);
  // Tells the group of a change at once.
  void send_terms(const LinkTime& now);
  // Call at every step. A new process that lacks the time gives its neighbours a multicast to cite.
  void introduce(const LinkTime& now);
  void send_beacon(const Beacon& beacon, const LinkTime& now);
  void send_pip(hal::GroupId group, const LinkTime& now);
  // Whether a device can have sent a pip that has just come.
  PipWatch::IsFrom sender_of(ByteView pip, const LinkTime& now) const;
  static std::optional<Beacon> beacon_in(const Header& header);
  // The devices that share the channel, this one included.
  void set_sharers(std::size_t devices) { sharers_ = devices; }
  // How long a message like the last ones waits for a shared channel, on which all may send before it.
  double air_wait_s() const { return turn_s(message_bytes_); }
  // By how much a message with this body is too long to cross such a channel in time.
  std::size_t excess_bytes(std::size_t body_bytes) const;
  // Whether a datagram that holds up this device's next for so long would now delay no message.
  bool is_air_free(LocalNs now, double turn_s) const;

 private:
  double heard_share(LocalNs now, int bytes_s, std::size_t most_groups) const;
  void choose(LocalNs now, int bytes_s, std::size_t most_groups);
  int cost(const Contact& contact, LocalNs now) const;
  int extra_ranging_load(LocalNs now) const;
  void update_typical_demand(LocalNs now);
  void join_groups();
  double turn_s(double bytes) const { return static_cast<double>(sharers_) * end_.offer.air_s(bytes); }
  // The longest datagram that this device's share of the channel carries in time.
  int air_ration() const;
  struct Statement {
    LocalNs at = 0;
    int demand = 0;
    int tags = 0;  // their bytes a second, which are stated on top
  };
  // The rates that receivers have had time to allow for.
  Statement notified(LocalNs now) const;
  bool is_starting(LocalNs now) const;
  bool needs_citation(const LinkTime& now) const;
  bool send_within_rate(ByteView body, const LinkTime& now);
  void send(hal::GroupId group, const Header& header, ByteView body, const LinkTime& now, int times = 1,
            std::span<const DeviceId> listeners = {});

  Endpoint& end_;
  Citations citations_;
  Copies copies_;
  TagPlan tags_;
  bool is_introduced_ = false;
  int introduction_bytes_ = 0;  // until the first message has paid for them
  Demand offered_;
  std::optional<LocalNs> started_at_;
  std::optional<LocalNs> published_at_;
  int demand_ = 0;
  std::vector<Statement> stated_;  // the last few
  ByteMeter<16> used_;
  int typical_demand_ = 0;  // of the neighbours
  std::size_t sharers_ = 1;
  double message_bytes_ = 0;  // a running mean

  bool plan_is_old_ = true;
  LocalNs planned_at_ = kLongAgo;
  int planned_bytes_s_ = 0;
  std::optional<LocalNs> listening_since_;
  LocalNs heard_at_ = kLongAgo;
  LocalNs unreadable_at_ = kLongAgo;
  LocalNs all_unreadable_at_ = kLongAgo;  // of a sender from which no message has come lately
  TokenBucket evictions_;
  // The groups that were left within the last second, and so may have been paid for in it already.
  struct Released {
    DeviceId id = 0;
    LocalNs at = 0;
    int bytes = 0;
  };
  std::vector<Released> released_;
  int useful_load_ = 0;
  std::size_t places_ = 0;
  bool has_trial_places_ = true;
  std::vector<hal::GroupId> groups_;
};

}  // namespace canopy::link
