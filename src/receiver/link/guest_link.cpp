#include "link/guest_link.h"

namespace canopy::link {
namespace {

// Hosts cannot foresee a first request, and those that still search have no room for many. So a guest starts
// slowly, as TCP does, and its pace follows the passes that bring the time.
constexpr double kLeastPace = 1;
constexpr double kLeastMulticastPace = 3;  // it then asks only hosts that it hears to have the time
constexpr double kMostPace = 8;
constexpr double kPaceGain = 1;
constexpr double kPaceLoss = 0.9;
// Requests and passes take at most this share of the guest's own capacity.
constexpr double kRequestsShare = 0.04;
// After a request without an answer. Each further one waits three times as long.
constexpr LocalNs kRetryNs = 1500 * kNsPerMs;
constexpr int kMostUnanswered = 3;
// Silent hosts that have answered before are also asked early, in turn, since a fault may have ended. An
// answer pays for several more such requests.
constexpr double kEarlyRequestsPerSecond = 0.5;
constexpr int kEarlyRequestsForAnAnswer = 4;
constexpr unsigned kTurnsInAThrong = 5;  // for each that is taken
constexpr LocalNs kForgetNs = kLongestPassNs + 30 * kNsPerSecond;

// Besides the fifth that may be wrong. With fewer, their ranges with one another are too sparse to limit a
// ride.
constexpr std::size_t kSoundHosts = 36;
// With predictions.
constexpr int kLongestMessageBytes = 330;

// Some hosts go unheard in each second, so a guest asks for more exchanges than it can make: one with each
// favourite, and the rest of this number among the other hosts.
constexpr int kWishedRangings = hal::kRangingsPerSecond + 2;
// It can ask about so many hosts within the shortest pass.
constexpr int kMostPasses = 56;
// Exchanges come in one burst a second, so each may be this much before its turn.
constexpr LocalNs kTurnSlackNs = 600 * kNsPerMs;
constexpr LocalNs kMessageGapNs = 2300 * kNsPerMs;

}  // namespace

void GuestLink::hear(const Opened& opened, LocalNs now) {
  const Header& header = opened.header;
  if (hosts_.size() >= Roster::kMaxContacts && !hosts_.contains(header.from)) return;
  Host& host = hosts_[header.from];
  if (std::exchange(host.heard_at, now) == kLongAgo) end_.network.note_sender(header.from);
  host.has_time = header.is_signal_time;
  if (opened.message) host.is_thronged = opened.is_thronged;
  // An earlier process has asked for it, or a refusal was lost.
  if (opened.message && header.cast == Cast::kUnicast)
    host.messages_until = std::max(host.messages_until, now + kMessageGapNs);
  if (!opened.guest_pass || !host.request || opened.guest_pass->nonce != host.request->nonce) return;

  const GuestPass& pass = *opened.guest_pass;
  const Contact* const contact = end_.roster.find(header.from);
  host.rangings = std::min(pass.rangings, host.request->rangings);
  host.own_rangings = contact != nullptr ? contact->group.rangings : 0;
  host.pass_until = host.asked_at + pass.lease_ns;
  host.messages_until = host.request->wants_messages ? now + pass.lease_ns : kLongAgo;
  if (host.unanswered > 1 && host.wait_ns) {
    early_requests_.set(std::min(early_requests_.available() + kEarlyRequestsForAnAnswer, kMostPasses));
  }
  host.wait_ns = std::max(pass.wait_ns, kNsPerSecond);
  host.due_at = host.asked_at + *host.wait_ns;
  host.request.reset();
  host.unanswered = 0;
  ++end_.counters.passes;
  pace_ = pass.time ? std::min(pace_ + kPaceGain, kMostPace) : kPaceLoss * pace_;
  if (!pass.time) return;
  // The host read the request after it was sent, and before the pass came.
  const LocalNs second = LocalNs{header.second} * kNsPerSecond;
  times_.push_back({header.from, host.asked_at, second + pass.time->least_ms * kNsPerMs - now,
                    second + pass.time->most_ms * kNsPerMs - host.asked_at});
}

// A host that was busy has asked for a long wait, or says that it is thronged.
bool GuestLink::Host::may_be_asked_early(LocalNs now) const {
  return is_chosen && request && !is_thronged && wait_ns && now - asked_at >= 2 * *wait_ns;
}

bool GuestLink::expects_messages(DeviceId from) const {
  const auto host = hosts_.find(from);
  return wants_messages_ && host != hosts_.end() && host->second.is_chosen;
}

double GuestLink::requests_per_second() const {
  const int bytes = end_.wire_bytes(Cast::kUnicast, GuestRequest::kBodyBytes) +
                    end_.wire_bytes(Cast::kUnicast, GuestPass::kBodyBytes);
  return std::max(pace_, wants_messages_ ? kLeastPace : kLeastMulticastPace) *
         std::min(load() / (kMostPace * bytes), 1.0);
}

int GuestLink::load() const { return static_cast<int>(kRequestsShare * end_.budget.capacity()); }

// By multicast the hosts are those whose groups are heard. By unicast they are the first by rank that answer.
void GuestLink::choose_hosts(const Link& link, LocalNs now) {
  chosen_at_ = now;
  wants_messages_ = !link.multicasting;
  std::erase_if(hosts_, [&](const auto& entry) {
    const Host& host = entry.second;
    return !host.is_chosen && now - std::max(host.heard_at, host.asked_at) > kForgetNs;
  });
  const std::span<Contact* const> listed = end_.roster.listed();
  places_ = std::min({static_cast<std::size_t>(std::max(link.capacity, 0) / kLongestMessageBytes),
                      listed.size() / kNeighboursPerWrong + kSoundHosts, link.most_hosts});
  // While its clock is wrong, a guest refuses all that it hears, and must ask any sender for the time.
  const bool hears_none =
      std::ranges::none_of(listed, [&](const Contact* c) { return c->group.is_heard(now); });
  for (auto& [id, host] : hosts_) {
    const Contact* const contact = end_.roster.find(id);
    host.is_chosen = !wants_messages_ && contact != nullptr &&
                     ((contact->group.joined && contact->group.is_heard(now)) ||
                      (hears_none && now - contact->undated_at < kLeaseNs));
  }
  if (!wants_messages_) return;
  std::size_t chosen = 0;
  for (const Contact* contact : listed) {
    if (chosen == places_) break;
    Host& host = hosts_[contact->id];
    // A silent one is still tried, but holds no place.
    host.is_chosen = true;
    chosen += host.unanswered < kMostUnanswered ? 1 : 0;
  }
}

int GuestLink::wished_rangings(DeviceId id, LocalNs now) const {
  int chosen = 0;
  int sessions = 0;
  for (const auto& [other_id, other] : hosts_) {
    chosen += other.is_chosen && other.unanswered < kMostUnanswered ? 1 : 0;
    sessions += other_id != id && other.rangings > 0 && now < other.pass_until ? 1 : 0;
  }
  if (end_.ranging_sessions > 0) return sessions < end_.ranging_sessions ? kRangingPeriodS : 0;
  if (std::ranges::count(favourites_, id) > 0) return kRangingPeriodS;
  const auto favourites = static_cast<int>(favourites_.size());
  return std::min(
      (kWishedRangings - favourites) * kRangingPeriodS / std::clamp(chosen - favourites, 1, kMostPasses),
      kRangingPeriodS);
}

void GuestLink::ask(const Link& link, const LinkTime& now) {
  if (chosen_at_ == kLongAgo) {
    phase_ = std::uniform_real_distribution<double>()(random_);
    requests_.set(phase_);
  }
  if (now.local - chosen_at_ >= kNsPerSecond / 2) choose_hosts(link, now.local);
  // In a crowd that starts at once, all guests would ask the few receivers that have spoken.
  // A guest saves up only a second's requests meanwhile. On a thin link, all would otherwise have full
  // buckets, and ask in step ever after.
  const bool waits = end_.knows_few(now.local);
  const auto chosen = std::ranges::count_if(hosts_, [](const auto& entry) { return entry.second.is_chosen; });
  const double rate = requests_per_second();
  requests_.refill(now.local, rate, chosen > 0 && !waits ? 2 : std::min(phase_ + rate, 2.0));
  if (waits) return;
  early_requests_.refill(now.local, kEarlyRequestsPerSecond, 1);

  const double round_s = std::min(static_cast<double>(chosen) / rate, to_s(kLongestPassNs));
  std::size_t senders = 0;
  std::vector<std::pair<LocalNs, DeviceId>> due;
  for (auto& [id, host] : hosts_) {
    // Its turn went into fetching the host's card.
    if (host.awaits_card && host.request && now.local - host.asked_at < kRetryNs &&
        end_.sealer.is_member_of_any(id)) {
      --host.unanswered;
      send(id, host, *std::exchange(host.request, std::nullopt), now);
    }
    const bool may_send = now.local < host.messages_until;
    senders += may_send && host.unanswered < kMostUnanswered ? 1 : 0;
    // Messages that it no longer wants cost more than their refusal, so that waits for no turn.
    if (may_send && !expects_messages(id) && now.local - host.heard_at < kMessageGapNs &&
        now.local - host.asked_at >= kRetryNs) {
      send(id, host, {}, now);
    } else if (host.is_chosen && now.local >= host.due_at) {
      // A crowd that has met its hosts in one order would go on asking each in waves. So a host that has not
      // answered moves by up to a round, either way.
      const double shift = host.request ? std::ldexp(host.request->nonce, -31) - 1 : 0;
      due.emplace_back(host.asked_at + to_ns(shift * round_s), id);
    } else if (host.may_be_asked_early(now.local) && early_requests_.available() > 0) {
      due.emplace_back(host.asked_at, id);
    }
  }
  if (requests_.available() == 0) return;
  std::ranges::sort(due, {},
                    [&](const auto& entry) { return std::pair(entry.first, order_of(entry.second)); });
  const auto most_senders = static_cast<std::size_t>(std::max(link.capacity, 0) / kLongestMessageBytes);
  for (const auto& [asked_at, id] : due) {
    Host& host = hosts_.at(id);
    if (requests_.available() == 0) return;
    if (now.local < host.due_at && !early_requests_.take()) continue;
    requests_.take();
    // A host that is heard to lack the time loses its turn. To give that turn to another would flood the
    // first few that have it. One that is thronged loses most turns of the guests that it has not admitted.
    const bool holds_back =
        host.is_thronged && now.local >= host.pass_until && random_() % kTurnsInAThrong != 0;
    if ((!host.has_time || holds_back) && !wants_messages_) {
      host.asked_at = now.local;
      host.request.reset();
      continue;
    }
    const bool has_room = now.local < host.messages_until || senders++ < most_senders;
    send(id, host,
         {.rangings = wished_rangings(id, now.local),
          .wants_messages = wants_messages_ && has_room,
          .wants_predictions = wants_predictions_},
         now);
  }
}

void GuestLink::send(DeviceId to, Host& host, const GuestRequest& request, const LinkTime& now) {
  if (host.request) pace_ *= kPaceLoss;
  host.request = request;
  host.request->nonce = static_cast<std::uint32_t>(random_());
  host.asked_at = now.local;
  host.due_at = now.local + std::llround(kRetryNs * std::pow(3, host.unanswered));
  host.unanswered = std::min(host.unanswered + 1, kMostUnanswered);
  if (request.wants_messages) host.messages_until = now.local + kLongestPassNs;
  const Bytes datagram =
      end_.sealer.seal(to, end_.next_header(Cast::kUnicast, {}, now), encode_request(*host.request));
  host.awaits_card = datagram.empty() && end_.sealer.has_ledger();
  if (datagram.empty()) return;
  end_.network.probe(to, datagram);
  ++end_.counters.sent;
}

// A range is of use only beside the host's reports. A host whose multicasts state less ranging than before
// has a smaller budget, which its earlier passes would break.
bool GuestLink::may_range(DeviceId id, const Host& host, LocalNs now) const {
  if (host.rangings == 0 || now >= host.pass_until || host.range_at > now + kTurnSlackNs) return false;
  const Contact* const contact = end_.roster.find(id);
  return contact != nullptr && now - contact->message_at < kMessageGapNs &&
         contact->group.rangings >= host.own_rangings;
}

std::vector<DeviceId> GuestLink::hosts(LocalNs now) const {
  std::vector<DeviceId> ids;
  for (const auto& [id, host] : hosts_) {
    if (host.is_chosen && host.unanswered < kMostUnanswered && now < host.pass_until) ids.push_back(id);
  }
  return ids;
}

std::vector<DeviceId> GuestLink::ranging_hosts(LocalNs now) const {
  std::vector<DeviceId> ids;
  for (const auto& [id, host] : hosts_) {
    if (may_range(id, host, now)) ids.push_back(id);
  }
  std::ranges::sort(ids, {}, [&](DeviceId id) { return order_of(id); });
  return ids;
}

void GuestLink::note_ranging(DeviceId id, LocalNs now) {
  Host& host = hosts_.at(id);
  host.range_at = std::max(host.range_at, now) + kRangingPeriodS * kNsPerSecond / host.rangings;
}

}  // namespace canopy::link
