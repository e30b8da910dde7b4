#include "link/nearness.h"

#include <utility>

namespace canopy::link {
namespace {

// The nearest neighbours get this share of the places. The rest are random, so that a small group beside a
// crowd is still taken by the crowd's devices, which it needs for their signal and for its rotation.
constexpr double kNearShare = 0.5;
// The whole wrong fifth may then be among the peers, where chance would rarely draw so many. That costs
// little only if this many places remain beside it, and no fewer than it takes.
constexpr double kLeastSoundPlaces = 22;
// Where ranging is short, a far peer cannot be placed. The nearest then get all places, and the wrong fifth
// may fill this share of them.
constexpr double kMostWrongShareIfShort = 0.9;
// Once peers are chosen by distance, the places count this many times in both of those limits.
constexpr double kHysteresis = 1.15;
// Ranging is short if it has reached less than this share of the neighbours for this long.
constexpr double kShortShare = 0.75;
constexpr int kShortEpochs = 5;
// Near peers give only short ranges, so the longest range is remembered for minutes.
constexpr double kReachMemory = 0.998;
// A present peer counts as this much nearer, since distances are rough.
constexpr double kPeerDistanceShare = 0.75;
// For this long, a new neighbour of unknown distance keeps its rank on the ring. Its peers then know its
// distance.
constexpr int kTrialEpochs = 8;

}  // namespace

std::vector<Contact*> Nearness::choose(std::span<Contact* const> listed, std::size_t places,
                                       const DistanceOf& distance_m, double ranging_reach_m) {
  for (Contact* contact : listed) contact->listed_epochs = std::min(contact->listed_epochs + 1, kTrialEpochs);
  const auto neighbours = static_cast<double>(listed.size());
  reach_m_ = std::max(reach_m_ * kReachMemory, ranging_reach_m);
  const int short_epochs = std::exchange(short_epochs_, 0);
  const bool was_short = short_epochs == kShortEpochs;
  const double fifth = neighbours / kNeighboursPerWrong;
  const double room = static_cast<double>(places) * (std::exchange(is_choosing_, false) ? kHysteresis : 1);
  if (listed.size() <= places || fifth > kMostWrongShareIfShort * room) return {};

  double in_reach = 0;
  std::vector<std::pair<double, Contact*>> known;
  std::vector<Contact*> on_trial;
  for (Contact* contact : listed) {
    if (const std::optional<double> metres = distance_m(contact->id)) {
      in_reach += *metres <= reach_m_ ? 1 : 0;
      known.emplace_back(*metres * (contact->chosen || contact->group.joined ? kPeerDistanceShare : 1),
                         contact);
    } else if (contact->listed_epochs < kTrialEpochs) {
      on_trial.push_back(contact);
    }
  }
  // Random peers give a fair sample of the distances. A choice of near peers leaves the far ones unknown.
  if (in_reach < kShortShare * (was_short ? neighbours : static_cast<double>(known.size())))
    short_epochs_ = std::min(short_epochs + 1, kShortEpochs);
  const bool is_short = short_epochs_ == kShortEpochs;
  if (!is_short && room - fifth < std::max(kLeastSoundPlaces, fifth)) return {};
  is_choosing_ = true;

  std::ranges::stable_sort(known, {}, &std::pair<double, Contact*>::first);
  std::ranges::sort(on_trial, {}, &Contact::ring_rank);
  std::vector<Contact*> order;
  order.reserve(known.size() + on_trial.size());
  for (const auto& [metres, contact] : known) order.push_back(contact);
  for (Contact* contact : on_trial)
    order.insert(order.begin() + std::min<std::ptrdiff_t>(contact->ring_rank, std::ssize(order)), contact);
  // Some of the nearest refuse, so a few more are named than there are places for them.
  const double near_places = (is_short ? 1 : kNearShare) * static_cast<double>(places + kIncumbentBonus);
  order.resize(std::min(order.size(), static_cast<std::size_t>(near_places)));
  return order;
}

}  // namespace canopy::link
