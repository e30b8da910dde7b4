// Divides the budget between multicast and unicast, and drives the parts of the link. docs/link.md describes
// the exchange.
#include "link/peer_link.h"

#include <bitset>
#include <unordered_set>

#include "link/admission.h"
#include "link/identity/courier.h"
#include "link/identity/herald.h"
#include "link/identity/introducer.h"
#include "link/nearness.h"
#include "link/parcels.h"
#include "link/sections.h"

namespace canopy::link {
namespace {

constexpr int kMaxDatagramsPerPoll = 1024;
// About 15 ms, and more than a second's multicasts.
constexpr std::uint64_t kMaxPublicKeyOperationsPerPoll = 192;
// On a slow processor, the other datagrams wait so that the own beacon need not.
constexpr LocalNs kLongestReadingNs = 240 * kNsPerMs;
constexpr LocalNs kForgetNs = 15 * kNsPerSecond;
constexpr LocalNs kTidyPeriodNs = 5 * kNsPerSecond;
// A grid of three systems and a report, sealed. It only decides how much ranging the budget leaves room for.
constexpr int kUsualMessageBytes = 250;
constexpr std::size_t kUsualGridBytes = 112;
// Joined while multicast seems not to work, to see when it does.
constexpr std::size_t kGroupsOnTrial = 2;
// A device warns its peers for this long, so that a lost datagram is made up for.
constexpr LocalNs kWarningNs = 1200 * kNsPerMs;
// Peers lie a little further round the ring than their number, because some neighbours refuse or stay silent
// and present peers are favoured. Each one that lies beyond the draw counts as wrong, so the draw is this
// much larger.
constexpr double kDrawnPerPlace = 1.05;

constexpr std::array kOtherDraws{0.25, 0.35, 0.5, 0.7, 1.25, 1.6, 2.2, 3.0};
// With its signature.
constexpr int kUsualMulticastBytes = 296;

// A group of up to so many listens to pips. In a larger one the signals exclude a repeater by themselves.
constexpr std::size_t kMostListeners = 24;
// A device pips while it can be a witness: from the first budget on, and down to the second.
constexpr double kWitnessKbitS = 30;
constexpr double kLastingWitnessKbitS = 8;
// No device listens to pips on a shared channel, so they may take only this share of one.
constexpr double kMostPipsAirShare = 0.02;

double draw_for(std::size_t places) {
  return kDrawnPerPlace * static_cast<double>(places) + kIncumbentBonus / 2.0;
}

// A call that listens to pips has room for few cells.
static_assert(PeerLink::kMaxPeers + hal::kCells < hal::kMaxGroups);

// Noise passes for signal in one epoch of 40, so a device says that it has signal after most of the last few.
constexpr std::size_t kSignalEpochs = 4;
constexpr std::size_t kLeastEpochsWithSignal = 3;

}  // namespace

struct PeerLink::State {
  Endpoint end;
  Unicast unicast{end};
  Multicast multicast{end};
  Announcer announcer;
  Pipper pipper;
  Nearness nearness;
  Greeter greeter{end, unicast};
  GuestDesk desk{end};
  GuestLink guest;
  Admission admission{end, unicast, greeter, multicast, desk, guest};
  Bulk bulk{end};
  Herald herald;
  Introducer introducer{end, bulk, desk};
  Courier courier{end, bulk, desk};
  Parcels parcels{end, bulk, unicast.channel(), desk};

  std::vector<DeviceId> listed_by_hardware;
  std::vector<DeviceId> neighbours;
  bool neighbours_are_new = false;
  std::vector<DeviceId> peers;
  std::size_t most_peers = kMaxPeers;
  int rangings_per_second = 0;
  std::optional<LocalNs> drained_at;  // when no datagram was last left waiting
  double drained_fraction = 0;        // of the second, by GPS time
  bool has_had_wide_link = false;
  LocalNs tidied_at = kLongAgo;
  bool was_small_group = false;
  std::bitset<kSignalEpochs> signal_epochs;  // the latest lowest
  std::size_t grid_bytes = kUsualGridBytes;  // of the last that was published

  State(DeviceId id, const Keyring& keyring, std::uint64_t nonce_seed, hal::Network& port)
      : end(id, keyring, nonce_seed, port),
        announcer(nonce_seed),
        guest(end, nonce_seed),
        herald(end, bulk, keyring) {}

  std::size_t places() const {
    if (end.is_guest && !end.counters.multicast) return guest.places();
    return end.counters.multicast ? multicast.places() + end.roster.chosen().size() : unicast.places();
  }
  void use_keys(const Keyring& keyring);
  void merge_neighbours();
  bool sends_pips() const;
  int pips_load() const {
    return sends_pips() ? static_cast<int>(std::ceil(end.pip_bytes() / kPipPeriodS)) : 0;
  }
  double silence(LocalNs now) const;
  void call_roll(const LinkTime& now);
  void send_pips(const LinkTime& now);
  void draw(Sample& sample, LocalNs now) const;
  void replan();
  void plan(const LinkTime& now);
  std::size_t count_left_out(LocalNs now) const;
  void list_peers(LocalNs now);
  void warn_of_crowd(const LinkTime& now);
  void send_upkeep(const LinkTime& now);
  std::vector<Bytes> bodies_of(Message message, const LinkTime& now);
};

// A receiver's key must not serve a device without signal, which its neighbours would count among them.
void PeerLink::State::use_keys(const Keyring& keyring) {
  end.sealer.set_keyring(keyring);
  if ((end.sealer.role_of(end.self) == Role::kGuest) != end.is_guest) end.sealer.set_keyring({});
  courier.set_keyring(keyring);
  end.counters.certified = end.sealer.has_keys();
}

void PeerLink::State::merge_neighbours() {
  neighbours = listed_by_hardware;
  if (end.discovers()) {
    const std::vector<DeviceId> found = end.roll.found();
    neighbours.insert(neighbours.end(), found.begin(), found.end());
    std::ranges::sort(neighbours);
    neighbours.erase(std::unique(neighbours.begin(), neighbours.end()), neighbours.end());
  }
  std::erase_if(neighbours, [&](DeviceId id) { return end.sealer.has_other_role(id); });
  neighbours_are_new = true;
  end.roster.set_neighbours(neighbours);
  for (Contact* contact : end.roster.listed()) contact->is_given = false;
  for (const DeviceId id : listed_by_hardware) {
    if (Contact* contact = end.roster.find(id)) contact->is_given = true;
  }
  replan();
}

bool PeerLink::State::sends_pips() const {
  const double crowd_air_s = static_cast<double>(end.roll.likely_crowd()) * end.offer.air_s(end.pip_bytes());
  return end.discovers() && !end.is_guest && has_had_wide_link &&
         end.budget.kbit_s() >= kLastingWitnessKbitS && crowd_air_s <= kMostPipsAirShare * kPipPeriodS;
}

// An answer is given within half a second of its window's end, and so of a whole second.
double PeerLink::State::silence(LocalNs now) const {
  if (!end.discovers() || !drained_at || to_s(now - *drained_at) > 0.25) return 0;
  return end.roll.silence(*drained_at - to_ns(drained_fraction - std::round(drained_fraction)), *drained_at);
}

void PeerLink::State::call_roll(const LinkTime& now) {
  RollCall& roll = end.roll;
  const int capacity = end.budget.capacity();
  const std::size_t card_bytes = end.sealer.has_ledger() ? kCardBytes : 0;
  const int beacon_bytes = end.wire_bytes(Cast::kMulticast, card_bytes);
  const double air_s = end.offer.air_s(beacon_bytes);
  const std::size_t all_places =
      std::min<std::size_t>((capacity - RollCall::idle_load(capacity)) / kUsualMulticastBytes, most_peers);
  roll.tick(now.local,
            {.capacity = capacity,
             .peers_load = end.budget.subscribed() + unicast.load() + kUsualMulticastBytes + pips_load(),
             .beacon_bytes = beacon_bytes,
             .message_bytes = kUsualMulticastBytes,
             .drawn = static_cast<std::size_t>(draw_for(std::max(all_places, places()))),
             .beacon_air_s = air_s,
             .message_air_s = end.offer.air_s(kUsualMulticastBytes),
             .lapse = end.network.call_lapse(),
             .pip_bytes = end.pip_bytes(),
             .wants_silence = end.roster.listed().size() <= kMostListeners && air_s == 0 && !end.is_guest,
             .card_bytes = static_cast<int>(card_bytes)});
  if (roll.take_found_changed()) merge_neighbours();
  if (roll.take_groups_changed()) multicast.replan();
  if (end.is_guest) return;
  Announcer::Setting setting = roll.announcing();
  setting.is_air_free = multicast.is_air_free(now.local, static_cast<double>(roll.likely_crowd()) * air_s);
  if (const std::optional<Beacon> beacon = announcer.tick(now.local, setting))
    multicast.send_beacon(*beacon, now);
  send_pips(now);
}

void PeerLink::State::send_pips(const LinkTime& now) {
  if (!sends_pips()) return;
  while (const std::optional<hal::GroupId> group = pipper.take_due(now.local))
    multicast.send_pip(*group, now);
}

void PeerLink::State::draw(Sample& sample, LocalNs now) const {
  std::vector<const Contact*> by_ring(end.roster.listed().size());
  for (const Contact* contact : end.roster.listed()) by_ring[contact->ring_rank] = contact;
  const double wanted = draw_for(sample.places);
  const auto first = [&](double count) {
    return std::min(static_cast<std::size_t>(std::ceil(count)), by_ring.size());
  };
  const auto distance_of = [&](std::size_t count) {
    return count < by_ring.size() ? ring_distance(end.self, by_ring[count]->id) - 1 : ~0U;
  };
  std::size_t drawn = first(wanted);
  if (end.discovers()) {
    // Beacons list those that have left for a long time, and the peers that replace them lie further out.
    const auto gone = std::ranges::count_if(std::span(by_ring).first(drawn), [&](const Contact* contact) {
      return contact->group.silent_at != kLongAgo && !contact->group.is_heard(now);
    });
    drawn = first(wanted + static_cast<double>(gone));
  }
  for (const Contact* contact : std::span(by_ring).first(drawn)) sample.drawn.push_back(contact->id);
  std::ranges::sort(sample.drawn);
  sample.self = end.self;
  std::vector<std::uint32_t> distances;
  for (const double multiple : kOtherDraws) {
    const std::size_t count = first(multiple * wanted);
    sample.other_draws.push_back({distance_of(count), count});
    distances.push_back(distance_of(count));
  }
  // A small group allows for any crowd while there is news, and then takes its list for complete.
  if (!end.discovers() || (by_ring.size() < kCrowd && !end.roll.is_finding(now))) return;
  const RollCall::Count hidden = end.roll.count_hidden(distance_of(drawn), distances);
  sample.yet_to_find = hidden.in_all;
  sample.hidden_in_draw = hidden.in_draw;
  sample.drawn_distance = distance_of(drawn);
  sample.counted_for_s = hidden.for_s;
  sample.likely_crowd = end.roll.likely_crowd();
  for (std::size_t i = 0; i < distances.size(); ++i) sample.other_draws[i].most += hidden.in_others[i];
}

void PeerLink::State::replan() {
  unicast.replan();
  multicast.replan();
}

// Multicast takes what unicast leaves. Neighbours without multicast may claim half of the budget and the
// places.
void PeerLink::State::plan(const LinkTime& now) {
  const int whole = end.budget.capacity() - herald.load() - parcels.load() - courier.load() -
                    introducer.load() - (end.discovers() ? end.roll.load() : 0) - pips_load();
  // Behind a slow radio, messages may leave at the edge of a second, and six then fall within five seconds.
  const int shared = now.may_lag ? whole * kWindowSeconds / (kWindowSeconds + 1) : whole;
  const bool multicasting =
      multicast.works(now.local) && !multicast.lacks_message_key(herald.is_list_behind(), now.local);
  const GuestDesk::Link link{shared, multicasting ? kUsualMulticastBytes : 2 * unicast.demand(),
                             unicast.channel().round_s()};
  const int capacity = shared - (end.is_guest ? guest.load() : desk.reserve(link, now.local));
  const int kept = end.offer.multicast ? std::min(multicast.useful_load(), capacity / 2) : 0;
  if (unicast.is_multicasting() && !end.offer.multicast) greeter.start_again();
  unicast.allow(
      {capacity - kept, std::min(end.offer.multicast ? kMaxPeers / 2 : kMaxPeers, most_peers), multicasting});
  bool changed = unicast.plan(now.local);
  if (changed) multicast.replan();
  // What unicast has yet to grant counts too, or multicast would never make room for it.
  const int unicast_load = std::max(unicast.load(), capacity - kept - end.roster.spare_bytes_s());
  const std::size_t most_groups =
      multicasting ? most_peers - std::min(end.roster.chosen().size(), most_peers) : kGroupsOnTrial;
  multicast.set_sharers(std::max(neighbours.size(), end.discovers() ? end.roll.likely_crowd() : 0) + 1);
  changed |= multicast.plan(now.local, capacity - unicast_load, most_groups);
  desk.allow(shared - unicast.load() - end.budget.subscribed() - (multicasting ? kUsualMulticastBytes : 0));
  if (!changed) return;
  end.counters.multicast = multicasting;
  list_peers(now.local);
  if (now.local - tidied_at >= kTidyPeriodNs) {
    tidied_at = now.local;
    end.roster.forget(now.local, now.local - kForgetNs);
  }
}

// Neighbours go unheard if either end lacks room. A link with fewer places than neighbours tries the silent
// ones in turn, and ten witnesses can come and go between their turns.
std::size_t PeerLink::State::count_left_out(LocalNs now) const {
  const std::span<Contact* const> listed = end.roster.listed();
  std::size_t heard = 0;
  std::size_t in_reach = 0;
  bool any_has_refused = false;
  for (const Contact* contact : listed) {
    const bool has_refused = !contact->terms.wanted && contact->unanswered == 0 && now < contact->next_probe;
    any_has_refused = any_has_refused || has_refused;
    in_reach += now - contact->heard_at < kLeaseNs || has_refused ? 1 : 0;
    heard += now - contact->message_at < kLeaseNs ? 1 : 0;
  }
  const bool lacks_room = listed.size() > places() || (any_has_refused && 4 * (in_reach + 1) > listed.size());
  return lacks_room ? listed.size() - heard : 0;
}

// The envelope covers a small group under a repeater from the moment that a crowd is in reach. The first of
// the group to learn of more devices therefore tells the others, whose lists may be two seconds older.
void PeerLink::State::warn_of_crowd(const LinkTime& now) {
  const std::size_t strangers = admission.strangers(now.local);
  const bool is_small_group = end.roster.listed().size() + strangers < kCrowd && strangers < 2;
  if (std::exchange(was_small_group, is_small_group) && !is_small_group) {
    end.warns_until = now.local + kWarningNs;
    greeter.greet_peers(now);
    multicast.send_terms(now);
  }
}

void PeerLink::State::send_upkeep(const LinkTime& now) {
  const std::uint64_t sent_before = end.counters.sent;
  if (end.discovers()) call_roll(now);
  plan(now);
  if (end.discovers()) end.network.limit_call(end.roll.limit());
  if (end.is_guest) {
    const int capacity = end.budget.capacity() - guest.load() - parcels.load() - end.budget.subscribed() -
                         (end.discovers() ? end.roll.load() : 0);
    guest.ask({capacity, most_peers, end.counters.multicast}, now);
  } else {
    multicast.introduce(now);
    warn_of_crowd(now);
    // A peer by unicast costs as much as two by multicast, so a link that those fill seeks none. But a device
    // that starts early reads no beacon, and has only the neighbours that greet it.
    const std::span<Contact* const> listed = end.roster.listed();
    const bool seeks =
        !unicast.is_multicasting() || multicast.has_trial_places() ||
        std::ranges::any_of(listed.first(std::min(listed.size(), unicast.places())), &Contact::is_early);
    greeter.greet(now, !end.knows_few(now.local) && seeks);
    herald.set_guests(desk.guests());
  }
  herald.tell(now);
  introducer.ask(now);
  courier.tell(peers, now);
  parcels.set_guests_surplus(desk.surplus_load());
  parcels.update(now, peers, rangings_per_second, end.budget.subscribed() + unicast.load() + desk.load());
  if (end.counters.sent != sent_before) end.network.flush();
}

// A multicast's terms state the whole rate of ranging, and a unicast's only a share.
std::vector<Bytes> PeerLink::State::bodies_of(Message message, const LinkTime& now) {
  if (!end.roster.chosen().empty())
    message.rangings = RangingLimit::statement(end.budget.rangings_per_second(), stamp(now));
  std::vector<Bytes> bodies = encode_variants(std::move(message), stamp(now));
  if (desk.is_thronged(now.local)) {
    for (Bytes& body : bodies) put_section(body, SectionType::kThronged, {});
  }
  return bodies;
}

// A device answers about as many ranging exchanges as it asks for, so long as those that ask it ask no more
// often than it does. Hence a multicast peer with a smaller budget than most is left to do the asking.
void PeerLink::State::list_peers(LocalNs now) {
  // A guest's own ranging goes by its passes. These only pace its questions for bulletins, which many guests
  // put to each host.
  if (end.is_guest) {
    peers = guest.hosts(now);
    rangings_per_second = peers.empty() ? 0 : (end.budget.rangings_per_second() + 3) / 4;
    return;
  }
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
  const bool unknown = end.discovers() && !announcer.has_spoken_to_all() && !end.roll.has_called_draw() &&
                       end.roster.chosen().empty();
  rangings_per_second = peers.empty() || unknown ? 0 : std::min(offered, end.budget.rangings_per_second());
}

PeerLink::PeerLink(DeviceId self, const Keyring& keyring, std::uint64_t nonce_seed, hal::Network& network,
                   Role role)
    : state_(std::make_unique<State>(self, keyring, nonce_seed, network)) {
  state_->end.is_guest = role == Role::kGuest;
  state_->use_keys(keyring);
}

PeerLink::~PeerLink() = default;

void PeerLink::set_clock(std::function<LocalNs()> clock) { state_->end.clock = std::move(clock); }

void PeerLink::set_keyring(const Keyring& keyring) {
  state_->use_keys(keyring);
  state_->herald.set_keyring(keyring);
  if (!state_->neighbours.empty()) state_->merge_neighbours();  // the list may give roles to some of them
}

std::vector<Notice> PeerLink::take_notices() {
  std::vector<Notice> notices = state_->herald.take_notices();
  for (HeldLedger& held : state_->courier.take_ledgers()) notices.push_back({.ledger = std::move(held)});
  return notices;
}

ParcelPort& PeerLink::parcels() { return state_->parcels; }

void PeerLink::set_neighbours(std::span<const DeviceId> neighbours) {
  // A driver may give every device the same list, and name one at two addresses.
  std::unordered_set<DeviceId> seen{state_->end.self};
  state_->listed_by_hardware.clear();
  for (const DeviceId id : neighbours) {
    if (seen.insert(id).second) state_->listed_by_hardware.push_back(id);
  }
  state_->merge_neighbours();
}

std::optional<std::vector<DeviceId>> PeerLink::take_neighbours() {
  return std::exchange(state_->neighbours_are_new, false) ? std::optional(state_->neighbours) : std::nullopt;
}

void PeerLink::set_budget(double kbit_s) {
  Endpoint& end = state_->end;
  const int each = end.counters.multicast ? kUsualMessageBytes : 2 * kUsualMessageBytes;
  end.budget.set(kbit_s, each * static_cast<int>(end.roster.listed().size()));
  state_->has_had_wide_link |= kbit_s >= kWitnessKbitS;
}

void PeerLink::limit_places(std::size_t most) {
  most = std::min(most, kMaxPeers);
  if (std::exchange(state_->most_peers, most) != most) state_->replan();
}

std::vector<Received> PeerLink::poll(const LinkTime& now) {
  State& state = *state_;
  Endpoint& end = state.end;
  end.started_at = end.started_at.value_or(now.local);
  end.stamps.note(now);
  end.network.set_time(stamp(now), now.local);
  if (const hal::LinkOffer offer = end.network.offer(); offer != end.offer) {
    const bool discovered = end.discovers();
    end.offer = offer;
    state.replan();
    if (discovered) state.merge_neighbours();
  }
  end.sealer.set_greets_with_card(end.discovers());
  end.sealer.set_time(stamp(now), now.is_from_signal);
  std::vector<Received> messages;
  const double waited_s = static_cast<double>(now.local - state.drained_at.value_or(now.local)) * 1e-9;
  const std::uint64_t last_operation = end.sealer.public_key_operations() + kMaxPublicKeyOperationsPerPoll;
  for (int i = 0; i < kMaxDatagramsPerPoll && end.sealer.public_key_operations() < last_operation; ++i) {
    const ByteView datagram = end.network.receive();
    if (datagram.empty()) {
      state.drained_at = now.local;
      state.drained_fraction = now.gps.fraction;
      break;
    }
    if (is_pip(datagram)) {
      end.roll.note_pip(state.multicast.sender_of(datagram, now), now.local);
      continue;
    }
    if (state.bulk.hold(datagram)) continue;
    state.herald.note_sender(datagram, now);
    if (std::optional<Received> received = state.admission.accept(datagram, waited_s, now)) {
      const double spent_s = static_cast<double>(end.spent_since(now)) * 1e-9;
      received->unread_s = std::clamp(end.network.unread_s() - spent_s, 0.0, std::max(waited_s, 0.0));
      messages.push_back(std::move(*received));
    }
    if (end.spent_since(now) > kLongestReadingNs) break;
  }
  // Bulk data gets the verifications that messages have left over, and at least one, so that it cannot
  // starve.
  while (const std::optional<Bytes> datagram = state.bulk.take()) {
    state.herald.hear_bulk(*datagram, now);
    state.parcels.hear_bulk(*datagram, now);
    state.introducer.hear_bulk(*datagram, now);
    state.courier.hear_bulk(*datagram, now);
    if (end.sealer.public_key_operations() >= last_operation) break;
  }
  if (state.introducer.take_has_met()) state.replan();
  state.send_upkeep(now.after(end.spent_since(now)));
  return messages;
}

void PeerLink::keep_alive(const LinkTime& now) {
  state_->send_pips(now);
  state_->end.network.flush();
}

void PeerLink::publish(const Message& message, const LinkTime& now) {
  State& state = *state_;
  const std::vector<Bytes> bodies = state.bodies_of(message, now);
  state.multicast.publish(bodies, now, state.desk.has_guests());
  // Places that were given out while messages had no grid would have to be taken back when the grids return.
  if (message.grid) state.grid_bytes = message.grid->payload.size();
  const Bytes& stand_in = message.provisional_grid ? message.provisional_grid->payload : message.shortlist;
  const std::size_t lacking =
      message.grid ? 0 : state.grid_bytes - std::min(stand_in.size(), state.grid_bytes);
  state.unicast.offer(bodies.front().size() + lacking, now.local);
  state.plan(now);
  if (!state.greeter.replaces_message(now.local))
    state.unicast.publish(bodies, message.grid ? std::optional(message.grid->epoch) : std::nullopt, now);
  state.end.network.flush();
  if (!message.grid || !state.desk.has_guests()) return;
  const Message for_guests{.grid = message.grid,
                           .report = message.report_for_guests,
                           .time_vote = message.time_vote,
                           .ride_reach_m = message.ride_reach_m,
                           .datum = message.datum,
                           .calm = message.calm};
  state.desk.publish(encode_message(for_guests, stamp(now)), now);
  state.end.network.flush();
}

void PeerLink::publish_to(const Message& message, const LinkTime& now, std::span<const DeviceId> peers) {
  if (!message.grid || state_->greeter.replaces_message(now.local)) return;
  state_->unicast.publish_to(state_->bodies_of(message, now), message.grid->epoch, now, peers);
  state_->end.network.flush();
}

bool PeerLink::awaits_first_beacons(LocalNs now) const {
  return state_->end.discovers() && state_->end.age_s(now) < 1;
}

bool PeerLink::hears_signal(LocalNs now) const {
  int lead = 0;
  for (const Contact* contact : state_->end.roster.listed()) {
    if (now - contact->heard_at < kLeaseNs) lead += contact->has_signal ? 1 : -1;
  }
  return lead > 0;
}

double PeerLink::air_wait_s() const { return counters().multicast ? state_->multicast.air_wait_s() : 0; }

std::size_t PeerLink::excess_bytes(const Message& message, const LinkTime& now) const {
  if (!counters().multicast || state_->end.offer.air_mbit_s == 0) return 0;
  return state_->multicast.excess_bytes(encode_message(message, stamp(now)).size());
}

double PeerLink::round_s() const { return state_->unicast.channel().round_s(); }
void PeerLink::set_needs(const SharedChannel::Needs& needs) { state_->unicast.channel().set_needs(needs); }

void PeerLink::publish_until(const Message& message, const LinkTime& now, LocalNs until) {
  if (!message.grid || state_->greeter.replaces_message(now.local)) return;
  state_->unicast.publish_until(state_->bodies_of(message, now), message.grid->epoch, now, until);
  state_->end.network.flush();
}

std::span<const DeviceId> PeerLink::peers() const { return state_->peers; }
int PeerLink::rangings_per_second() const { return state_->rangings_per_second; }
int PeerLink::ranging_turns() const { return state_->end.budget.rangings_per_second(); }
const LinkCounters& PeerLink::counters() const { return state_->end.counters; }

std::vector<DeviceId> PeerLink::resting_peers(LocalNs now) const {
  std::vector<DeviceId> resting;
  for (const Contact* contact : state_->end.roster.chosen()) {
    if (contact->ranging_limit.must_rest(now)) resting.push_back(contact->id);
  }
  std::ranges::sort(resting);
  return resting;
}

void PeerLink::note_ranging(DeviceId peer, LocalNs now) {
  if (Contact* contact = state_->end.roster.find(peer))
    contact->ranging_limit.note_request(contact->terms.ranging, ranging_turns(), now);
}

void PeerLink::set_ranging_sessions(int sessions) { state_->end.ranging_sessions = sessions; }
bool PeerLink::guests_need_predictions() const { return state_->desk.sends_predictions(); }
GuestLink& PeerLink::guest() { return state_->guest; }

void PeerLink::note_signal(bool shows_signal) {
  state_->signal_epochs <<= 1;
  state_->signal_epochs[0] = shows_signal;
  state_->end.has_signal = state_->signal_epochs.count() >= kLeastEpochsWithSignal;
}

void PeerLink::note_distances(const DistanceOf& distance_m, double ranging_reach_m) {
  State& state = *state_;
  Roster& roster = state.end.roster;
  // The choice by distance depends on the fifth of the whole crowd.
  const bool knows_crowd = !state.end.discovers() || state.end.roll.knows_all();
  const std::span<Contact* const> crowd = knows_crowd ? roster.listed() : std::span<Contact* const>();
  if (roster.prefer(state.nearness.choose(crowd, state.places(), distance_m, ranging_reach_m)))
    state.replan();
}

Sample PeerLink::sample(LocalNs now) {
  State& state = *state_;
  const std::size_t strangers = state.admission.strangers(now);
  const bool is_finding =
      state.end.discovers() && state.end.roster.listed().size() < kCrowd && state.end.roll.is_finding(now);
  // With neither a list nor multicast a device finds nobody, so any crowd may be in reach.
  const bool is_deaf = state.end.offer.needs_discovery && !state.end.offer.multicast;
  Sample sample{.places = state.places(),
                .drawn = {},
                .left_out = state.count_left_out(now),
                .list_is_late = strangers > 1 || state.admission.is_warned(now) || is_finding || is_deaf,
                .has_stranger = strangers > 0,
                .is_discovered = state.end.discovers() || is_deaf,
                .silence = state.silence(now),
                .age_s = state.end.age_s(now),
                .voices = state.admission.take_voices()};
  state.draw(sample, now);
  return sample;
}

}  // namespace canopy::link
