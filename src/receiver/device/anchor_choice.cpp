#include "device/anchor_choice.h"

#include <algorithm>

#include "base/work.h"
#include "positioning/fix.h"

namespace canopy::device {
namespace {

// An anchor is given up after this many requests without an answer. They outlast the opening of a session.
constexpr int kPatience = 4;
// One round counts for no more of them, so that no single late round loses an anchor.
constexpr int kMostCountedInRound = 2;
constexpr int kLiveS = static_cast<int>(hal::kSessionIdleNs / kNsPerSecond);
// The radio is taken to reach this far, or as far as it has in the last minute.
constexpr double kLeastReachM = 40;
constexpr int kReachMemoryS = 60;
// While too few answer, each anchor within this is tried once as soon as there is a turn.
constexpr double kSearchM = 1000;
// The wider search tries no anchor more often than this, once it has missed as many requests.
constexpr int kSearchRestS = 3;
constexpr int kMostCandidates = 12;
// A round tries to exclude the points that are this far off, so that a blocked path or a lost result still
// leaves a good fix.
constexpr double kAimM = 25;
// No good fix comes of a round that cannot exclude the points at this distance.
constexpr double kUselessM = 72;
// A last range that is longer than a walk since explains is of a blocked or misplaced anchor, and will be so
// again.
constexpr double kWalkM = 15;
// An anchor that was not in the last rounds counts as this much further, since its clock's rate is not known.
constexpr double kChangeM = 3;

double rest_s(int misses, double reach_share) {
  constexpr int kMostMisses = 16;
  return std::min(misses, kMostMisses) + 2 * square(square(square(reach_share)));
}

// Zero if the region holds no point of a ring about its origin. It grows most with the points that lie
// deepest.
double shortfall(const integrity::AnchorRegion& region, double ring_m) {
  static const auto directions = [] {
    std::array<Vec2, 16> all;
    for (double angle = 0; Vec2 & direction : all) {
      direction = {std::cos(angle), std::sin(angle)};
      angle += 2 * kPi / all.size();
    }
    return all;
  }();
  double sum = 0;
  for (const Vec2& direction : directions)
    sum += square(std::max(1 - region.misfit(ring_m * direction), 0.0));
  return sum;
}

}  // namespace

bool AnchorChoice::is_live(const Contact& contact) const {
  return contact.patience > 0 && now_s_ - std::max(contact.asked_s, contact.answered_s) <= kLiveS;
}

bool AnchorChoice::answers(const Contact& contact) const {
  return is_live(contact) && now_s_ - contact.answered_s <= kLiveS;
}

std::vector<integrity::AnchorDisc> AnchorChoice::answering(const ListedAnchors& listed) const {
  std::vector<integrity::AnchorDisc> discs;
  for (const auto& [id, contact] : contacts_) {
    if (answers(contact) && listed.contains(id)) discs.emplace_back(listed.at(id)).range_m = contact.range_m;
  }
  return discs;
}

AnchorChoice::Contact AnchorChoice::contact_of(DeviceId anchor) const {
  const auto known = contacts_.find(anchor);
  return known == contacts_.end() ? Contact{} : known->second;
}

AnchorChoice::Quorum AnchorChoice::quorum(const ListedAnchors& listed) const {
  std::vector<integrity::AnchorDisc> heard = answering(listed);
  std::ranges::stable_sort(heard, {}, &integrity::AnchorDisc::range_m);
  Quorum best;
  for (const integrity::AnchorDisc& disc : heard) {
    const auto count = static_cast<int>(std::ranges::count(heard, disc.list, &integrity::AnchorDisc::list));
    const int lacking = std::max(disc.wrong + 1 - count, 0);
    if (best.list < 0 || lacking < best.lacking) best = {disc.list, disc.wrong + 1, lacking};
  }
  return best;
}

int AnchorChoice::least_round(const ListedAnchors& listed) const { return quorum(listed).size; }

int AnchorChoice::sessions() const {
  return static_cast<int>(
      std::ranges::count_if(contacts_, [&](const auto& entry) { return is_live(entry.second); }));
}

double AnchorChoice::reach_m() const {
  double reach_m = kLeastReachM;
  for (const auto& [id, contact] : contacts_) {
    if (now_s_ - contact.answered_s <= kReachMemoryS) reach_m = std::max(reach_m, contact.range_m);
  }
  return reach_m;
}

void AnchorChoice::note_request(DeviceId anchor, bool opens_session) {
  Contact& contact = contacts_[anchor];
  contact.requests_now = contact.asked_s == now_s_ ? contact.requests_now + 1 : 1;
  if (contact.requests_now > kMostCountedInRound) return;
  if (!is_live(contact)) contact.patience = opens_session ? kPatience : 1;
  --contact.patience;
  ++contact.misses;
  contact.asked_s = now_s_;
}

void AnchorChoice::note_answer(DeviceId anchor, double range_m) {
  Contact& contact = contacts_[anchor];
  contact = {.asked_s = contact.asked_s, .answered_s = now_s_, .patience = kPatience, .range_m = range_m};
}

// Those that answer, and the silent ones that are due. The nearest come first.
std::vector<AnchorChoice::Candidate> AnchorChoice::candidates(const ListedAnchors& listed,
                                                              const Wish& wish) const {
  const double reach = reach_m();
  const bool is_searching = quorum(listed).lacking > 0;
  std::vector<Candidate> all;
  for (const auto& [id, disc] : listed) {
    const double distance_m = (disc.ecef - wish.clues.likely_ecef).norm();
    const Contact contact = contact_of(id);
    const bool is_untried = contact.asked_s == kLongAgoS && distance_m < kSearchM;
    if (!is_live(contact) && now_s_ - contact.asked_s < rest_s(contact.misses, distance_m / reach) &&
        !(is_searching && is_untried))
      continue;
    all.push_back({id, disc, contact});
    all.back().disc.range_m = distance_m;
  }
  std::ranges::sort(all, {},
                    [](const Candidate& anchor) { return std::pair(anchor.disc.range_m, anchor.id); });
  // No silent anchor takes the place of one that answers.
  int free_places =
      (wish.sessions > 0 ? std::min(wish.sessions, kMostCandidates) : kMostCandidates) - sessions();
  std::vector<Candidate> worthy;
  for (const Candidate& anchor : all) {
    const bool is_nearest = worthy.empty() && wish.sessions == 0;
    if (is_live(anchor.contact) || free_places-- > 0 || is_nearest) worthy.push_back(anchor);
    if (std::ssize(worthy) == kMostCandidates) break;
  }
  return worthy;
}

// Sessions that are opening go on. Then the near anchors that are due and those of the wider search take
// turns at coming first, so that neither keeps the other out. Those that answer are asked too, since the
// round counts if enough others do.
std::vector<DeviceId> AnchorChoice::search(const ListedAnchors& listed, const Wish& wish) {
  std::vector<DeviceId> round;
  std::vector<DeviceId> due;
  std::vector<DeviceId> heard;
  for (const Candidate& anchor : candidates(listed, wish))
    (answers(anchor.contact) ? heard : is_live(anchor.contact) ? round : due).push_back(anchor.id);
  const Quorum best = quorum(listed);
  const int spare_turns = std::max(wish.turns - (best.size - best.lacking), 1);
  const bool is_sparing = (wish.only_watches || wish.spares_turns) && heard.empty();
  const int opening = static_cast<int>(round.size());
  int room = std::max((is_sparing ? wish.search_turns : spare_turns) - opening, 0);
  if (wish.sessions > 0) room = std::clamp(wish.sessions - sessions(), 0, room);
  if (room > 0) searches_far_first_ = !searches_far_first_;

  due.resize(std::clamp(room - (searches_far_first_ ? 1 : 0), 0, static_cast<int>(due.size())));
  const std::vector<DeviceId> far = search_.next(
      listed, wish.clues, answering(listed),
      std::min(room - static_cast<int>(due.size()), wish.search_turns - opening), [&](DeviceId id) {
        const Contact contact = contact_of(id);
        return !is_live(contact) && now_s_ - contact.asked_s >= std::min(contact.misses, kSearchRestS) &&
               std::ranges::count(due, id) == 0;
      });
  for (const std::vector<DeviceId>& more : {due, far, heard})
    round.insert(round.end(), more.begin(), more.end());
  round.resize(std::min<std::size_t>(round.size(), wish.turns));
  return round;
}

// Nearer anchors may be silent, or of other lists. Of those that make the round count, one that has missed
// its last requests may have died.
void AnchorChoice::put_first(const Quorum& quorum, std::vector<Candidate>& anchors) const {
  const auto rank = [&](const Candidate& anchor) {
    return std::pair(anchor.disc.list != quorum.list || !answers(anchor.contact), anchor.contact.misses);
  };
  for (auto place = anchors.begin(); place != anchors.end() && place - anchors.begin() < quorum.size;
       ++place) {
    const auto best = std::ranges::min_element(place, anchors.end(), {}, rank);
    std::rotate(place, best, best + 1);
  }
}

// Requests that went unanswered at another place, as in a tunnel, must not keep an anchor resting at this
// one.
void AnchorChoice::forget_misses_elsewhere(const Vec3& ecef) {
  if ((ecef - missed_at_ecef_).norm() < 2 * kLeastReachM) return;
  missed_at_ecef_ = ecef;
  for (auto& [id, contact] : contacts_) contact.misses = 0;
}

// It starts from the nearest, and then adds the exchange that gains most, until the round is good enough.
std::vector<DeviceId> AnchorChoice::choose(const ListedAnchors& listed, const Wish& wish) {
  forget_misses_elsewhere(wish.clues.likely_ecef);
  const Quorum enough = quorum(listed);
  if (enough.lacking > 0) return search(listed, wish);
  std::vector<Candidate> anchors = candidates(listed, wish);
  put_first(enough, anchors);
  // A majority of so many shows a jump, wherever the wrong ones stand.
  const int watchers = std::min({std::max(2 * anchors.front().disc.wrong + 1, wish.watchers), wish.turns,
                                 static_cast<int>(anchors.size())});
  std::vector<DeviceId> round;
  for (const Candidate& anchor : std::span(anchors).first(watchers)) round.push_back(anchor.id);
  if (wish.only_watches) return round;

  std::ranges::stable_sort(anchors, {}, [](const Candidate& anchor) { return anchor.disc.list; });
  std::vector<integrity::AnchorDisc> discs;
  for (const Candidate& anchor : anchors) {
    integrity::AnchorDisc& disc = discs.emplace_back(anchor.disc);
    disc.exchanges = static_cast<int>(std::ranges::count(round, anchor.id));
    if (answers(anchor.contact)) disc.range_m = std::max(disc.range_m, anchor.contact.range_m - kWalkM);
    if (now_s_ - anchor.contact.answered_s > 2) disc.range_m += kChangeM;
  }
  integrity::AnchorRegion region(wish.clues.likely_ecef, discs);
  for (double left = shortfall(region, kAimM); left > 0 && std::ssize(round) < wish.turns;) {
    work::count_us(1, discs.size());
    std::optional<std::size_t> best;
    for (std::size_t index = 0; index < discs.size(); ++index) {
      const int exchanges = discs[index].exchanges;
      if (exchanges > 0 && !answers(anchors[index].contact)) continue;
      region.set_exchanges(index, exchanges + 1);
      if (const double then = shortfall(region, kAimM); !best || then < left) {
        best = index;
        left = then;
      }
      region.set_exchanges(index, exchanges);
    }
    if (!best) break;
    region.set_exchanges(*best, ++discs[*best].exchanges);
    round.push_back(anchors[*best].id);
  }
  if (wish.spares_turns && shortfall(region, kUselessM) > 0) round.resize(watchers);
  return round;
}

}  // namespace canopy::device
