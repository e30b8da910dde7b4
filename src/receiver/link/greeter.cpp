#include "link/greeter.h"

#include <utility>

namespace canopy::link {
namespace {

constexpr LocalNs kLateMessageNs = 1250 * kNsPerMs;
constexpr LocalNs kGreetingPeriodNs = 950 * kNsPerMs;
constexpr LocalNs kFirstRenewalNs = 2100 * kNsPerMs;
constexpr LocalNs kTightRenewalNs = 2200 * kNsPerMs;
constexpr LocalNs kRefusedBackoffNs = 30 * kNsPerSecond;
constexpr LocalNs kHealPeriodNs = 5 * kNsPerSecond;
constexpr int kMostHurriedAgain = 3;
constexpr int kLeastFreedPlaces = 4;
// About this many neighbours miss a peer that has gone silent.
constexpr std::size_t kMostProbers = 63;

// A process knows nothing of the bytes that the ones before it used, so it earns its first greetings by
// running: one for each of its peers in this time. However often it restarts, they then cost less than its
// messages.
constexpr double kFirstRoundS = 0.28;
// After this part of a second, the process before may have sent that second's messages.
constexpr double kEarliestMessageS = 0.42;

}  // namespace

void Greeter::hear(Contact& contact, const Header& header, LocalNs now) {
  if (header.counter < contact.terms_counter) return;
  const Terms& terms = header.terms;
  const bool needless = unicast_.is_needless(contact, terms, now);
  const bool wanted = terms.wanted && !needless;
  const bool was_silent =
      contact.unanswered > 1 || (contact.terms.wanted && now > contact.terms_until + kNsPerSecond);
  // One that is heard and still does not hear is behind a one-way partition, and has not come back.
  const bool is_back = was_silent && (terms.hearing || contact.terms.hearing);
  const bool answer_is_on_its_way = contact.told.hearing && now - contact.sent_at < kRoundTripNs;
  if (!contact.is_served() || (!terms.hearing && !answer_is_on_its_way)) contact.owed_answer = true;
  if (!wanted) contact.owed_answer = false;
  // The sender does not repeat its challenge in every datagram, so it stands until it has been echoed.
  contact.owed_echo = contact.owed_echo || header.challenge;
  if (header.challenge || !contact.owed_echo) contact.echo = header.challenge;
  if (contact.owed_echo && !wanted) owe_reply(contact);
  contact.next_probe = wanted || needless ? now : now + kRefusedBackoffNs;
  if (terms.hearing) contact.unanswered = 0;
  if (is_back && now - healed_at_ >= kHealPeriodNs) probe_afresh(now);
}

void Greeter::hear_undated(Contact& contact, const Header& header, LocalNs now) {
  // While the sender's own datagrams arrive, this one is a replay.
  if (now - contact.heard_at < kLateMessageNs || !may_greet(contact)) return;
  if (end_.discovers()) end_.network.note_sender(contact.id);
  if (header.challenge) {
    contact.echo = header.challenge;
    contact.owed_echo = true;
  }
  // The answer's length must not show what the datagram held.
  if (end_.answers_anyone()) contact.echo = contact.echo.value_or(0);
  challenge(contact, header, now);
}

// All the members of its group may be about to challenge a multicast's sender, so they spread out.
LocalNs Greeter::challenge_delay(const Header& header) const {
  if (header.cast == Cast::kUnicast) return 0;
  const double turn = std::ldexp(ring_position(end_.self ^ header.counter), -32);
  return to_ns(turn * spread_s(PeerLink::kMaxPeers) / 2);
}

void Greeter::challenge(Contact& contact, const Header& header, LocalNs now) {
  if (header.cast == Cast::kUnicast || !contact.challenge_at)
    contact.challenge_at = now + challenge_delay(header);
  owe_reply(contact);
}

void Greeter::answer_alike(const Sealed& sealed, const LinkTime& now) {
  const Header& header = sealed.header;
  Contact* contact = end_.roster.find(header.from);
  if (contact != nullptr && contact->guard.is_recent_by_sender(header, now.local)) return;
  const bool is_present =
      header.from == end_.self || (contact != nullptr && now.local - contact->heard_at < kLeaseNs);
  if (contact != nullptr && contact->challenge_at) {
    contact->challenge_at = decoys_.yield(header.from, *contact->challenge_at);
  } else if (end_.sealer.role_of(header.from) == Role::kGuest) {
    decoys_.send_pass(now);
  } else if (header.cast == Cast::kUnicast || (sealed.is_beacon() && is_present)) {
    decoys_.owe(header.from, now.local + challenge_delay(header));
  }
}

void Greeter::owe_reply(const Contact& contact) {
  if (may_greet(contact) && std::ranges::find(owed_replies_, contact.id) == owed_replies_.end())
    owed_replies_.push_back(contact.id);
}

// One silent neighbour that answers suggests that a partition has ended, so the others get a try at once.
// Those that have just stayed silent through such a try may be thin links that had no room to answer a whole
// crowd. Another burst would break their budgets, so only a few of them are hurried again.
void Greeter::probe_afresh(LocalNs now) {
  const LocalNs healed_before = std::exchange(healed_at_, now);
  int hurried_again = 0;
  unicast_.replan();
  int missed = 0;
  for (Contact* contact : end_.roster.listed()) {
    if (contact->willing(now) || !contact->silent()) continue;
    const bool was_hurried = now - healed_before < kRefusedBackoffNs && contact->heard_at < healed_before;
    if (was_hurried && ++hurried_again > kMostHurriedAgain) continue;
    missed += std::cmp_less(contact->rank, unicast_.places()) ? 1 : 0;
    contact->unanswered = std::min(contact->unanswered, 1);
    contact->next_probe = kLongAgo;
  }
  probes_.set(std::max({probes_.available(), end_.roster.free_places(), missed}));
}

// Two devices that were short of places together have refused each other, and each would wait for the other
// to ask again. A device whose places have doubled therefore asks first, at the usual rate of its probes.
void Greeter::forget_refusals_if_roomier(LocalNs now) {
  const std::size_t places = unicast_.places();
  fewest_places_ = std::min(fewest_places_, places);
  if (places < 2 * fewest_places_ + kLeastFreedPlaces) return;
  fewest_places_ = places;
  for (Contact* contact : end_.roster.listed()) {
    if (contact->terms.wanted || contact->silent() || contact->next_probe <= now) continue;
    contact->next_probe = now;
    unicast_.replan();
  }
}

bool Greeter::is_budget_tight() const {
  return 3 * end_.roster.listed().size() > 2 * unicast_.budget_places();
}

bool Greeter::replaces_message(LocalNs now) const {
  return is_budget_tight() && probed_at_ && now - *probed_at_ < kNsPerSecond;
}

// Where the budget is tight, the first greetings take the place of one second's messages. They wait for a
// second whose messages cannot have been sent yet.
bool Greeter::start(const LinkTime& now) {
  if (!started_at_) {
    const bool may_have_sent =
        now.gps.fraction > kEarliestMessageS && end_.age_s(now) < kEarliestMessageS * 2;
    if (end_.roster.listed().empty() && owed_replies_.empty() && !decoys_.are_owed()) return false;
    if (may_have_sent && is_budget_tight() && !unicast_.is_multicasting()) return false;
    started_at_ = now.local;
    // Every neighbour with a free place is about to greet a newcomer, and on a starved link that is all of
    // them.
    const auto probers = static_cast<int>(std::min(end_.roster.listed().size(), kMostProbers));
    end_.budget.charge(now.local, probers * end_.wire_bytes(Cast::kUnicast, kChallengeBytes));
  }
  const auto round = static_cast<double>(std::min(unicast_.places(), end_.roster.listed().size()));
  first_greetings_.refill(now.local, std::max(round, 4.0) / kFirstRoundS, 2 * round);
  return true;
}

bool Greeter::take_turn(LocalNs now) {
  return now - started_at_.value_or(now) >= kNsPerSecond || first_greetings_.take();
}

bool Greeter::send(Contact& contact, bool wanted, const LinkTime& now) {
  const LocalNs since_start = now.local - started_at_.value_or(now.local);
  // Every peer gets its first greeting before any gets a second.
  if (since_start < kRoundTripNs / 2 && contact.sent_at != kLongAgo) return false;
  return take_turn(now.local) && unicast_.send_greeting(contact, wanted, now);
}

void Greeter::greet(const LinkTime& now, bool may_probe) {
  if (!start(now)) return;
  unicast_.begin_sends(now);
  answer(now);
  reply(now);
  decoys_.send_due(now, [&] { return take_turn(now.local); });
  if (may_probe) unicast_.is_multicasting() ? probe_missed(now) : probe(now);
}

void Greeter::greet_peers(const LinkTime& now) {
  unicast_.begin_sends(now);
  for (Contact* contact : end_.roster.chosen()) send(*contact, true, now);
}

// A tight link that has dropped a message for lack of room would only drop more to pay for an early renewal.
LocalNs Greeter::renewal_period(const Contact& contact) const {
  const bool is_settled = contact.told.hearing && contact.terms.hearing;
  const LocalNs usual = contact.sent_message ? kLateMessageNs : kGreetingPeriodNs;
  return (is_settled && is_budget_tight() ? kTightRenewalNs : usual) + lease_ns(contact.told) - kLeaseNs;
}

// Answers and refusals, and the renewal of terms while there is no message to carry them.
void Greeter::answer(const LinkTime& now) {
  // The first terms outlast the wait for the first message.
  const bool renewing = now.local - probed_at_.value_or(kLongAgo) > kFirstRenewalNs;
  for (Contact* contact : end_.roster.candidates()) {
    const bool is_served = contact->is_served();
    if (!is_served && !contact->owed_answer) continue;
    if (!contact->willing(now.local)) {
      contact->owed_answer = false;
    } else if (contact->owed_answer) {
      const bool wanted = is_served || (!contact->terms.hearing && end_.roster.is_welcome(*contact));
      const bool knows =
          contact->chosen && contact->terms.hearing && contact->told.hearing && contact->told.grant > 0;
      if (knows && now.local - contact->sent_at < kRoundTripNs) {
        contact->owed_answer = false;
      } else if (wanted || unicast_.channel().is_idle(now.local)) {
        send(*contact, wanted, now);
      }
    } else if (renewing && (contact->terms.hearing || contact->terms.grant > 0)) {
      if (now.local - contact->sent_at >= renewal_period(*contact)) send(*contact, true, now);
    }
  }
}

// Echoes and challenges that no other datagram has carried.
void Greeter::reply(const LinkTime& now) {
  std::erase_if(owed_replies_, [&](DeviceId id) {
    Contact* contact = end_.roster.find(id);
    if (contact == nullptr || !may_greet(*contact) || (!contact->owed_echo && !contact->challenge_at))
      return true;
    const bool is_due = contact->owed_echo || now.local >= contact->challenge_at;
    if (!is_due || now.local - contact->sent_at < kRoundTripNs) return false;
    const bool is_old = end_.answers_anyone() && contact->undated_at > contact->heard_at;
    if (is_old &&
        !may_answer_old(end_, 2 * kChallengeBytes + end_.sealer.card_bytes(Cast::kUnicast, {}, false),
                        now.local)) {
      contact->challenge_at.reset();
      contact->owed_echo = false;
      return true;
    }
    // The terms of an undated greeting are unknown, so the reply to it is a probe.
    const bool probes =
        contact->challenge_at && !unicast_.is_multicasting() && end_.roster.is_welcome(*contact);
    if (!send(*contact, contact->is_served() || probes, now)) return false;
    if (is_old) end_.old_answers.take();
    return true;
  });
}

// If each neighbour, up to `most` of them, greets one device once in this time, that device gets twice as
// many greetings as each of them may send.
double Greeter::spread_s(std::size_t most) const {
  const auto neighbours = static_cast<double>(std::min(end_.roster.listed().size(), most));
  return neighbours / std::max(2 * end_.budget.probes_per_second(), 0.1);
}

// While a long list leaves a device nearly alone, it greets as many untried neighbours in every window of the
// budget as it did at its start.
double Greeter::hurried_probes_per_second() const {
  const std::span<Contact* const> listed = end_.roster.listed();
  const auto is_untried = [](const Contact* contact) { return contact->sent_at == kLongAgo; };
  const std::size_t places = unicast_.places();
  const bool is_sparse = listed.size() > places && 4 * end_.roster.chosen().size() < places;
  return is_sparse && std::ranges::any_of(listed, is_untried) ? static_cast<double>(places) / kWindowSeconds
                                                              : 0;
}

// Greets neighbours that have not asked. They cannot allow for it, so it is rationed.
void Greeter::probe(const LinkTime& now) {
  Roster& roster = end_.roster;
  if (!probed_at_ && roster.free_places() > 0) {
    probed_at_ = now.local;
    probes_.set(roster.free_places());
  }
  forget_refusals_if_roomier(now.local);
  // Places that fall free together get their probes together. In a partition about half of the probes are
  // lost too, so a link with bytes to spare sends twice as many.
  const int freed = roster.free_places() - std::exchange(free_places_, roster.free_places());
  if (freed >= kLeastFreedPlaces)
    probes_.set(std::max(probes_.available(), (unicast_.is_short_of_bytes() ? 1 : 2) * freed));
  const double rate = std::max(end_.budget.probes_per_second(), hurried_probes_per_second());
  send_probes(rate, now);
}

// Most neighbours whose groups are silent are switched off, so there is no burst.
void Greeter::probe_missed(const LinkTime& now) { send_probes(end_.budget.probes_per_second(), now); }

void Greeter::send_probes(double per_second, const LinkTime& now) {
  probes_.refill(now.local, per_second, std::max(per_second, 1.0));
  if (probes_.available() == 0) return;
  const auto needs_link = [&](const Contact& contact) {
    return !unicast_.relies_on_multicast(contact, now.local);
  };
  for (Contact* contact : end_.roster.probe_targets(now.local, probes_.available(), needs_link)) {
    if (!unicast_.channel().is_idle(now.local) || !send(*contact, true, now)) break;
    probes_.take();
    contact->next_probe =
        now.local + to_ns(contact->unanswered == 0 ? 1 : std::max(spread_s(kMostProbers), 1.0));
    contact->unanswered = std::min(contact->unanswered + 1, 2);
  }
}

}  // namespace canopy::link
