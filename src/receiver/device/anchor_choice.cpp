#include "device/anchor_choice.h"

#include <algorithm>

#include "base/work.h"
#include "positioning/fix.h"

namespace canopy::device {
namespace {

// An anchor is given up after this many requests without an answer. They outlast the opening of a session.
constexpr int kPatience = 4;
constexpr int kLiveS = static_cast<int>(hal::kSessionIdleNs / kNsPerSecond);
// The radio is taken to reach this far, or as far as it has in the last minute.
constexpr double kLeastReachM = 40;
constexpr int kReachMemoryS = 60;
// While too few answer, each anchor within this is tried once as soon as there is a turn.
constexpr double kSearchM = 1000;
constexpr std::size_t kMostCandidates = 12;
// A round tries to exclude the points that are this far off, so that a blocked path or a lost result still
// leaves a good fix. None comes of a round that cannot exclude those at the second distance.
constexpr double kAimM = 25;
constexpr double kUselessM = 62;
// More exchanges with one anchor gain less than those with another would if a result were lost.
constexpr int kMostExchanges = 2;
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
  if (!is_live(contact)) contact.patience = opens_session ? kPatience : 1;
  --contact.patience;
  ++contact.misses;
  contact.asked_s = now_s_;
}

void AnchorChoice::note_answer(DeviceId anchor, double range_m) {
  Contact& contact = contacts_[anchor];
  contact = {.asked_s = contact.asked_s, .answered_s = now_s_, .patience = kPatience, .range_m = range_m};
}

// The nearest first. While too few answer, the device may be elsewhere than it thinks, so it tries all in
// turn.
std::vector<AnchorChoice::Candidate> AnchorChoice::candidates(const ListedAnchors& listed,
                                                              const Wish& wish) const {
  std::vector<Candidate> all;
  for (const auto& [id, disc] : listed) {
    const double distance_m = (disc.ecef - wish.ecef).norm();
    if (!(distance_m < kWidestBoundM)) continue;
    const auto known = contacts_.find(id);
    all.push_back({id, disc, known == contacts_.end() ? Contact{} : known->second});
    all.back().disc.range_m = distance_m;
  }
  std::ranges::sort(all, {},
                    [](const Candidate& anchor) { return std::pair(anchor.disc.range_m, anchor.id); });
  if (all.empty()) return all;

  const double reach = reach_m();
  const bool is_searching = std::ssize(answering(listed)) <= all.front().disc.wrong;
  const Candidate& longest_rested =
      *std::ranges::min_element(all, {}, [](const Candidate& anchor) { return anchor.contact.asked_s; });
  const auto is_due = [&](const Candidate& anchor) {
    const Contact& contact = anchor.contact;
    const bool is_untried = contact.asked_s == kLongAgoS && anchor.disc.range_m < kSearchM;
    return now_s_ - contact.asked_s >= rest_s(contact.misses, anchor.disc.range_m / reach) ||
           (is_searching && (is_untried || &anchor == &longest_rested));
  };
  int free_sessions = wish.sessions - sessions();
  std::vector<Candidate> worthy;
  for (const Candidate& anchor : all) {
    if (is_live(anchor.contact) || (is_due(anchor) && (wish.sessions == 0 || free_sessions-- > 0)))
      worthy.push_back(anchor);
    if (worthy.size() == kMostCandidates) break;
  }
  return worthy;
}

// It starts from the nearest, and then adds the exchange that gains most, until the round is good enough.
std::vector<DeviceId> AnchorChoice::choose(const ListedAnchors& listed, const Wish& wish) const {
  std::vector<Candidate> anchors = candidates(listed, wish);
  if (anchors.empty()) return {};
  // A majority of so many shows a jump, wherever the wrong ones stand.
  const int watchers =
      std::min({2 * anchors.front().disc.wrong + 1, wish.turns, static_cast<int>(anchors.size())});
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
  integrity::AnchorRegion region(wish.ecef, discs);
  for (double left = shortfall(region, kAimM); left > 0 && std::ssize(round) < wish.turns;) {
    work::count_us(1, discs.size());
    std::optional<std::size_t> best;
    for (std::size_t index = 0; index < discs.size(); ++index) {
      const int exchanges = discs[index].exchanges;
      if (exchanges >= (answers(anchors[index].contact) ? kMostExchanges : 1)) continue;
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
