#include "link/nearness.h"

#include <utility>

namespace canopy::link {
namespace {

constexpr std::size_t kNeighboursPerWrong = 5;
// Peers are chosen by distance only while the wrong fifth would fill no more than this share of the places.
constexpr double kMostWrongShare = 0.9;
// Once they are chosen by distance, that share may be this many times larger.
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
  const bool was_by_distance = short_epochs == kShortEpochs;
  const double slack = was_by_distance ? kHysteresis : 1;
  if (listed.size() <= places ||
      neighbours / kNeighboursPerWrong > slack * kMostWrongShare * static_cast<double>(places))
    return {};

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
  // By lot, the known distances are a fair sample. By distance, it is the far ones that become unknown.
  if (in_reach < kShortShare * (was_by_distance ? neighbours : static_cast<double>(known.size())))
    short_epochs_ = std::min(short_epochs + 1, kShortEpochs);
  if (short_epochs_ < kShortEpochs) return {};

  std::ranges::stable_sort(known, {}, &std::pair<double, Contact*>::first);
  std::ranges::sort(on_trial, {}, &Contact::ring_rank);
  std::vector<Contact*> order;
  order.reserve(known.size() + on_trial.size());
  for (const auto& [metres, contact] : known) order.push_back(contact);
  for (Contact* contact : on_trial)
    order.insert(order.begin() + std::min<std::ptrdiff_t>(contact->ring_rank, std::ssize(order)), contact);
  // Those that are far by their distance come no sooner than those whose distance is unknown.
  order.resize(std::min(order.size(), places + kIncumbentBonus));
  return order;
}

}  // namespace canopy::link
