// Links with single peers. A device sends messages only under a grant from their receiver, and grants no more
// than it can afford.
#pragma once

#include "link/demand.h"
#include "link/endpoint.h"

namespace canopy::link {

class Unicast {
 public:
  // What multicast leaves to these links.
  struct Allowance {
    int bytes_s = 0;
    std::size_t peers = 0;
    bool multicasting = false;  // then it seeks no link, and serves only neighbours that have no multicast

    friend bool operator==(const Allowance&, const Allowance&) = default;
  };

  explicit Unicast(Endpoint& endpoint) : end_(endpoint) {}

  // From an authentic, new datagram that has waited `overdue_s` longer than is usual.
  void take_terms(Contact& contact, const Header& header, double overdue_s, const LinkTime& now);
  void allow(const Allowance& allowance);
  void replan() { plan_is_old_ = true; }
  // Chooses peers if that is due. True if it was.
  bool plan(LocalNs now);
  // Answers, renewals and probes.
  void greet(const LinkTime& now);

  // Followed by plan(), and then by publish().
  void offer(std::size_t body_bytes, LocalNs now);
  // Each peer gets the first of `bodies` that its grant covers.
  // `epoch` is that of their grid, if they have one.
  void publish(std::span<const Bytes> bodies, std::optional<Epoch> epoch, const LinkTime& now);
  // These three are those of PeerLink.
  void publish_until(std::span<const Bytes> bodies, Epoch epoch, const LinkTime& now, LocalNs until);
  double round_s() const { return static_cast<double>(end_.roster.chosen().size()) * turn_s(demand_); }
  void set_longest_round(double seconds) { longest_round_s_ = seconds; }

  // The bytes a second that its links take, both ways.
  int load() const { return sending() + granted_total_; }

 private:
  int sending() const { return static_cast<int>(end_.roster.chosen().size()) * demand_; }
  std::size_t most_peers() const;
  double turn_s(int bytes) const;
  std::vector<Contact*> unserved(std::optional<Epoch> epoch) const;
  void serve(Contact& contact, std::span<const Bytes> bodies, const LinkTime& now, LocalNs window_ns);
  void probe_afresh(LocalNs now);
  bool is_paying_for_greetings(LocalNs now) const;
  int grant_for(Contact& contact, LocalNs now) const;
  bool send(Contact& contact, bool wanted, ByteView body, const LinkTime& now);
  bool send_granted(Contact& contact, ByteView body, const LinkTime& now, LocalNs window_ns);
  void answer(const LinkTime& now);
  void probe(const LinkTime& now);

  Endpoint& end_;
  Allowance allowance_;
  Demand offered_;
  static constexpr int kFirstDemand = 264;  // a grid of GPS and a full report
  int demand_ = kFirstDemand;
  int granted_total_ = 0;
  int extra_grant_ = 0;
  int room_ = 0;  // for this call's sends
  // A device that sends one grid an epoch can end its window about this much earlier for the round.
  double longest_round_s_ = 0.35;
  LocalNs air_free_at_ = kLongAgo;  // when all that was sent will have left a shared channel

  bool plan_is_old_ = true;
  LocalNs planned_at_ = kLongAgo;
  TokenBucket probes_;
  std::optional<LocalNs> started_at_;
  LocalNs healed_at_ = kLongAgo;
};

}  // namespace canopy::link
