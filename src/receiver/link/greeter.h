// Decides which unicasts without a message to send: answers, renewals, probes and challenges.
#pragma once

#include "link/decoys.h"
#include "link/unicast.h"

namespace canopy::link {

class Greeter {
 public:
  Greeter(Endpoint& endpoint, Unicast& unicast) : end_(endpoint), unicast_(unicast) {}

  // From an authentic, new unicast, before Unicast::take_terms().
  void hear(Contact& contact, const Header& header, LocalNs now);
  // From an authentic datagram that may be a replay, or come from a sender whose clock differs.
  void hear_undated(Contact& contact, const Header& header, LocalNs now);
  // Challenges the sender of a datagram that is not known to be new.
  void challenge(Contact& contact, const Header& header, LocalNs now);
  // Call last for any datagram whose stamp is not recent, whether or not it could be opened.
  void answer_alike(const Sealed& sealed, const LinkTime& now);
  // Sends what is due, but greets no one unasked unless it `may_probe`. Call at every step.
  void greet(const LinkTime& now, bool may_probe);
  // Tells every peer of a change at once.
  void greet_peers(const LinkTime& now);
  // Greets as many neighbours as a new process does, for a link that has lost its multicast.
  void start_again() { probed_at_.reset(); }

  // Whether the device's first greetings take the place of this second's message.
  bool replaces_message(LocalNs now) const;

 private:
  bool start(const LinkTime& now);
  // Where beacons make the list, a sender whose clock differs gets into it only by echoing a challenge.
  bool may_greet(const Contact& contact) const {
    return !end_.is_guest && (contact.listed || end_.discovers());
  }
  bool is_budget_tight() const;
  LocalNs challenge_delay(const Header& header) const;
  bool take_turn(LocalNs now);
  LocalNs renewal_period(const Contact& contact) const;
  bool send(Contact& contact, bool wanted, const LinkTime& now);
  void owe_reply(const Contact& contact);
  void reply(const LinkTime& now);
  void answer(const LinkTime& now);
  double hurried_probes_per_second() const;
  void probe(const LinkTime& now);
  void probe_missed(const LinkTime& now);
  void send_probes(double per_second, const LinkTime& now);
  void probe_afresh(LocalNs now);
  void forget_refusals_if_roomier(LocalNs now);
  double spread_s(std::size_t most) const;

  Endpoint& end_;
  Unicast& unicast_;
  Decoys decoys_{end_};
  std::optional<LocalNs> started_at_;  // when it began to greet
  std::optional<LocalNs> probed_at_;   // when it began its first round of probes
  TokenBucket first_greetings_;
  TokenBucket probes_;
  int free_places_ = 0;            // at the last step
  std::size_t fewest_places_ = 0;  // since refusals were last forgotten
  LocalNs healed_at_ = kLongAgo;
  std::vector<DeviceId> owed_replies_;  // an echo or a challenge, whether or not they become peers
};

}  // namespace canopy::link
