#include "link/unicast.h"

namespace canopy::link {
namespace {

// Just under five seconds, so that a steady message a second counts five times despite jitter. A locked
// device sends well before the end of a second, so six of its messages in five whole seconds do count six.
constexpr LocalNs kWindowNs = 4930 * kNsPerMs;
// For a device that may be sending right at the edge of a second.
constexpr LocalNs kUnsureWindowNs = 5010 * kNsPerMs;
constexpr double kUnsureLimitS = 0.1;

constexpr LocalNs kRoundTripNs = 700 * kNsPerMs;
constexpr LocalNs kLateMessageNs = 1250 * kNsPerMs;
constexpr LocalNs kGreetingPeriodNs = 950 * kNsPerMs;
constexpr LocalNs kFirstRenewalNs = 2100 * kNsPerMs;
constexpr LocalNs kRefusedBackoffNs = 30 * kNsPerSecond;
constexpr LocalNs kHealPeriodNs = 5 * kNsPerSecond;
constexpr int kMaxExtraGrant = 160;

}  // namespace

void Unicast::take_terms(Contact& contact, const Header& header, double overdue_s, const LinkTime& now) {
  if (header.counter < contact.terms_counter) return;
  Terms terms = header.terms;
  // Two that both have multicast need no link.
  const bool needless = terms.multicasting && allowance_.multicasting;
  if (needless) terms.wanted = false;
  const bool was_silent =
      terms.hearing &&
      (contact.unanswered > 1 || (contact.terms.wanted && now.local > contact.terms_until + kNsPerSecond));
  const bool answer_is_on_its_way = contact.told.hearing && now.local - contact.sent_at < kRoundTripNs;
  if (contact.chosen != terms.wanted || contact.terms.hearing != terms.hearing) plan_is_old_ = true;
  if (!contact.chosen || (!terms.hearing && !answer_is_on_its_way)) contact.owed_answer = true;
  if (!terms.wanted) contact.owed_answer = false;
  contact.deaf_since = terms.hearing ? std::nullopt : std::optional(contact.deaf_since.value_or(now.local));
  contact.terms = terms;
  contact.terms_counter = header.counter;
  contact.terms_until = now.local + kLeaseNs - to_ns(overdue_s);
  contact.next_probe = terms.wanted || needless ? now.local : now.local + kRefusedBackoffNs;
  if (terms.hearing) contact.unanswered = 0;
  if (was_silent && now.local - healed_at_ >= kHealPeriodNs) probe_afresh(now.local);
}

// One silent neighbour that answers suggests that a partition has ended, so the others get a try at once.
void Unicast::probe_afresh(LocalNs now) {
  healed_at_ = now;
  plan_is_old_ = true;
  probes_.set(std::max(probes_.available(), end_.roster.free_places()));
  for (Contact* contact : end_.roster.listed()) {
    if (contact->willing(now) || !contact->silent()) continue;
    contact->unanswered = std::min(contact->unanswered, 1);
    contact->next_probe = kLongAgo;
  }
}

void Unicast::allow(const Allowance& allowance) {
  if (allowance == allowance_) return;
  // A link that loses its multicast starts again as a new process does.
  if (allowance_.multicasting && !end_.offer.multicast) started_at_.reset();
  allowance_ = allowance;
  plan_is_old_ = true;
}

// On a shared channel, every neighbour may send once before each of this device's datagrams.
double Unicast::turn_s(int bytes) const {
  return static_cast<double>(end_.roster.listed().size() + 1) * end_.offer.air_s(bytes);
}

std::size_t Unicast::most_peers() const {
  const std::size_t most = std::min<std::size_t>(allowance_.peers, kMaxRank);
  const double turn = turn_s(demand_);
  return turn > 0 ? std::min(most, static_cast<std::size_t>(std::max(longest_round_s_ / turn, 1.0))) : most;
}

bool Unicast::plan(LocalNs now) {
  if (!plan_is_old_ && now - planned_at_ < kNsPerSecond) return false;
  plan_is_old_ = false;
  planned_at_ = now;
  end_.roster.choose(now, allowance_.bytes_s, demand_, most_peers());
  granted_total_ = end_.roster.granted_total(now);

  // Room that no neighbour needs lets peers' messages grow without asking first.
  const int links =
      static_cast<int>(std::max<std::size_t>(std::min(end_.roster.listed().size(), most_peers()), 1));
  extra_grant_ = std::clamp((allowance_.bytes_s / links - 2 * demand_) / 2, 0, kMaxExtraGrant);
  end_.budget.note_granted(now, granted_total_);
  return true;
}

void Unicast::offer(std::size_t body_bytes, LocalNs now) {
  offered_.offer(now, end_.wire_bytes(Cast::kUnicast, body_bytes));
  const int demand = std::max(offered_.bytes_s(now), kLeastUnicastDemand);
  if (demand != demand_) plan_is_old_ = true;
  demand_ = demand;
}

// A process knows nothing of the bytes that the one before it used. Where the budget is tight, a second
// without a message pays for the greetings.
bool Unicast::is_paying_for_greetings(LocalNs now) const {
  const bool tight = 3 * demand_ * static_cast<int>(end_.roster.listed().size()) > allowance_.bytes_s;
  return tight && started_at_ && now - *started_at_ < kNsPerSecond;
}

int Unicast::grant_for(Contact& contact, LocalNs now) const {
  // A grant that is not heard cannot be used, and would keep room from peers that do hear.
  if (contact.willing(now) && now - contact.deaf_since.value_or(now) > kLeaseNs) return 0;
  const int held = contact.granted.highest(now);
  int free = std::min(allowance_.bytes_s, end_.budget.capacity() - end_.budget.subscribed()) - load();
  // A probe's grant comes from places that are still empty, and leaves room to send to them too.
  if (!contact.chosen) free = std::min(free - demand_, allowance_.bytes_s / 2 - granted_total_);
  const int grant =
      std::min({contact.demand(demand_) + extra_grant_, held + std::max(free, 0), kMaxRateBytes});
  return grant < kLeastUnicastDemand ? 0 : grant - grant % kRateStepBytes;
}

bool Unicast::send(Contact& contact, bool wanted, ByteView body, const LinkTime& now) {
  const int bytes = end_.wire_bytes(Cast::kUnicast, body.size());
  if (bytes > room_) return false;
  contact.owed_answer = false;
  if (!end_.sealer.is_member(contact.id, stamp(now))) return true;
  room_ -= bytes;
  end_.budget.charge(now.local, bytes);
  air_free_at_ = std::max(air_free_at_, now.local) + to_ns(turn_s(bytes));

  const int links =
      std::max(static_cast<int>(end_.roster.chosen().size() + end_.roster.subscriptions().size()), 1);
  const Terms terms{.wanted = wanted,
                    .hearing = now.local - contact.heard_at < kLeaseNs,
                    .rank = contact.rank,
                    .demand = demand_,
                    .grant = wanted ? grant_for(contact, now.local) : 0,
                    .ranging = (end_.budget.rangings_per_second() * kRangingSteps + links - 1) / links,
                    .multicasting = allowance_.multicasting};
  granted_total_ += std::max(terms.grant - contact.granted.highest(now.local), 0);
  end_.budget.note_granted(now.local, granted_total_);
  contact.granted.note(now.local, terms.grant);
  contact.told = terms;
  contact.sent_at = now.local;
  contact.sent_message = !body.empty();

  Header header = end_.next_header(Cast::kUnicast, terms, now);
  header.echo = contact.guard.session() & kEchoMask;
  end_.network.send(contact.id, end_.sealer.seal(contact.id, header, body));
  ++end_.counters.sent;
  return true;
}

bool Unicast::send_granted(Contact& contact, ByteView body, const LinkTime& now, LocalNs window_ns) {
  const int bytes = end_.wire_bytes(Cast::kUnicast, body.size());
  const int allowed = kWindowSeconds * contact.terms.grant - contact.used.since(now.local - window_ns);
  if (!contact.willing(now.local) || bytes > allowed || !send(contact, true, body, now)) return false;
  contact.used.add(now.local, bytes);
  return true;
}

void Unicast::greet(const LinkTime& now) {
  end_.budget.note_granted(now.local, granted_total_);
  room_ = end_.budget.room(now.local, kWindowNs);
  answer(now);
  if (!allowance_.multicasting) probe(now);
}

// Answers and refusals, and the renewal of terms while there is no message to carry them.
void Unicast::answer(const LinkTime& now) {
  // The first terms outlast the wait for the first message.
  const bool renewing = now.local - started_at_.value_or(kLongAgo) > kFirstRenewalNs;
  for (Contact* contact : end_.roster.candidates()) {
    if (!contact->chosen && !contact->owed_answer) continue;
    if (!contact->willing(now.local)) {
      contact->owed_answer = false;
    } else if (contact->owed_answer) {
      const bool wanted = contact->chosen || (!contact->terms.hearing && end_.roster.is_welcome(*contact));
      const bool knows =
          contact->chosen && contact->terms.hearing && contact->told.hearing && contact->told.grant > 0;
      if (knows && now.local - contact->sent_at < kRoundTripNs) {
        contact->owed_answer = false;
      } else {
        send(*contact, wanted, {}, now);
      }
    } else if (renewing && (contact->terms.hearing || contact->terms.grant > 0)) {
      const LocalNs period = contact->sent_message ? kLateMessageNs : kGreetingPeriodNs;
      if (now.local - contact->sent_at >= period) send(*contact, true, {}, now);
    }
  }
}

// Greets neighbours that have not asked. They cannot allow for it, so it is rationed.
void Unicast::probe(const LinkTime& now) {
  Roster& roster = end_.roster;
  if (!started_at_ && !roster.listed().empty() && roster.free_places() > 0) {
    started_at_ = now.local;
    probes_.set(roster.free_places());
  }
  const double rate = end_.budget.probes_per_second();
  probes_.refill(now.local, rate, std::max(rate, 1.0));
  if (probes_.available() == 0) return;
  // However many neighbours miss one device, it gets about twice as many probes as each of them sends.
  const double interval_s =
      static_cast<double>(std::min<std::size_t>(roster.listed().size(), kMaxRank)) / std::max(2 * rate, 0.1);
  for (Contact* contact : roster.probe_targets(now.local, probes_.available())) {
    if (!send(*contact, true, {}, now)) break;
    probes_.take();
    contact->next_probe = now.local + to_ns(contact->unanswered == 0 ? 1 : std::max(interval_s, 1.0));
    contact->unanswered = std::min(contact->unanswered + 1, kMaxRank);
  }
}

// In the order of their turns. It is a hash of the pair, so that a peer keeps its turn from round to round,
// and has an early turn with some senders and a late one with others.
std::vector<Contact*> Unicast::unserved(std::optional<Epoch> epoch) const {
  std::vector<Contact*> peers;
  std::ranges::copy_if(end_.roster.chosen(), std::back_inserter(peers),
                       [&](const Contact* contact) { return !epoch || contact->served_early != epoch; });
  if (round_s() > 0) {
    std::ranges::sort(peers, {}, [&](const Contact* contact) {
      return ring_position(contact->id ^ ring_position(end_.self));
    });
  }
  return peers;
}

void Unicast::serve(Contact& contact, std::span<const Bytes> bodies, const LinkTime& now, LocalNs window_ns) {
  for (const Bytes& body : bodies) {
    if (send_granted(contact, body, now, window_ns)) return;
  }
}

void Unicast::publish_until(std::span<const Bytes> bodies, Epoch epoch, const LinkTime& now, LocalNs until) {
  if (round_s() == 0 || is_paying_for_greetings(now.local)) return;
  room_ = end_.budget.room(now.local, kWindowNs);
  for (Contact* contact : unserved(epoch)) {
    if (std::max(air_free_at_, now.local) >= until) return;
    contact->served_early = epoch;
    serve(*contact, bodies, now, kWindowNs);
  }
}

void Unicast::publish(std::span<const Bytes> bodies, std::optional<Epoch> epoch, const LinkTime& now) {
  if (is_paying_for_greetings(now.local)) return;
  const LocalNs window_ns = !epoch && now.limit_s > kUnsureLimitS ? kUnsureWindowNs : kWindowNs;
  room_ = end_.budget.room(now.local, window_ns);
  for (Contact* contact : unserved(epoch)) serve(*contact, bodies, now, window_ns);
}

}  // namespace canopy::link
