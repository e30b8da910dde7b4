// Admits datagrams, and divides the budget between multicast and unicast. docs/link.md describes the
// exchange.
#include "link/peer_link.h"

#include <string_view>
#include <utility>

#include "link/discovery.h"
#include "link/multicast.h"
#include "link/unicast.h"

namespace canopy::link {
namespace {

constexpr int kMaxDatagramsPerPoll = 1024;
// About 15 ms, and more than a second's multicasts.
constexpr std::uint64_t kMaxPublicKeyOperationsPerPoll = 192;
constexpr double kSenderDatagramsPerSecond = 6;
constexpr double kUsualAgeS = 1.4;  // a stamp is rounded down to its second, and then travels
constexpr double kMostOverdueS = 4.6;
constexpr LocalNs kForgetNs = 15 * kNsPerSecond;
constexpr LocalNs kTidyPeriodNs = 5 * kNsPerSecond;
constexpr LocalNs kOldestListNs = 2 * kNsPerSecond;
// An unlisted device that has been silent for this long may have left and come back.
constexpr LocalNs kComebackNs = 60 * kNsPerSecond;
// What arrives unasked counts extra, for its like that was lost on the way.
constexpr double kUnaskedWeight = 1.5;
// A grid of three systems and a report, sealed. It only decides how much ranging the budget leaves room for.
constexpr int kUsualMessageBytes = 340;
// Joined while multicast seems not to work, to see when it does.
constexpr std::size_t kGroupsOnTrial = 2;

static_assert(PeerLink::kMaxPeers < hal::kMaxGroups);

// Tells a message from its copy that came the other way, while a link changes between unicast and multicast.
std::size_t hash_of(const Message& message, std::uint32_t second) {
  const ByteView content = message.report.empty() && message.grid ? message.grid->payload : message.report;
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(content.data()), content.size()}) +
         second;
}

}  // namespace

struct PeerLink::State {
  Endpoint end;
  Unicast unicast{end};
  Multicast multicast{end};
  Discovery discovery;

  std::vector<DeviceId> listed_by_hardware;
  std::vector<DeviceId> neighbours;
  bool neighbours_are_new = false;
  bool is_greeted = false;
  std::vector<DeviceId> peers;
  int rangings_per_second = 0;
  std::optional<LocalNs> drained_at;  // when no datagram was last left waiting
  LocalNs tidied_at = kLongAgo;
  DeviceId unlisted = 0;  // the last that was heard
  LocalNs unlisted_at = kLongAgo;

  State(DeviceId id, const Keyring& keyring, std::uint64_t nonce_seed, hal::Network& port)
      : end(id, keyring, nonce_seed, port), discovery(nonce_seed) {}

  bool discovers() const { return end.offer.multicast && end.offer.needs_discovery; }
  bool is_of_interest(const Sealed& sealed, LocalNs now);
  std::optional<Received> accept(ByteView datagram, double waited_s, const LinkTime& now);
  void note_heard(Contact& contact, LocalNs now);
  void merge_neighbours();
  void replan();
  void plan(const LinkTime& now);
  void list_peers(LocalNs now);
};

// A list that goes on lacking a device is not late: it leaves that one out.
void PeerLink::State::note_heard(Contact& contact, LocalNs now) {
  if (discovers()) discovery.hear(contact.id, now);
  if (now - contact.heard_at > kComebackNs) contact.unlisted_since.reset();
  contact.heard_at = now;
  if (contact.listed) return;
  contact.unlisted_since = contact.unlisted_since.value_or(now);
  if (now - *contact.unlisted_since > kOldestListNs) return;
  unlisted = contact.id;
  unlisted_at = now;
}

// A signature is dear to check. A host also hands over its own multicasts, and those of other programs'
// groups.
bool PeerLink::State::is_of_interest(const Sealed& sealed, LocalNs now) {
  const Header& header = sealed.header;
  if (header.cast == Cast::kUnicast) return true;
  if (header.from == end.self) return false;
  const Contact* contact = end.roster.find(header.from);
  if (contact != nullptr && contact->group.joined) {
    if (sealed.has_message() || !discovers() || !contact->group.is_heard(now)) return true;
  }
  return discovers() && !sealed.has_message() && discovery.is_news(header.from, now);
}

std::optional<Received> PeerLink::State::accept(ByteView datagram, double waited_s, const LinkTime& now) {
  const auto reject = [](std::uint64_t& count) {
    ++count;
    return std::nullopt;
  };
  LinkCounters& counters = end.counters;
  const std::optional<Sealed> sealed = split(datagram);
  if (!sealed) return reject(counters.unauthentic);
  if (!is_of_interest(*sealed, now.local)) return std::nullopt;
  std::optional<Opened> opened = end.sealer.open(*sealed);
  if (!opened) {
    const bool outsider = end.sealer.has_keys() && !end.sealer.is_member(sealed->header.from, stamp(now));
    return reject(outsider ? counters.uncertified : counters.unauthentic);
  }
  const Header& header = opened->header;
  // Datagrams wait while the process is paused. Otherwise an old stamp only shows that a clock is wrong.
  const double age_s = now.gps - gnss::GpsTime{header.second, 0};
  const double overdue_s = std::max(std::min(age_s - doubt_s(now), waited_s) - kUsualAgeS, 0.0);
  if (overdue_s > kMostOverdueS || end.sealer.is_retired(header.second, stamp(now))) {
    return reject(counters.stale);
  }
  Contact* contact = end.roster.find_or_add(header.from);
  if (contact == nullptr) return reject(counters.over_limit);

  const ReplayGuard::Verdict verdict = contact->guard.admit(header, now.local - contact->heard_at > kLeaseNs);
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

  if (header.cast == Cast::kMulticast) {
    if (header.terms.ranging == 0) discovery.hear_newcomer();
    if (contact->group.joined && header.terms.demand > 0) multicast.take_terms(*contact, header, now.local);
  } else {
    if (contact->granted.highest(now.local) == 0) {
      const auto bytes = static_cast<double>(datagram.size() + end.offer.header_bytes);
      end.budget.charge(now.local, static_cast<int>(kUnaskedWeight * bytes));
    }
    unicast.take_terms(*contact, header, overdue_s, now);
    // Only the echo tells a datagram from one that was delivered before this process started.
    if (opened->message && header.echo != (end.session & kEchoMask)) return reject(counters.stale);
  }
  is_greeted = is_greeted || !opened->message;
  if (!opened->message) return std::nullopt;
  if (contact->group.joined && contact->granted.highest(now.local) > 0) {
    const std::size_t hash = hash_of(*opened->message, header.second);
    if (std::exchange(contact->message_hash, hash) == hash) return reject(counters.repeated);
  }
  ++counters.accepted;
  return Received{header.from, std::move(*opened->message)};
}

void PeerLink::State::merge_neighbours() {
  neighbours = listed_by_hardware;
  if (discovers()) {
    const std::vector<DeviceId> found = discovery.found();
    neighbours.insert(neighbours.end(), found.begin(), found.end());
    std::ranges::sort(neighbours);
    neighbours.erase(std::unique(neighbours.begin(), neighbours.end()), neighbours.end());
  }
  neighbours_are_new = true;
  end.roster.set_neighbours(neighbours);
  replan();
}

void PeerLink::State::replan() {
  unicast.replan();
  multicast.replan();
}

// Multicast takes what unicast leaves. Neighbours without multicast may claim half of the budget and the
// places.
void PeerLink::State::plan(const LinkTime& now) {
  const int capacity = end.budget.capacity() - (discovers() ? Discovery::load(end.budget.capacity()) : 0);
  const bool multicasting = multicast.works(now.local);
  const int kept = end.offer.multicast ? std::min(multicast.useful_load(), capacity / 2) : 0;
  unicast.allow({capacity - kept, kMaxPeers / 2, multicasting});
  bool changed = unicast.plan(now.local);
  if (changed) multicast.replan();
  // What unicast has yet to grant counts too, or multicast would never make room for it.
  const int unicast_load = std::max(unicast.load(), capacity - kept - end.roster.spare_bytes_s());
  const std::size_t most_groups = multicasting ? kMaxPeers - end.roster.chosen().size() : kGroupsOnTrial;
  changed |= multicast.plan(now.local, capacity - unicast_load, most_groups);
  if (!changed) return;
  end.counters.multicast = multicasting;
  list_peers(now.local);
  if (now.local - tidied_at >= kTidyPeriodNs) {
    tidied_at = now.local;
    end.roster.forget(now.local, now.local - kForgetNs);
  }
}

// A device answers about as many ranging exchanges as it asks for, so long as those that ask it ask no more
// often than it does. Hence a multicast peer with a smaller budget than most is left to do the asking.
void PeerLink::State::list_peers(LocalNs now) {
  std::vector<int> rates;
  for (const Contact* contact : end.roster.subscriptions()) {
    if (contact->group.is_heard(now)) rates.push_back(contact->group.rangings);
  }
  std::ranges::sort(rates);
  const int rate = rates.empty() ? 0 : std::min(rates[rates.size() / 2], end.budget.rangings_per_second());
  peers.clear();
  for (const Contact* contact : end.roster.subscriptions()) {
    if (contact->group.is_heard(now) && contact->group.rangings >= rate) peers.push_back(contact->id);
  }
  int steps = peers.empty() ? 0 : rate * kRangingSteps;
  for (const Contact* contact : end.roster.chosen()) {
    if (!contact->terms.hearing) continue;
    peers.push_back(contact->id);
    steps += contact->terms.ranging;
  }
  std::ranges::sort(peers);
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  const int offered = std::max((steps + kRangingSteps / 2) / kRangingSteps, 1);
  // In a crowd that starts at once, all would ask the few that have spoken.
  const bool unknown = discovers() && !discovery.has_spoken() && end.roster.chosen().empty();
  rangings_per_second = peers.empty() || unknown ? 0 : std::min(offered, end.budget.rangings_per_second());
}

PeerLink::PeerLink(DeviceId self, const Keyring& keyring, std::uint64_t nonce_seed, hal::Network& network)
    : state_(std::make_unique<State>(self, keyring, nonce_seed, network)) {
  state_->end.counters.certified = !keyring.empty();
}

PeerLink::~PeerLink() = default;

void PeerLink::set_keyring(const Keyring& keyring) {
  state_->end.sealer.set_keyring(keyring);
  state_->end.counters.certified = !keyring.empty();
}

void PeerLink::set_neighbours(std::span<const DeviceId> neighbours) {
  state_->listed_by_hardware.assign(neighbours.begin(), neighbours.end());
  state_->merge_neighbours();
}

std::optional<std::vector<DeviceId>> PeerLink::take_neighbours() {
  return std::exchange(state_->neighbours_are_new, false) ? std::optional(state_->neighbours) : std::nullopt;
}

void PeerLink::set_budget(double kbit_s) {
  Endpoint& end = state_->end;
  const int each = end.counters.multicast ? kUsualMessageBytes : 2 * kUsualMessageBytes;
  end.budget.set(kbit_s, each * static_cast<int>(end.roster.listed().size()));
}

std::vector<Received> PeerLink::poll(const LinkTime& now) {
  State& state = *state_;
  Endpoint& end = state.end;
  if (const hal::LinkOffer offer = end.network.offer(); offer != end.offer) {
    const bool discovered = state.discovers();
    end.offer = offer;
    state.replan();
    if (discovered) state.merge_neighbours();
  }
  std::vector<Received> messages;
  const double waited_s = static_cast<double>(now.local - state.drained_at.value_or(now.local)) * 1e-9;
  const std::uint64_t last_operation = end.sealer.public_key_operations() + kMaxPublicKeyOperationsPerPoll;
  for (int i = 0; i < kMaxDatagramsPerPoll && end.sealer.public_key_operations() < last_operation; ++i) {
    const ByteView datagram = end.network.receive();
    if (datagram.empty()) {
      state.drained_at = now.local;
      break;
    }
    if (std::optional<Received> received = state.accept(datagram, waited_s, now))
      messages.push_back(std::move(*received));
  }
  const std::uint64_t sent_before = end.counters.sent;
  if (state.discovers()) {
    const bool first = !state.discovery.has_spoken();
    if (state.discovery.tick(now.local, end.wire_bytes(Cast::kMulticast, 0), end.budget.capacity())) {
      state.multicast.send_beacon(first, now);
    }
    if (state.discovery.take_changed()) state.merge_neighbours();
  }
  state.plan(now);
  state.unicast.greet(now);
  if (end.counters.sent != sent_before) end.network.flush();
  return messages;
}

void PeerLink::publish(const Message& message, const LinkTime& now) {
  State& state = *state_;
  const std::vector<Bytes> bodies = encode_variants(message, stamp(now));
  state.multicast.publish(bodies, now);
  state.unicast.offer(bodies.front().size(), now.local);
  state.plan(now);
  state.unicast.publish(bodies, message.grid ? std::optional(message.grid->epoch) : std::nullopt, now);
  state.end.network.flush();
}

double PeerLink::round_s() const { return state_->unicast.round_s(); }
void PeerLink::set_longest_round(double seconds) { state_->unicast.set_longest_round(seconds); }

void PeerLink::publish_until(const Message& message, const LinkTime& now, LocalNs until) {
  if (!message.grid) return;
  state_->unicast.publish_until(encode_variants(message, stamp(now)), message.grid->epoch, now, until);
  state_->end.network.flush();
}

std::span<const DeviceId> PeerLink::peers() const { return state_->peers; }
int PeerLink::rangings_per_second() const { return state_->rangings_per_second; }
const LinkCounters& PeerLink::counters() const { return state_->end.counters; }

bool PeerLink::take_greeting() { return std::exchange(state_->is_greeted, false); }

bool PeerLink::hears_unlisted(LocalNs now) const {
  const auto listed = state_->end.roster.listed();
  return now - state_->unlisted_at < kOldestListNs &&
         std::ranges::find(listed, state_->unlisted, &Contact::id) == listed.end();
}

}  // namespace canopy::link
