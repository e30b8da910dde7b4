#include "link/unicast.h"

namespace canopy::link {
namespace {

// Just under five seconds, so that a steady message a second counts five times despite jitter.
constexpr LocalNs kLeastWindowNs = 4930 * kNsPerMs;
// A message is sent less than this long after the end of its epoch.
constexpr double kLatestRoundS = 0.15;
constexpr int kMaxExtraGrant = 160;

}  // namespace

void Unicast::take_terms(Contact& contact, const Header& header, double overdue_s, LocalNs now) {
  if (header.counter < contact.terms_counter) return;
  Terms terms = header.terms;
  if (is_needless(contact, terms, now)) terms.wanted = false;
  if (contact.is_served() != terms.wanted || contact.terms.hearing != terms.hearing) plan_is_old_ = true;
  contact.deaf_since = terms.hearing ? std::nullopt : std::optional(contact.deaf_since.value_or(now));
  contact.terms = terms;
  contact.terms_counter = header.counter;
  contact.terms_until = now + lease_ns(terms) - to_ns(overdue_s);
}

void Unicast::allow(const Allowance& allowance) {
  if (allowance == allowance_) return;
  allowance_ = allowance;
  plan_is_old_ = true;
}

bool Unicast::plan(LocalNs now) {
  if (!plan_is_old_ && now - planned_at_ < kNsPerSecond) return false;
  planned_at_ = now;
  const auto update_channel = [&] {
    channel_.update(end_.offer, end_.roster.listed().size(), demand_, served());
  };
  if (const std::span<Contact* const> peers = end_.roster.chosen(); !peers.empty()) {
    const auto with_signal = std::ranges::count_if(peers, &Contact::has_signal);
    channel_.note_signal_share(static_cast<double>(with_signal) / static_cast<double>(peers.size()));
  }
  update_channel();
  const std::size_t listeners = end_.roster.listeners().size();
  end_.roster.choose(now, {.bytes_s = allowance_.bytes_s,
                           .peers = most_peers(),
                           .own_demand = demand_,
                           .greeting_bytes = end_.wire_bytes(Cast::kUnicast, 0),
                           .is_short_of_bytes = is_short_of_bytes()});
  update_channel();
  // The next plan makes room for new listeners.
  plan_is_old_ = end_.roster.listeners().size() > listeners;
  granted_total_ = end_.roster.granted_total(now);

  // Room that no neighbour needs lets peers' messages grow without asking first.
  const int links =
      static_cast<int>(std::max<std::size_t>(std::min(end_.roster.listed().size(), most_peers()), 1));
  even_grant_ = allowance_.bytes_s / (2 * links);
  end_.budget.note_granted(now, granted_total_);
  return true;
}

void Unicast::offer(std::size_t body_bytes, LocalNs now) {
  offered_.offer(now, end_.wire_bytes(Cast::kUnicast, body_bytes));
  const int demand = std::max(offered_.bytes_s(now), kLeastUnicastDemand);
  if (demand != demand_) plan_is_old_ = true;
  demand_ = demand;
}

int Unicast::grant_for(Contact& contact, LocalNs now) const {
  if (contact.is_listener) return 0;
  // A grant that is not heard cannot be used, and would keep room from peers that do hear.
  if (contact.willing(now) && now - contact.deaf_since.value_or(now) > lease_ns(contact.told)) return 0;
  const int held = contact.held_grant(now);
  int free = std::min(allowance_.bytes_s, end_.budget.capacity() - end_.budget.subscribed()) - load();
  // A probe's grant comes from places that are still empty, and leaves room to send to them too.
  if (!contact.chosen) free = std::min(free - demand_, allowance_.bytes_s / 2 - granted_total_);
  const int wished =
      std::max(contact.demand(demand_), std::min(contact.demand(demand_) + kMaxExtraGrant, even_grant_));
  const int grant = std::min({wished, held + std::max(free, 0), kMaxRateBytes});
  return grant < kLeastUnicastDemand ? 0 : grant - grant % kRateStepBytes;
}

// The window reaches back to where five whole seconds begin. A device that sends a grid has the time from the
// signal. Any other may have it wrong by more than it says.
void Unicast::begin_sends(const LinkTime& now, bool has_grid) {
  window_start_ =
      has_grid ? signal_window_start(now) : std::min(now.local - kLeastWindowNs, window_start(now));
  end_.budget.note_granted(now.local, granted_total_);
  room_ = end_.budget.room(now.local, window_start_);
}

bool Unicast::send(Contact& contact, bool wanted, ByteView body, const LinkTime& now) {
  const bool challenges = contact.challenge_at || (wanted && !contact.guard.has_echoed());
  const std::size_t handshake_bytes = ((challenges ? 1 : 0) + (contact.echo ? 1 : 0)) * kChallengeBytes;
  const int bytes = end_.wire_bytes(Cast::kUnicast, body.size() + handshake_bytes);
  const int allowed = kWindowSeconds * contact.terms.grant + kGrowthBytes - contact.used.since(window_start_);
  if (bytes > room_ || (!body.empty() && bytes > allowed)) return false;
  contact.owed_answer = false;
  contact.challenge_at.reset();
  contact.owed_echo = false;
  if (!end_.sealer.is_member(contact.id, stamp(now))) return true;
  room_ -= bytes;
  end_.budget.charge(now.local, bytes);
  if (!body.empty()) contact.used.add(now.local, bytes);
  channel_.note_sent(bytes, body.empty() ? std::nullopt : std::optional(round_epoch_), now.local);

  const int links = std::max(static_cast<int>(served() + end_.roster.subscriptions().size()), 1);
  const bool hears = now.local - contact.heard_at < lease_ns(contact.terms);
  const Terms terms{.wanted = wanted,
                    .hearing = hears,
                    .rank = contact.rank,
                    .demand = demand_,
                    .grant = wanted ? grant_for(contact, now.local) : 0,
                    .ranging = (end_.budget.rangings_per_second() * kRangingSteps + links - 1) / links,
                    .multicasting = relies_on_multicast(contact, now.local),
                    .rotates = wanted && channel_.rotates(),
                    .warns = !hears && end_.roster.listed().size() >= kCrowd};
  granted_total_ += std::max(terms.grant - contact.held_grant(now.local), 0);
  end_.budget.note_granted(now.local, granted_total_);
  contact.granted.note(now.local, terms.grant);
  if (terms.rotates) contact.rotated_at = now.local;
  contact.told = terms;
  contact.sent_at = now.local;
  contact.sent_message = !body.empty();

  Header header = end_.next_header(Cast::kUnicast, terms, now);
  header.echo = contact.echo;
  if (challenges) header.challenge = contact.guard.challenge(end_.unused_challenge, now.local);
  const Bytes datagram = end_.sealer.seal(contact.id, header, body);
  if (const auto card = static_cast<int>(end_.sealer.card_bytes(Cast::kUnicast, terms, !body.empty()))) {
    room_ -= card;
    end_.budget.charge(now.local, card);
  }
  hears ? end_.network.send(contact.id, datagram) : end_.network.probe(contact.id, datagram);
  ++end_.counters.sent;
  return true;
}

// In the order of their turns. It is a hash of the pair, so that a peer keeps its turn from round to round,
// and has an early turn with some senders and a late one with others.
std::vector<Contact*> Unicast::unserved(std::optional<Epoch> epoch) const {
  std::vector<Contact*> peers;
  for (const std::span<Contact* const> contacts : {end_.roster.chosen(), end_.roster.listeners()}) {
    std::ranges::copy_if(contacts, std::back_inserter(peers), [&](const Contact* contact) {
      return (!epoch || contact->served_early != epoch) && channel_.is_due(contact->id, round_epoch_);
    });
  }
  if (channel_.round_s() > 0) {
    std::ranges::sort(peers, {}, [&](const Contact* contact) {
      return ring_position(contact->id ^ ring_position(end_.self));
    });
  }
  return peers;
}

void Unicast::serve(Contact& contact, std::span<const Bytes> bodies, const LinkTime& now) {
  if (!contact.willing(now.local)) return;
  // Under a grant that is a little short, some messages lose their reports. Otherwise the fifth would be lost
  // whole.
  const int spare = kWindowSeconds * contact.terms.grant + kGrowthBytes -
                    contact.used.since(window_start_ + kNsPerSecond) -
                    end_.wire_bytes(Cast::kUnicast, bodies.back().size());
  for (const Bytes& body : bodies) {
    const bool leaves_room = end_.wire_bytes(Cast::kUnicast, body.size()) <= spare || &body == &bodies.back();
    if (leaves_room && send(contact, true, body, now)) return;
  }
}

void Unicast::publish_until(std::span<const Bytes> bodies, Epoch epoch, const LinkTime& now, LocalNs until) {
  if (channel_.round_s() == 0) return;
  round_epoch_ = epoch;
  begin_sends(now, true);
  for (Contact* contact : unserved(epoch)) {
    if (channel_.free_at(now.local) >= until) return;
    contact->served_early = epoch;
    serve(*contact, bodies, now);
  }
}

void Unicast::publish_to(std::span<const Bytes> bodies, Epoch epoch, const LinkTime& now,
                         std::span<const DeviceId> peers) {
  round_epoch_ = epoch;
  begin_sends(now, true);
  for (Contact* contact : unserved(epoch)) {
    if (!std::ranges::binary_search(peers, contact->id)) continue;
    contact->served_early = epoch;
    serve(*contact, bodies, now);
  }
}

void Unicast::publish(std::span<const Bytes> bodies, std::optional<Epoch> epoch, const LinkTime& now) {
  round_epoch_ = epoch.value_or((now.gps - kLatestRoundS).seconds);
  begin_sends(now, epoch.has_value());
  for (Contact* contact : unserved(epoch)) serve(*contact, bodies, now);
}

}  // namespace canopy::link
