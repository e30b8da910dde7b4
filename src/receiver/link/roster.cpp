#include "link/roster.h"

#include <utility>

namespace canopy::link {
namespace {

// A neighbour that cannot hear this device never displaces one that can.
constexpr int kDeafPenalty = 10'000;
constexpr LocalNs kHoldNs = 7 * kNsPerSecond;
// A device has at most one listener for this many places.
constexpr std::size_t kPlacesPerListener = 8;

int standing(const Contact* contact) {
  return contact->terms.hearing ? contact->standing(contact->chosen) : contact->rank + kDeafPenalty;
}

}  // namespace

void Roster::set_neighbours(std::span<const DeviceId> neighbours) {
  if (std::ranges::equal(neighbours, neighbours_)) return;
  neighbours_.assign(neighbours.begin(), neighbours.end());

  std::vector<std::pair<std::uint32_t, DeviceId>> by_distance;
  by_distance.reserve(neighbours.size());
  for (const DeviceId id : neighbours) {
    if (id != 0 && id != self_) by_distance.emplace_back(ring_distance(self_, id), id);
  }
  std::ranges::sort(by_distance);
  by_distance.resize(std::min(by_distance.size(), kMaxListed));

  for (Contact* contact : listed_) contact->listed = false;
  listed_.clear();
  for (const auto& [distance, id] : by_distance) {
    // However full the table is, so that made-up senders cannot keep a neighbour out.
    Contact* contact = &add(id);
    if (contact->listed) continue;
    contact->listed = true;
    contact->unlisted_since.reset();
    contact->ring_rank = static_cast<int>(listed_.size());
    listed_.push_back(contact);
  }
  rank_listed();
}

bool Roster::prefer(std::span<Contact* const> first) {
  if (std::ranges::equal(first, preferred_, {}, &Contact::id)) return false;
  // Distance is the same at both ends, so one that refused the link by its earlier rank may want it too.
  for (Contact* contact : first) {
    if (!contact->silent() && !contact->is_preferred) contact->next_probe = kLongAgo;
  }
  preferred_.clear();
  for (const Contact* contact : first) preferred_.push_back(contact->id);
  rank_listed();
  return true;
}

void Roster::rank_listed() {
  for (Contact* contact : listed_) {
    contact->rank = static_cast<int>(preferred_.size()) + contact->ring_rank;
    contact->is_preferred = false;
  }
  for (int rank = 0; const DeviceId id : preferred_) {
    Contact* contact = find(id);
    if (contact == nullptr) continue;
    contact->rank = rank++;
    contact->is_preferred = true;
  }
  std::ranges::sort(listed_, {}, &Contact::rank);
  for (int rank = 0; Contact * contact : listed_) contact->rank = rank++;
}

Contact* Roster::find(DeviceId id) {
  const auto found = contacts_.find(id);
  return found == contacts_.end() ? nullptr : &found->second;
}

Contact* Roster::find_or_add(DeviceId id) {
  if (Contact* known = find(id)) return known;
  if (contacts_.size() >= kMaxContacts) return nullptr;
  return &add(id);
}

Contact& Roster::add(DeviceId id) {
  Contact& contact = contacts_[id];
  contact.id = id;
  return contact;
}

void Roster::forget(LocalNs now, LocalNs heard_before) {
  for (auto entry = contacts_.begin(); entry != contacts_.end();) {
    Contact& contact = entry->second;
    const bool idle = !contact.listed && !contact.is_served() && !contact.group.joined &&
                      std::max(contact.heard_at, contact.undated_at) < heard_before &&
                      contact.held_grant(now) == 0;
    entry = idle ? contacts_.erase(entry) : std::next(entry);
  }
}

void Roster::take(Contact& contact, int own_demand) {
  spare_bytes_s_ -= own_demand + contact.demand(own_demand);
  contact.chosen = true;
  chosen_.insert(std::ranges::upper_bound(chosen_, standing(&contact), {}, standing), &contact);
}

void Roster::drop_worst(int own_demand) {
  Contact& worst = *chosen_.back();
  spare_bytes_s_ += own_demand + worst.demand(own_demand);
  worst.chosen = false;
  worst.owed_answer = true;
  chosen_.pop_back();
}

// Peers that go silent together, in a partition or a restart, mostly come back together. Others that took
// their places would then have to be swapped out again, and where the budget is the limit, each swap costs a
// place for as long as the old grant is reserved.
void Roster::hold_places(LocalNs now, std::size_t places, bool is_short_of_bytes) {
  std::size_t remaining = 0;
  for (Contact* contact : chosen_) {
    contact->chosen = contact->willing(now);
    remaining += contact->chosen ? 1 : 0;
    if (!contact->chosen && contact->terms.wanted) contact->held_until = now + kHoldNs;
  }
  // A device that has lost most of its peers needs any that it can get. With few other neighbours, few swaps
  // follow.
  const bool holds = is_short_of_bytes && 3 * remaining >= places && 2 * listed_.size() > 3 * places;
  held_places_ = 0;
  for (Contact* contact : listed_) {
    if (!holds || contact->willing(now) || !contact->terms.wanted || contact->held_until <= now)
      contact->held_until.reset();
    held_places_ += contact->held_until ? 1 : 0;
  }
  held_places_ = std::min(held_places_, static_cast<int>(places - std::min(remaining, places)));
}

void Roster::choose(LocalNs now, const Room& room) {
  const int own_demand = room.own_demand;
  const std::size_t places = std::min<std::size_t>(std::max(room.bytes_s, 0) / (2 * own_demand), room.peers);
  hold_places(now, places, room.is_short_of_bytes);
  const std::size_t max_peers = room.peers - std::min(listeners_.size() + held_places_, room.peers);
  chosen_.clear();
  spare_bytes_s_ = room.bytes_s - static_cast<int>(listeners_.size()) * (own_demand + room.greeting_bytes) -
                   held_places_ * 2 * own_demand;
  next_probe_ = kLongAgo;
  candidates_.clear();
  std::vector<Contact*> challengers;
  for (Contact* contact : listed_) {
    if (!contact->willing(now)) continue;
    candidates_.push_back(contact);
    if (contact->chosen) {
      take(*contact, own_demand);
    } else {
      challengers.push_back(contact);
    }
  }
  while (!chosen_.empty() && (spare_bytes_s_ < 0 || chosen_.size() > max_peers)) drop_worst(own_demand);

  evictions_.refill(now, evictions_per_second(places), evictions_per_second(places));
  std::ranges::stable_sort(challengers, {}, standing);
  for (Contact* contact : challengers) {
    const auto fits = [&] {
      return own_demand + contact->demand(own_demand) <= spare_bytes_s_ && chosen_.size() < max_peers;
    };
    while (!fits() && !chosen_.empty() && standing(contact) < standing(chosen_.back()) &&
           (!chosen_.back()->terms.hearing || evictions_.take())) {
      drop_worst(own_demand);
    }
    if (fits()) take(*contact, own_demand);
    if (contact->chosen && contact->told.grant == 0) contact->owed_answer = true;
  }

  free_places_ = std::min(spare_bytes_s_ / (2 * own_demand), static_cast<int>(max_peers - chosen_.size()));
  const bool can_evict = !chosen_.empty() && (evictions_.available() > 0 || !chosen_.back()->terms.hearing);
  cut_ = can_evict ? standing(chosen_.back()) : 0;
  choose_listeners(places);
}

// Two devices in one crowd give each other about the same rank, so a listener's must be far better than this
// device's.
void Roster::choose_listeners(std::size_t places) {
  std::vector<Contact*> asking;
  std::ranges::copy_if(candidates_, std::back_inserter(asking), [&](const Contact* contact) {
    return !contact->chosen && contact->terms.grant > 0 && std::cmp_greater_equal(contact->rank, places) &&
           std::cmp_less(2 * contact->terms.rank + kRankStep, places);
  });
  std::ranges::stable_sort(asking, {}, [](const Contact* contact) {
    return std::tuple(!contact->is_listener, !contact->terms.hearing, contact->terms.rank);
  });
  asking.resize(std::min(asking.size(), (places + kPlacesPerListener / 2) / kPlacesPerListener));
  for (Contact* former : listeners_) {
    former->is_listener = false;
    if (std::ranges::find(asking, former) == asking.end()) former->owed_answer = true;
  }
  listeners_ = std::move(asking);
  for (Contact* listener : listeners_) listener->is_listener = true;
}

bool Roster::is_welcome(const Contact& contact) const {
  return free_places_ > 0 || contact.held_until || contact.standing(false) < cut_;
}

std::vector<Contact*> Roster::probe_targets(LocalNs now, std::size_t count,
                                            const std::function<bool(const Contact&)>& needs_link) {
  std::vector<Contact*> due;
  if (now < next_probe_) return due;
  next_probe_ = std::numeric_limits<LocalNs>::max();
  for (Contact* contact : listed_) {
    if (!is_welcome(*contact) || !needs_link(*contact)) continue;
    const LocalNs due_at =
        std::max(contact->next_probe, contact->terms.wanted ? contact->terms_until : kLongAgo);
    next_probe_ = std::min(next_probe_, due_at);
    if (now >= due_at) due.push_back(contact);
  }
  // The untried come first, so that the dead cannot use up the probes. The silent then take turns.
  const auto order = [](const Contact* contact) {
    return std::pair(contact->silent() ? contact->next_probe : kLongAgo, contact->rank);
  };
  count = std::min(count, due.size());
  std::ranges::partial_sort(due, due.begin() + static_cast<std::ptrdiff_t>(count), {}, order);
  due.resize(count);
  return due;
}

int Roster::granted_total(LocalNs now) {
  int total = 0;
  for (auto& [id, contact] : contacts_) {
    // A refusal by either end cancels a grant. If it is lost, the next message counts as unasked and draws
    // another.
    const bool spoke_last = contact.sent_at > contact.heard_at;
    if (!(spoke_last ? contact.told.wanted : contact.terms.wanted)) contact.granted = {};
    total += contact.held_grant(now);
  }
  return total;
}

}  // namespace canopy::link
