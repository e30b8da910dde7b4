// Links with single peers. A device sends messages only under a grant from their receiver, and grants no more
// than it can afford.
#pragma once

#include "link/demand.h"
#include "link/endpoint.h"
#include "link/shared_channel.h"

namespace canopy::link {

class Unicast {
 public:
  // What multicast leaves to these links.
  struct Allowance {
    int bytes_s = 0;
    std::size_t peers = 0;
    bool multicasting = false;  // then it has links only where multicast does not get through

    friend bool operator==(const Allowance&, const Allowance&) = default;
  };

  explicit Unicast(Endpoint& endpoint) : end_(endpoint) {}

  // From an authentic, new datagram that has waited `overdue_s` longer than is usual.
  void take_terms(Contact& contact, const Header& header, double overdue_s, LocalNs now);
  void allow(const Allowance& allowance);
  void replan() { plan_is_old_ = true; }
  // Chooses peers if that is due. True if it was.
  bool plan(LocalNs now);

  // Looks up the room in the account, for the greetings of one step.
  void begin_sends(const LinkTime& now) { begin_sends(now, true); }
  // False if the account has no room for it.
  bool send_greeting(Contact& contact, bool wanted, const LinkTime& now) {
    return send(contact, wanted, {}, now);
  }
  // Followed by plan(), and then by publish().
  void offer(std::size_t body_bytes, LocalNs now);
  // Each peer gets the first of `bodies` that its grant covers. `epoch` is that of their grid, if they have
  // one.
  void publish(std::span<const Bytes> bodies, std::optional<Epoch> epoch, const LinkTime& now);
  // These two are those of PeerLink.
  void publish_to(std::span<const Bytes> bodies, Epoch epoch, const LinkTime& now,
                  std::span<const DeviceId> peers);
  void publish_until(std::span<const Bytes> bodies, Epoch epoch, const LinkTime& now, LocalNs until);
  // Whether the budget limits the places, or nearly so.
  bool is_short_of_bytes() const { return 4 * budget_places() < 5 * most_peers(); }
  SharedChannel& channel() { return channel_; }

  // The bytes a second that its links take, both ways.
  int load() const { return static_cast<int>(served()) * demand_ + granted_total_; }
  // The peers that fit in the budget if their messages are like this device's, and those that fit in a round
  // too.
  std::size_t budget_places() const { return std::max(allowance_.bytes_s, 0) / (2 * demand_); }
  std::size_t places() const { return std::min(budget_places(), most_peers()); }
  int demand() const { return demand_; }
  bool is_multicasting() const { return allowance_.multicasting; }
  // A listed neighbour may be beyond the reach of multicast, as on another access point.
  bool relies_on_multicast(const Contact& contact, LocalNs now) const {
    return allowance_.multicasting && !contact.is_early &&
           !(contact.is_given && is_beyond_multicast(contact, now));
  }
  // Two that get each other's multicasts need no link.
  bool is_needless(const Contact& contact, const Terms& terms, LocalNs now) const {
    return terms.multicasting && relies_on_multicast(contact, now);
  }

 private:
  // A group that was once heard may only have been cut off. On a tight link, the unicasts that follow would
  // leave no room to join it again.
  bool is_beyond_multicast(const Contact& contact, LocalNs now) const {
    return contact.group.is_missed(now) &&
           (contact.group.heard_at == kLongAgo || 2 * end_.roster.listed().size() <= budget_places());
  }
  std::size_t served() const { return end_.roster.chosen().size() + end_.roster.listeners().size(); }
  std::size_t most_peers() const { return std::min(allowance_.peers, channel_.most_peers()); }
  int grant_for(Contact& contact, LocalNs now) const;
  void begin_sends(const LinkTime& now, bool has_grid);
  bool send(Contact& contact, bool wanted, ByteView body, const LinkTime& now);
  std::vector<Contact*> unserved(std::optional<Epoch> epoch) const;
  void serve(Contact& contact, std::span<const Bytes> bodies, const LinkTime& now);

  Endpoint& end_;
  Allowance allowance_;
  Demand offered_;
  static constexpr int kFirstDemand = 244;  // a grid of three systems and a full report
  int demand_ = kFirstDemand;
  int granted_total_ = 0;
  int even_grant_ = 0;  // if the allowance were shared out among all possible links
  // For this step's sends.
  int room_ = 0;
  LocalNs window_start_ = 0;
  Epoch round_epoch_ = 0;

  SharedChannel channel_;

  bool plan_is_old_ = true;
  LocalNs planned_at_ = kLongAgo;
};

}  // namespace canopy::link
