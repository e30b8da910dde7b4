// A device sends messages only under a grant from their receiver, and grants no more than it can afford.
// docs/link.md describes the exchange.
#include "link/peer_link.h"

#include <utility>

#include "link/budget.h"
#include "link/roster.h"

namespace canopy::link {
namespace {

constexpr int kMaxDatagramsPerPoll = 1024;
constexpr double kSenderDatagramsPerSecond = 6;
constexpr double kMaxAgeS = 6;      // beyond both ends' doubt of the time
constexpr double kUsualAgeS = 1.4;  // a stamp is rounded down to its second, and then travels
constexpr double kMaxTimeLimitS = 600;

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
constexpr LocalNs kTidyPeriodNs = 5 * kNsPerSecond;
constexpr LocalNs kOldestListNs = 2 * kNsPerSecond;
// An unlisted device that has been silent for this long may have left and come back.
constexpr LocalNs kComebackNs = 60 * kNsPerSecond;
constexpr int kMaxExtraGrant = 160;
// What arrives unasked counts extra, for its like that was lost on the way.
constexpr double kUnaskedWeight = 1.5;

LocalNs to_ns(double seconds) { return static_cast<LocalNs>(seconds * kNsPerSecond); }
double doubt_s(const LinkTime& now) { return 2 * std::clamp(now.limit_s, 0.0, kMaxTimeLimitS); }
std::uint32_t stamp(const LinkTime& now) { return static_cast<std::uint32_t>(now.gps.seconds); }

// So many epochs of every five. Up to two are never those in which the peer has its turns.
bool has_turn(DeviceId self, DeviceId peer, Epoch epoch, int turns) {
  return (epoch + self + peer + (self < peer ? 0 : turns)) % kWindowSeconds < turns;
}

// The message whole, and then ever less of it for a peer whose grant is used up.
std::vector<Bytes> encode_variants(Message message, std::uint32_t second) {
  std::vector<Bytes> bodies = {encode_message(message, second)};
  if (message.grid || !message.report.empty()) {
    message.votes.clear();
    bodies.push_back(encode_message(message, second));
  }
  if (message.grid) {
    message.report.clear();
    bodies.push_back(encode_message(message, second));
  }
  return bodies;
}

}  // namespace

struct PeerLink::State {
  DeviceId self;
  NetworkKey key;
  hal::Network& network;
  std::uint64_t session;
  std::uint32_t counter = 0;

  Roster roster;
  Budget budget;
  LinkCounters counters;
  std::vector<DeviceId> peers;
  int rangings_per_second = 0;

  ByteMeter<8> offered;
  RecentPeaks<20> offered_peaks;
  RecentPeaks<3> rationed_peaks;  // the mean cost on a link of what publish_to_some sends
  int demand = kTypicalDemand;
  int granted_total = 0;
  int extra_grant = 0;
  int room = 0;  // for this call's sends

  bool plan_is_old = true;
  LocalNs planned_at = kLongAgo;
  LocalNs tidied_at = kLongAgo;
  TokenBucket probes;
  std::optional<LocalNs> started_at;
  LocalNs healed_at = kLongAgo;
  DeviceId unlisted = 0;  // the last that was heard
  LocalNs unlisted_at = kLongAgo;

  State(DeviceId id, const NetworkKey& network_key, std::uint64_t nonce_seed, hal::Network& port)
      : self(id),
        key(network_key),
        network(port),
        session((nonce_seed ^ nonce_seed >> 48) & kSessionMask),
        roster(id) {}

  std::optional<Received> accept(ByteView datagram, const LinkTime& now);
  void take_terms(Contact& contact, const Envelope& envelope, LocalNs until, LocalNs now);
  void probe_afresh(LocalNs now);
  void plan(const LinkTime& now);
  void update_demand(LocalNs now);
  bool is_paying_for_greetings(LocalNs now) const;
  bool send_granted(Contact& contact, ByteView body, const LinkTime& now, LocalNs window_ns);
  int grant_for(Contact& contact, LocalNs now) const;
  bool send(Contact& contact, bool wanted, ByteView body, const LinkTime& now);
  void note_heard(Contact& contact, LocalNs now);
  void greet(const LinkTime& now);
  void probe(const LinkTime& now);
};

// A list that goes on lacking a device is not late: it leaves that one out.
void PeerLink::State::note_heard(Contact& contact, LocalNs now) {
  if (now - contact.heard_at > kComebackNs) contact.unlisted_since.reset();
  contact.heard_at = now;
  if (contact.listed) return;
  contact.unlisted_since = contact.unlisted_since.value_or(now);
  if (now - *contact.unlisted_since > kOldestListNs) return;
  unlisted = contact.id;
  unlisted_at = now;
}

std::optional<Received> PeerLink::State::accept(ByteView datagram, const LinkTime& now) {
  const auto reject = [](std::uint64_t& count) {
    ++count;
    return std::nullopt;
  };
  std::optional<Opened> opened = unseal(key, self, datagram);
  if (!opened) return reject(counters.unauthentic);
  const Envelope& envelope = opened->envelope;
  const double age_s = now.gps - gnss::GpsTime{envelope.second, 0};
  if (std::abs(age_s) > kMaxAgeS + doubt_s(now)) return reject(counters.stale);
  Contact* contact = roster.find_or_add(envelope.from);
  if (contact == nullptr) return reject(counters.over_limit);

  const ReplayGuard::Verdict verdict = contact->guard.admit(envelope);
  if (verdict == ReplayGuard::Verdict::kRepeated) return reject(counters.repeated);
  if (verdict == ReplayGuard::Verdict::kOldSession) return reject(counters.stale);
  note_heard(*contact, now.local);
  if (verdict == ReplayGuard::Verdict::kNewSession) {
    contact->terms_counter = 0;
    contact->unanswered = 0;
    contact->terms = {};
    contact->told = {};
    contact->deaf_since.reset();
  }
  contact->allowance.refill(now.local, kSenderDatagramsPerSecond, kSenderBurst);
  if (!contact->allowance.take()) return reject(counters.over_limit);

  if (contact->granted.highest(now.local) == 0) {
    budget.charge(now.local, static_cast<int>(kUnaskedWeight * (datagram.size() + hal::kIpUdpHeaderBytes)));
  }
  if (envelope.counter >= contact->terms_counter) {
    const double overdue_s = std::max(age_s - kUsualAgeS - doubt_s(now), 0.0);
    take_terms(*contact, envelope, now.local + kLeaseNs - to_ns(overdue_s), now.local);
  }
  if (!opened->message) return std::nullopt;
  // Only the echo tells a datagram from one that was delivered before this process started.
  if (envelope.echo != (session & kEchoMask)) return reject(counters.stale);
  ++counters.accepted;
  return Received{envelope.from, std::move(*opened->message)};
}

void PeerLink::State::take_terms(Contact& contact, const Envelope& envelope, LocalNs until, LocalNs now) {
  const Terms& terms = envelope.terms;
  const bool was_silent =
      terms.hearing &&
      (contact.unanswered > 1 || (contact.terms.wanted && now > contact.terms_until + kNsPerSecond));
  const bool answer_is_on_its_way = contact.told.hearing && now - contact.sent_at < kRoundTripNs;
  if (contact.chosen != terms.wanted || contact.terms.hearing != terms.hearing) plan_is_old = true;
  if (!contact.chosen || (!terms.hearing && !answer_is_on_its_way)) contact.owed_answer = true;
  if (!terms.wanted) contact.owed_answer = false;
  contact.deaf_since = terms.hearing ? std::nullopt : std::optional(contact.deaf_since.value_or(now));
  contact.terms = terms;
  contact.terms_counter = envelope.counter;
  contact.terms_until = until;
  contact.next_probe = terms.wanted ? now : now + kRefusedBackoffNs;
  if (terms.hearing) contact.unanswered = 0;
  if (was_silent && now - healed_at >= kHealPeriodNs) probe_afresh(now);
}

// One silent neighbour that answers suggests that a partition has ended, so the others get a try at once.
void PeerLink::State::probe_afresh(LocalNs now) {
  healed_at = now;
  plan_is_old = true;
  probes.set(std::max(probes.available(), roster.free_places()));
  for (Contact* contact : roster.listed()) {
    if (contact->willing(now) || !contact->silent()) continue;
    contact->unanswered = std::min(contact->unanswered, 1);
    contact->next_probe = kLongAgo;
  }
}

void PeerLink::State::plan(const LinkTime& now) {
  if (now.local - planned_at >= kNsPerSecond) plan_is_old = true;
  if (plan_is_old) {
    plan_is_old = false;
    planned_at = now.local;
    roster.choose(now.local, budget.capacity(), demand, kMaxPeers);
    if (now.local - tidied_at >= kTidyPeriodNs) {
      tidied_at = now.local;
      // Until then a datagram of theirs could still pass as fresh, so its counter must be remembered.
      roster.forget(now.local, now.local - to_ns(2 * (kMaxAgeS + doubt_s(now)) + 1));
    }
    granted_total = roster.granted_total(now.local);

    // Room that no neighbour needs lets peers' messages grow without asking first.
    const int links = static_cast<int>(std::clamp<std::size_t>(roster.listed().size(), 1, kMaxPeers));
    extra_grant = std::clamp((budget.capacity() / links - 2 * demand) / 2, 0, kMaxExtraGrant);

    peers.clear();
    int ranging_steps = 0;
    for (const Contact* contact : roster.chosen()) {
      if (!contact->terms.hearing) continue;
      peers.push_back(contact->id);
      ranging_steps += contact->terms.ranging;
    }
    std::ranges::sort(peers);
    const int offered_rangings = std::max((ranging_steps + kRangingSteps / 2) / kRangingSteps, 1);
    rangings_per_second = peers.empty() ? 0 : std::min(offered_rangings, budget.rangings_per_second());
  }
  budget.note_granted(now.local, granted_total);
}

void PeerLink::State::update_demand(LocalNs now) {
  const int peak = std::max(offered_peaks.highest(now) + rationed_peaks.highest(now), kTypicalDemand);
  const int steps = (std::min(peak, kMaxRateBytes) + kRateStepBytes - 1) / kRateStepBytes;
  if (demand != steps * kRateStepBytes) plan_is_old = true;
  demand = steps * kRateStepBytes;
}

// A process knows nothing of the bytes that the one before it used. Where the budget is tight, a second
// without a message pays for the greetings.
bool PeerLink::State::is_paying_for_greetings(LocalNs now) const {
  const bool tight = 3 * demand * static_cast<int>(roster.listed().size()) > budget.capacity();
  return tight && now - started_at.value_or(now) < kNsPerSecond;
}

int PeerLink::State::grant_for(Contact& contact, LocalNs now) const {
  // A grant that is not heard cannot be used, and would keep room from peers that do hear.
  if (contact.willing(now) && now - contact.deaf_since.value_or(now) > kLeaseNs) return 0;
  const int held = contact.granted.highest(now);
  const int sending = static_cast<int>(roster.chosen().size()) * demand;
  int free = budget.capacity() - sending - granted_total;
  // A probe's grant comes from places that are still empty, and leaves room to send to them too.
  if (!contact.chosen) free = std::min(free - demand, budget.capacity() / 2 - granted_total);
  const int grant = std::min({contact.demand() + extra_grant, held + std::max(free, 0), kMaxRateBytes});
  return grant < kTypicalDemand ? 0 : grant - grant % kRateStepBytes;
}

bool PeerLink::State::send(Contact& contact, bool wanted, ByteView body, const LinkTime& now) {
  const int bytes = wire_bytes(self, body.size());
  if (bytes > room) return false;
  room -= bytes;
  budget.charge(now.local, bytes);

  const int links = std::max(static_cast<int>(roster.chosen().size()), 1);
  const Terms terms{.wanted = wanted,
                    .hearing = now.local - contact.heard_at < kLeaseNs,
                    .rank = contact.rank,
                    .demand = demand,
                    .grant = wanted ? grant_for(contact, now.local) : 0,
                    .ranging = (budget.rangings_per_second() * kRangingSteps + links - 1) / links};
  granted_total += std::max(terms.grant - contact.granted.highest(now.local), 0);
  budget.note_granted(now.local, granted_total);
  contact.granted.note(now.local, terms.grant);
  contact.told = terms;
  contact.sent_at = now.local;
  contact.sent_message = !body.empty();
  contact.owed_answer = false;

  counter = (counter + 1) & kCounterMask;
  // A new session keeps nonces unique. Its low bits stay, so that peers' echoes stay good.
  if (counter == 0) session = (session + kEchoMask + 1) & kSessionMask;
  const auto echo = static_cast<std::uint32_t>(contact.guard.session() & kEchoMask);
  network.send(contact.id, seal(key, contact.id, {self, session, counter, stamp(now), echo, terms}, body));
  ++counters.sent;
  return true;
}

bool PeerLink::State::send_granted(Contact& contact, ByteView body, const LinkTime& now, LocalNs window_ns) {
  const int bytes = wire_bytes(self, body.size());
  const int allowed = kWindowSeconds * contact.terms.grant - contact.used.since(now.local - window_ns);
  if (!contact.willing(now.local) || bytes > allowed || !send(contact, true, body, now)) return false;
  contact.used.add(now.local, bytes);
  return true;
}

// Answers and refusals, and the renewal of terms while there is no message to carry them.
void PeerLink::State::greet(const LinkTime& now) {
  // The first terms outlast the wait for the first message.
  const bool renewing = now.local - started_at.value_or(kLongAgo) > kFirstRenewalNs;
  for (Contact* contact : roster.candidates()) {
    if (!contact->chosen && !contact->owed_answer) continue;
    if (!contact->willing(now.local)) {
      contact->owed_answer = false;
    } else if (contact->owed_answer) {
      const bool wanted = contact->chosen || (!contact->terms.hearing && roster.is_welcome(*contact));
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
void PeerLink::State::probe(const LinkTime& now) {
  if (!started_at && !roster.listed().empty() && roster.free_places() > 0) {
    started_at = now.local;
    probes.set(roster.free_places());
  }
  probes.refill(now.local, budget.probes_per_second(), std::max(budget.probes_per_second(), 1.0));
  if (probes.available() == 0) return;
  // However many neighbours miss one device, it gets about twice as many probes as each of them sends.
  const double interval_s = static_cast<double>(std::min(roster.listed().size(), kMaxPeers)) /
                            std::max(2 * budget.probes_per_second(), 0.1);
  for (Contact* contact : roster.probe_targets(now.local, probes.available())) {
    if (!send(*contact, true, {}, now)) break;
    probes.take();
    contact->next_probe = now.local + to_ns(contact->unanswered == 0 ? 1 : std::max(interval_s, 1.0));
    contact->unanswered = std::min(contact->unanswered + 1, kMaxRank);
  }
}

PeerLink::PeerLink(DeviceId self, const NetworkKey& key, std::uint64_t nonce_seed, hal::Network& network)
    : state_(std::make_unique<State>(self, key, nonce_seed, network)) {}

PeerLink::~PeerLink() = default;

void PeerLink::set_neighbours(std::span<const DeviceId> neighbours) {
  state_->roster.set_neighbours(neighbours);
  state_->plan_is_old = true;
}

void PeerLink::set_budget(double kbit_s, int most_rangings) {
  const int before = state_->budget.capacity();
  state_->budget.set(kbit_s, most_rangings);
  if (state_->budget.capacity() != before) state_->plan_is_old = true;
}

std::vector<Received> PeerLink::poll(const LinkTime& now) {
  State& state = *state_;
  std::vector<Received> messages;
  for (int i = 0; i < kMaxDatagramsPerPoll; ++i) {
    const ByteView datagram = state.network.receive();
    if (datagram.empty()) break;
    if (std::optional<Received> received = state.accept(datagram, now))
      messages.push_back(std::move(*received));
  }
  state.plan(now);
  state.room = state.budget.room(now.local, kWindowNs);
  const std::uint64_t sent_before = state.counters.sent;
  state.greet(now);
  state.probe(now);
  if (state.counters.sent != sent_before) state.network.flush();
  return messages;
}

void PeerLink::publish(const Message& message, const LinkTime& now) {
  State& state = *state_;
  const std::vector<Bytes> bodies = encode_variants(message, stamp(now));
  state.offered.add(now.local, wire_bytes(state.self, bodies.front().size()));
  state.offered_peaks.note(now.local, state.offered.since(now.local - kNsPerSecond * 3 / 4));
  state.update_demand(now.local);
  state.plan(now);
  if (state.is_paying_for_greetings(now.local)) return;

  const bool unsure = !message.grid && now.limit_s > kUnsureLimitS;
  const LocalNs window_ns = unsure ? kUnsureWindowNs : kWindowNs;
  state.room = state.budget.room(now.local, window_ns);
  for (Contact* contact : state.roster.chosen()) {
    for (const Bytes& body : bodies) {
      if (state.send_granted(*contact, body, now, window_ns)) break;
    }
  }
  state.network.flush();
}

void PeerLink::publish_to_some(const SharedGrid& grid, int turns, const LinkTime& now) {
  State& state = *state_;
  const Bytes body = encode_message({grid, {}, {}}, stamp(now));
  const int window_bytes = turns * wire_bytes(state.self, body.size());
  state.rationed_peaks.note(now.local, (window_bytes + kWindowSeconds - 1) / kWindowSeconds);
  state.update_demand(now.local);
  state.plan(now);
  if (state.is_paying_for_greetings(now.local)) return;

  state.room = state.budget.room(now.local, kWindowNs);
  for (Contact* contact : state.roster.chosen()) {
    if (contact->terms.grant < state.demand || !has_turn(state.self, contact->id, grid.epoch, turns))
      continue;
    state.send_granted(*contact, body, now, kWindowNs);
  }
  state.network.flush();
}

std::span<const DeviceId> PeerLink::peers() const { return state_->peers; }
int PeerLink::rangings_per_second() const { return state_->rangings_per_second; }
const LinkCounters& PeerLink::counters() const { return state_->counters; }

bool PeerLink::hears_unlisted(LocalNs now) const {
  const auto listed = state_->roster.listed();
  return now - state_->unlisted_at < kOldestListNs &&
         std::ranges::find(listed, state_->unlisted, &Contact::id) == listed.end();
}

}  // namespace canopy::link
