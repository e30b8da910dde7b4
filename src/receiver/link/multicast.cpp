#include "link/multicast.h"

#include <utility>

namespace canopy::link {
namespace {

// The longest cold-start votes and a report, signed. A sender may send this much before it has stated a rate,
// and states no less in its first seconds, when its messages change most.
constexpr int kFirstDemand = 456;
constexpr LocalNs kStartingNs = 2500 * kNsPerMs;
// The longest grid alone, signed. No device states less, so the first grid after a tunnel needs no notice.
constexpr int kLeastDemand = 292;
// A stated rate has reached its receivers, and they have made room, after this long.
constexpr LocalNs kNoticeNs = 700 * kNsPerMs;
constexpr std::size_t kStatementsKept = 4;
// A rate that was heard longer ago than this may have been raised in a datagram that was lost.
constexpr LocalNs kFreshNs = 1500 * kNsPerMs;
// Multicast is taken not to work once no joined group has been heard for this long. It outlasts a pause or a
// restart of a few seconds of a device's only neighbour.
constexpr LocalNs kDeadLinkNs = 5 * kNsPerSecond;
// A device that has fallen back to unicast joins few groups, and so seldom sees that the cause remains.
constexpr LocalNs kUnreadableNs = 300 * kNsPerSecond;
// A neighbour that was silent competes by its rank again after this long.
constexpr LocalNs kRetryNs = 20 * kNsPerSecond;
// That is so only if peers that are heard fill this share of the link. Otherwise it takes its turn in the
// rest.
constexpr double kFullShare = 0.8;
// A process that is younger than this sends no message, since the one before it may have sent this second's.
constexpr double kLeastAgeS = 0.6;
// A process introduces itself at this age, so that introductions stay within the first rate in any crash
// loop.
constexpr double kIntroductionAgeS = 0.3;
constexpr double kStraightAfterS = 0.25;
// Neighbours that have yet to find the signal take at most one in so many places from peers that have it.
// They need a few, since a peer's citation lets them trust its messages.
constexpr std::size_t kPlacesPerSearcher = 6;
// After the shortest window, a message that waits this long for the air still crosses a link of 300 ms in
// time.
constexpr double kLongestTurnS = 0.66;
// A message carries so many citations even if they make it late. A newcomer needs only one from each peer.
constexpr std::size_t kCitedOnFullAir = 2;
constexpr double kSizeMemory = 0.5;

bool is_searching(const Contact& contact, LocalNs now) {
  return !contact.has_had_signal && now - contact.heard_at < kLeaseNs;
}

bool is_silent(const Contact& contact, LocalNs now) {
  const Subscription& group = contact.group;
  if (group.joined) return now - std::max(group.joined_at, group.heard_at) > kLeaseNs;
  return now - group.silent_at < kRetryNs;
}

// A list may name hundreds that are switched off. Those whose groups are untried are taken to be like the
// rest.
double likely_running(std::span<Contact* const> listed) {
  double tried = 0;
  double running = 0;
  for (const Contact* contact : listed) {
    tried += contact->group.first_joined_at ? 1 : 0;
    running += contact->group.heard_at != kLongAgo && contact->group.silent_at == kLongAgo ? 1 : 0;
  }
  return static_cast<double>(listed.size()) * running / std::max(tried, 1.0);
}

// Lower is better. The silent come last and take turns: the one that was tried longest ago is next.
std::pair<LocalNs, int> preference(const Contact& contact, LocalNs now, bool has_trial_places) {
  const Subscription& group = contact.group;
  if (has_trial_places && !group.joined) {
    // One that is heard in another way is tried before any that may be switched off.
    const bool is_there = now - contact.heard_at < kLeaseNs;
    const bool is_untried = group.silent_at == kLongAgo;
    if (is_there != is_untried) return {kLongAgo + (is_there ? 2 : 3), contact.rank};
  }
  if (is_silent(contact, now)) return {group.joined ? now : group.silent_at, contact.rank};
  if (has_trial_places && group.silent_at != kLongAgo)
    return {group.joined ? kLongAgo + 1 : group.silent_at, contact.rank};
  // One that has never been heard does not keep its trial at the cost of a peer.
  if (has_trial_places && contact.heard_at == kLongAgo) return {kLongAgo + 3, contact.rank};
  return {kLongAgo, contact.standing(contact.group.joined)};
}

}  // namespace

void Multicast::take_terms(Contact& contact, const Header& header, LocalNs now) {
  Subscription& group = contact.group;
  if (header.terms.demand > cost(contact, now) || !group.is_heard(now)) plan_is_old_ = true;
  heard_at_ = now;
  group.heard_at = now;
  group.silent_at = kLongAgo;
  group.demand = header.terms.demand;
  group.rangings = header.terms.ranging;
  group.partners = header.terms.partners;
}

bool Multicast::prove_new(Contact& contact, const Header& header, bool is_recent, const LinkTime& now) {
  ReplayGuard& guard = contact.guard;
  if (!guard.follows_citation(header) && citations_.cites_new(header, now.elapsed()))
    guard.note_citation(header);
  const bool is_new = (is_recent && header.is_signal_time && now.is_from_signal) ||
                      guard.follows_echo(header) || guard.follows_citation(header);
  if (is_new) citations_.note_new(header, now.elapsed());
  Subscription& group = contact.group;
  Citations::note_heard(group, header, now.local);
  group.unproven_since = is_new ? std::nullopt : std::optional(group.unproven_since.value_or(now.local));
  return is_new;
}

bool Multicast::is_starting(LocalNs now) const { return now - started_at_.value_or(now) < kStartingNs; }

bool Multicast::needs_citation(const LinkTime& now) const {
  return (is_starting(now.local) && !now.is_from_signal) ||
         std::ranges::any_of(end_.roster.subscriptions(), [&](const Contact* contact) {
           return contact->group.unproven_since && contact->group.is_heard(now.local);
         });
}

bool Multicast::works(LocalNs now) const {
  return end_.offer.multicast && now - std::max(heard_at_, listening_since_.value_or(now)) < kDeadLinkNs;
}

void Multicast::note_unreadable(DeviceId from, LocalNs now) {
  unreadable_at_ = now;
  Contact* sender = end_.roster.find(from);
  if (sender != nullptr) sender->unreadable_at = now;
  if (sender != nullptr && sender->group.joined &&
      now - std::max(sender->message_at, sender->group.joined_at) > kFreshNs)
    all_unreadable_at_ = now;
}

// No host offers a guest its messages, so a guest asks even if its own list is the later one.
bool Multicast::lacks_message_key(bool is_list_behind, LocalNs now) const {
  // A ledger's key comes from the peers within seconds.
  if (end_.sealer.has_ledger()) return false;
  if (is_list_behind) return now - unreadable_at_ < kUnreadableNs;
  return end_.is_guest && end_.sealer.has_message_key() && now - all_unreadable_at_ < kUnreadableNs;
}

int Multicast::cost(const Contact& contact, LocalNs now) const {
  const Subscription& group = contact.group;
  if (now - group.heard_at < kFreshNs) return group.demand;
  return std::max(group.is_heard(now) ? group.demand : kFirstDemand, typical_demand_);
}

// Neighbours' messages grow together, as when all leave a cold start.
void Multicast::update_typical_demand(LocalNs now) {
  int sum = demand_ + tags_.bytes_s();
  int count = 1;
  for (const Contact* contact : end_.roster.subscriptions()) {
    if (now - contact->group.heard_at >= kFreshNs) continue;
    sum += contact->group.demand;
    ++count;
  }
  typical_demand_ = sum / count;
}

// The budget allows for answering as many exchanges as the device asks for. A device between groups that do
// not hear one another is asked that often by each of them.
int Multicast::extra_ranging_load(LocalNs now) const {
  const std::vector<Contact*>& joined = end_.roster.subscriptions();
  const auto heard =
      std::ranges::count_if(joined, [now](const Contact* c) { return c->group.is_heard(now); });
  const double running = likely_running(end_.roster.listed());
  double asked = 0;
  for (const Contact* contact : joined) {
    const Subscription& group = contact->group;
    if (!group.is_heard(now) || group.partners == 0) continue;
    // One with far fewer partners takes all in its reach. So do its like, whose groups this device has left.
    const double like = 2 * group.partners < heard ? std::max(running / static_cast<double>(heard), 1.0) : 1;
    asked += like * std::min(group.rangings, end_.budget.rangings_per_second()) / group.partners;
  }
  return std::max(static_cast<int>(asked) - end_.budget.rangings_per_second(), 0) *
         static_cast<int>(hal::kRangingBytes);
}

bool Multicast::plan(LocalNs now, int bytes_s, std::size_t most_groups) {
  if (!plan_is_old_ && bytes_s == planned_bytes_s_ && now - planned_at_ < kNsPerSecond) return false;
  plan_is_old_ = false;
  planned_at_ = now;
  planned_bytes_s_ = bytes_s;
  bytes_s -= extra_ranging_load(now);
  const bool offered = end_.offer.multicast;
  const int sending = offered ? std::max(demand_, kLeastDemand) + tags_.bytes_s() : 0;
  update_typical_demand(now);
  // Not all neighbours send copies or tags if this device does, or none if it does not.
  const int each =
      copies_.are_planned() || tags_.is_room() ? std::max(typical_demand_, kLeastDemand) : sending;
  places_ = offered ? std::min<std::size_t>(std::max(bytes_s - sending, 0) / each, most_groups) : 0;
  // The first beacons of a large crowd come from all round the ring. Places are filled no faster than the
  // list, or most would soon have to change hands.
  if (const double listed_share = end_.age_s(now) - kUsualTransitS; end_.discovers() && listed_share < 1) {
    const auto filled = static_cast<std::size_t>(std::max(listed_share, 0.0) * static_cast<double>(places_));
    most_groups = std::min(most_groups, std::max(filled, end_.roster.subscriptions().size()));
  }
  choose(now, bytes_s - sending, offered ? most_groups : 0);

  int subscribed = 0;
  useful_load_ = sending;
  for (const Contact* contact : end_.roster.subscriptions()) {
    subscribed += cost(*contact, now);
    if (!is_silent(*contact, now)) useful_load_ += cost(*contact, now);
  }
  // Without room for one group, it could never find that multicast works again.
  if (offered && !works(now))
    useful_load_ = std::max(useful_load_, sending + std::max(kFirstDemand, typical_demand_));
  end_.budget.set_subscribed(subscribed);
  const bool listening = offered && !end_.roster.listed().empty();
  listening_since_ = listening ? std::optional(listening_since_.value_or(now)) : std::nullopt;
  join_groups();
  return true;
}

double Multicast::heard_share(LocalNs now, int bytes_s, std::size_t most_groups) const {
  double bytes = 0;
  double groups = 0;
  for (const Contact* contact : end_.roster.subscriptions()) {
    if (!contact->group.is_heard(now)) continue;
    bytes += cost(*contact, now);
    ++groups;
  }
  return std::max(bytes / std::max(bytes_s, 1),
                  groups / static_cast<double>(std::max<std::size_t>(most_groups, 1)));
}

void Multicast::choose(LocalNs now, int bytes_s, std::size_t most_groups) {
  std::vector<Contact*>& joined = end_.roster.subscriptions();
  has_trial_places_ = heard_share(now, bytes_s, most_groups) < kFullShare;
  const auto order = [&](const Contact* contact) { return preference(*contact, now, has_trial_places_); };
  int spare = bytes_s;
  std::erase_if(released_, [now](const Released& group) { return now - group.at >= kNsPerSecond; });
  const auto has_enough_searchers = [&](std::size_t more) {
    const auto searches = [now](const Contact* contact) { return is_searching(*contact, now); };
    return std::ranges::count_if(joined, searches) + more > places_ / kPlacesPerSearcher;
  };
  const auto leave_worst = [&] {
    // A peer with signal stays, if a searcher that has a place too many can go instead.
    if (const Contact& last = *joined.back();
        last.listed && last.has_signal && !is_silent(last, now) && has_enough_searchers(0)) {
      const auto searcher = std::find_if(joined.rbegin(), joined.rend(),
                                         [now](const Contact* each) { return is_searching(*each, now); });
      std::rotate(joined.rbegin(), searcher, searcher + 1);
    }
    Contact& worst = *joined.back();
    if (is_silent(worst, now)) worst.group.silent_at = now;
    spare += cost(worst, now);
    released_.push_back({worst.id, now, cost(worst, now)});
    worst.group.joined = false;
    joined.pop_back();
  };
  std::ranges::sort(joined, {},
                    [&](const Contact* contact) { return std::pair(!contact->listed, order(contact)); });
  for (const Contact* contact : joined) spare -= cost(*contact, now);
  while (!joined.empty() && (!joined.back()->listed || spare < 0 || joined.size() > most_groups))
    leave_worst();
  if (most_groups == 0) return;

  std::vector<Contact*> challengers;
  std::ranges::copy_if(end_.roster.listed(), std::back_inserter(challengers),
                       [](const Contact* contact) { return !contact->group.joined; });
  std::ranges::stable_sort(challengers, {}, order);
  evictions_.refill(now, evictions_per_second(places_), evictions_per_second(places_));
  std::size_t waiting = 0;
  for (Contact* contact : challengers) {
    const auto fits = [&] { return cost(*contact, now) <= spare && joined.size() + waiting < most_groups; };
    if (!fits() && !joined.empty() && order(contact) < order(joined.back()) && !contact->has_had_signal &&
        joined.back()->has_signal && !is_silent(*joined.back(), now) && has_enough_searchers(1))
      continue;
    while (!fits() && !joined.empty() && order(contact) < order(joined.back()) &&
           (is_silent(*joined.back(), now) || evictions_.take())) {
      leave_worst();
    }
    if (!fits()) break;
    spare -= cost(*contact, now);
    // A sender keeps to its rate however often its group is left and joined, so that group is not paid twice.
    int paid = 0;
    for (const Released& group : released_) paid += group.id == contact->id ? 0 : group.bytes;
    if (spare < paid) {
      ++waiting;
      continue;
    }
    std::erase_if(released_, [&](const Released& group) { return group.id == contact->id; });
    contact->group.joined = true;
    contact->group.joined_at = now;
    contact->group.first_joined_at = contact->group.first_joined_at.value_or(now);
    joined.insert(std::ranges::upper_bound(joined, order(contact), {}, order), contact);
  }
}

void Multicast::join_groups() {
  std::vector<hal::GroupId> groups;
  if (end_.discovers()) groups = end_.roll.groups();
  for (const Contact* contact : end_.roster.subscriptions()) groups.push_back(contact->id);
  std::ranges::sort(groups);
  if (groups == groups_) return;
  groups_ = std::move(groups);
  end_.network.set_groups(groups_);
}

void Multicast::publish(std::span<const Bytes> bodies, const LinkTime& now, bool has_guests) {
  const int bytes = end_.wire_bytes(Cast::kMulticast, bodies.front().size());
  // On a shared channel, copies would hold up the messages of others.
  const int room = end_.offer.air_mbit_s == 0 && end_.offer.multicast ? planned_bytes_s_ : 0;
  const bool doubles = copies_.plan({end_.self, room, std::max(bytes, kLeastDemand), sharers_,
                                     end_.budget.rangings_per_second(), end_.roster.subscriptions()},
                                    now.local);
  offered_.offer(now.local, doubles ? 2 * bytes : bytes);
  started_at_ = started_at_.value_or(now.local);
  published_at_ = now.local;
  demand_ = std::max(offered_.bytes_s(now.local), is_starting(now.local) ? kFirstDemand : kLeastDemand);
  // A device that lacks the time needs its room for searching and for finding its neighbours.
  tags_.plan({room, demand_, sharers_, end_.budget.rangings_per_second(),
              now.is_from_signal && !doubles && !has_guests, end_.roster.subscriptions()},
             now.local);
  if (!end_.offer.multicast || end_.age_s(now) < kLeastAgeS) return;
  for (const Bytes& body : bodies) {
    if (!send_within_rate(body, now)) continue;
    message_bytes_ = std::lerp(end_.wire_bytes(Cast::kMulticast, body.size()), message_bytes_, kSizeMemory);
    return;
  }
  // At least the new rate must get out.
  send_within_rate({}, now);
}

void Multicast::introduce(const LinkTime& now) {
  if (is_introduced_ || end_.age_s(now) < kIntroductionAgeS) return;
  is_introduced_ = true;
  if (now.is_from_signal) return;
  demand_ = std::max(demand_, kFirstDemand);
  send_terms(now);
  // The introduction comes out of the first message's second, and not out of the lower rate of later ones.
  introduction_bytes_ = std::exchange(used_, {}).since(kLongAgo);
}

void Multicast::send_terms(const LinkTime& now) {
  if (end_.offer.multicast && demand_ > 0) send_within_rate({}, now);
}

// A beacon states no rate, and a hail offers no ranging either.
void Multicast::send_beacon(const Beacon& beacon, const LinkTime& now) {
  const Terms terms{.ranging = beacon.is_hail ? 0 : 1, .partners = beacon.age_s};
  send(beacon.is_to_all ? hal::kDiscoveryGroup : hal::cell_group(hal::cell_of(end_.self)),
       end_.next_header(Cast::kMulticast, terms, now), {}, now);
}

void Multicast::send_pip(hal::GroupId group, const LinkTime& now) {
  const Secret* const key = end_.sealer.alias_key(stamp(now));
  if (key == nullptr) return;
  end_.budget.charge(now.local, end_.pip_bytes());
  end_.network.send_to_group(group, make_pip(*key, end_.self, stamp(now)));
  ++end_.counters.sent;
}

// A neighbour whose clock is further off than these seconds allow stays a stranger.
PipWatch::IsFrom Multicast::sender_of(ByteView pip, const LinkTime& now) const {
  return [&sealer = end_.sealer, heard = Pip{pip[0], pip[1], pip[2]}, now_second = stamp(now)](DeviceId id) {
    return std::ranges::any_of(std::array{now_second, now_second - 1, now_second + 1},
                               [&](std::uint32_t second) {
                                 const Secret* const key = sealer.alias_key(second);
                                 return key != nullptr && make_pip(*key, id, second) == heard;
                               });
  };
}

std::optional<Beacon> Multicast::beacon_in(const Header& header) {
  if (header.cast != Cast::kMulticast || header.terms.demand > 0) return std::nullopt;
  return Beacon{.is_hail = header.terms.ranging == 0, .age_s = header.terms.partners};
}

int Multicast::air_ration() const {
  if (turn_s(kMaxRateBytes) <= kLongestTurnS) return kMaxRateBytes;
  return static_cast<int>(std::max(kLongestTurnS - turn_s(0), 0.0) / (turn_s(1) - turn_s(0)));
}

std::size_t Multicast::excess_bytes(std::size_t body_bytes) const {
  return std::max(end_.wire_bytes(Cast::kMulticast, body_bytes) - air_ration(), 0);
}

// Straight after a message is the best that a full channel offers.
bool Multicast::is_air_free(LocalNs now, double turn_s) const {
  const double since_s = std::fmod(to_s(now - published_at_.value_or(now)), 1);
  return since_s < std::max(1 - turn_s, kStraightAfterS);
}

Multicast::Statement Multicast::notified(LocalNs now) const {
  // The lowest of what has been stated lately, and of what stood before that.
  Statement lowest{now, kMaxRateBytes, tags_.bytes_s()};
  for (auto statement = stated_.rbegin(); statement != stated_.rend(); ++statement) {
    lowest = {now, std::min(lowest.demand, statement->demand), std::min(lowest.tags, statement->tags)};
    if (now - statement->at >= kNoticeNs) return lowest;
  }
  return {now, std::min(lowest.demand, kFirstDemand), 0};
}

bool Multicast::send_within_rate(ByteView body, const LinkTime& now) {
  const Statement allowed = notified(now.local);
  const int rate = std::min(allowed.demand, end_.budget.capacity());
  const LocalNs start = now.is_from_signal ? signal_window_start(now) : window_start(now);
  // Receivers fill their budgets by the rates, so a quiet past leaves no room for a burst.
  const int spare = std::min(rate - introduction_bytes_, kWindowSeconds * rate - used_.since(start)) +
                    kGrowthBytes - end_.wire_bytes(Cast::kMulticast, body.size());
  if (spare < 0) return false;
  const auto partners = static_cast<int>(end_.roster.subscriptions().size() + end_.roster.chosen().size());
  Header header = end_.next_header(Cast::kMulticast,
                                   {.demand = demand_ + tags_.bytes_s(),
                                    .ranging = end_.budget.rangings_per_second(),
                                    .partners = partners},
                                   now);
  if (spare > 0) {
    header.asks_citation = needs_citation(now);
    // A multicast without a message is sent out of turn, so it stays short.
    const int spare_air = air_ration() - end_.wire_bytes(Cast::kMulticast, body.size());
    const std::size_t by_air =
        now.is_from_signal ? std::max(std::max(spare_air, 0) / kDigestBytes, kCitedOnFullAir) : kMostCited;
    const std::size_t most = body.empty() ? 0 : std::min({(spare - 1) / kDigestBytes, by_air, kMostCited});
    header.cited =
        Citations::choose(end_.roster.subscriptions(), end_.self, header.asks_citation, most, now.local);
  }
  introduction_bytes_ = 0;
  // The first rate has room for the citations of the first seconds.
  const std::size_t citation_bytes = is_starting(now.local) ? 0 : header.handshake_bytes();
  const int bytes = end_.wire_bytes(Cast::kMulticast, body.size() + citation_bytes);
  const bool has_room_for_copy = spare >= bytes + static_cast<int>(citation_bytes);
  const int times = !body.empty() && copies_.are_due(now.local) && has_room_for_copy ? 2 : 1;
  used_.add(now.local, times * bytes);
  stated_.push_back({now.local, demand_, tags_.bytes_s()});
  if (stated_.size() > kStatementsKept) stated_.erase(stated_.begin());
  send(end_.self, header, body, now, times,
       tags_.take(body.empty() || times > 1 ? 0 : allowed.tags, start, now.local));
  return true;
}

void Multicast::send(hal::GroupId group, const Header& header, ByteView body, const LinkTime& now, int times,
                     std::span<const DeviceId> listeners) {
  const Bytes datagram = end_.sealer.seal(group, header, body, listeners);
  if (datagram.empty()) return;
  citations_.note_new(header, now.elapsed());
  for (int copy = 0; copy < times; ++copy) {
    end_.budget.charge(now.local, static_cast<int>(datagram.size() + end_.offer.header_bytes));
    end_.network.send_to_group(group, datagram);
    ++end_.counters.sent;
  }
}

}  // namespace canopy::link
