#include "link/roster.h"

#include <tuple>

namespace canopy::link {
namespace {

// In ranks. It keeps a link from flapping as neighbours come and go.
constexpr int kIncumbentBonus = 6;
// A neighbour that cannot hear this device never displaces one that can.
constexpr int kDeafPenalty = 10'000;
constexpr int kMaxUnansweredOrder = 2;

// The finaliser of MurmurHash3: a bijection, so that consecutive ids scatter and none collide.
std::uint32_t ring_position(DeviceId id) {
  id = (id ^ id >> 16) * 0x85ebca6bU;
  id = (id ^ id >> 13) * 0xc2b2ae35U;
  return id ^ id >> 16;
}

std::uint32_t ring_distance(DeviceId a, DeviceId b) {
  const std::uint32_t forward = ring_position(a) - ring_position(b);
  return std::min(forward, 0U - forward);
}

int standing(const Contact& contact) {
  if (!contact.terms.hearing) return contact.priority() + kDeafPenalty;
  return contact.priority() - (contact.chosen ? kIncumbentBonus : 0);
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
    Contact* contact = find_or_add(id);
    if (contact == nullptr || contact->listed) continue;
    contact->listed = true;
    contact->rank = static_cast<int>(listed_.size());
    listed_.push_back(contact);
  }
}

Contact* Roster::find_or_add(DeviceId id) {
  if (const auto found = contacts_.find(id); found != contacts_.end()) return &found->second;
  if (contacts_.size() >= kMaxContacts) return nullptr;
  Contact& contact = contacts_[id];
  contact.id = id;
  return &contact;
}

void Roster::forget(LocalNs now, LocalNs heard_before) {
  for (auto entry = contacts_.begin(); entry != contacts_.end();) {
    Contact& contact = entry->second;
    const bool idle = !contact.listed && !contact.chosen && contact.heard_at < heard_before &&
                      contact.granted.highest(now) == 0;
    entry = idle ? contacts_.erase(entry) : std::next(entry);
  }
}

void Roster::choose(LocalNs now, int capacity, int own_demand, std::size_t max_peers) {
  std::vector<std::pair<int, Contact*>> willing;
  for (Contact* contact : listed_) {
    if (contact->willing(now)) willing.emplace_back(standing(*contact), contact);
  }
  std::ranges::stable_sort(willing, {}, &std::pair<int, Contact*>::first);

  for (Contact* contact : chosen_) contact->chosen = contact->willing(now);
  chosen_.clear();
  cut_ = std::numeric_limits<int>::min();
  for (const auto& [place, contact] : willing) {
    const int cost = own_demand + contact->demand();
    const bool fits = cost <= capacity && chosen_.size() < max_peers;
    if (fits != contact->chosen) contact->owed_answer = true;
    contact->chosen = fits;
    if (!fits) continue;
    capacity -= cost;
    cut_ = place;
    chosen_.push_back(contact);
  }
  free_places_ =
      std::min(capacity / (own_demand + kTypicalDemand), static_cast<int>(max_peers - chosen_.size()));
}

bool Roster::is_welcome(const Contact& contact) const {
  return free_places_ > 0 || contact.priority() < cut_;
}

std::vector<Contact*> Roster::probe_targets(LocalNs now, std::size_t count) const {
  std::vector<Contact*> due;
  for (Contact* contact : listed_) {
    if (!contact->willing(now) && now >= contact->next_probe && is_welcome(*contact)) due.push_back(contact);
  }
  // The untried come first, so that the dead cannot use up the probes. The silent then take turns.
  const auto order = [](const Contact* contact) {
    const LocalNs turn = contact->unanswered > 0 ? contact->next_probe : kLongAgo;
    return std::tuple(std::min(contact->unanswered, kMaxUnansweredOrder), turn, contact->rank);
  };
  count = std::min(count, due.size());
  std::ranges::partial_sort(due, due.begin() + static_cast<std::ptrdiff_t>(count), {}, order);
  due.resize(count);
  return due;
}

int Roster::granted_total(LocalNs now) {
  int total = 0;
  for (auto& [id, contact] : contacts_) {
    if (now - contact.sent_at < 2 * kLeaseNs) total += contact.granted.highest(now);
  }
  return total;
}

}  // namespace canopy::link
