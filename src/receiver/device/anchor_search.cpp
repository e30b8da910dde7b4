#include "device/anchor_search.h"

#include <algorithm>

#include "positioning/fix.h"

namespace canopy::device {
namespace {

// Within these distances, venues are about equally likely, and so are the anchors of one.
constexpr double kVenueScaleM = 300;
constexpr double kAnchorScaleM = 30;

struct Venue {
  double weight = 0;
  std::vector<std::pair<DeviceId, double>> anchors;  // with their weights
};

std::map<int, Venue> weigh(const ListedAnchors& listed, const AnchorSearch::Clues& clues,
                           const std::function<bool(DeviceId)>& may_try) {
  std::map<int, Venue> venues;
  for (const auto& [id, disc] : listed) {
    const double likely_m = (disc.ecef - clues.likely_ecef).norm();
    const double assisted_m = std::max((disc.ecef - clues.assisted_ecef).norm(), clues.assisted_limit_m / 2);
    if (!(std::min(likely_m, assisted_m - clues.assisted_limit_m) < kWidestBoundM) || !may_try(id)) continue;
    const auto weight = [&](double scale_m) {
      return 1 / square(likely_m + scale_m) + 1 / square(assisted_m + scale_m);
    };
    Venue& venue = venues[disc.list];
    venue.weight = std::max(venue.weight, weight(kVenueScaleM));
    venue.anchors.emplace_back(id, weight(kAnchorScaleM));
  }
  return venues;
}

}  // namespace

std::vector<DeviceId> AnchorSearch::next(const ListedAnchors& listed, const Clues& clues,
                                         std::span<const integrity::AnchorDisc> heard, int count,
                                         const std::function<bool(DeviceId)>& may_try) {
  if (count <= 0) return {};
  std::map<int, Venue> venues = weigh(listed, clues, may_try);
  // An anchor that answers may have been stolen, so the other venues keep their half.
  double all = 0;
  for (const auto& [list, venue] : venues) all += venue.weight;
  for (const integrity::AnchorDisc& disc : heard) {
    if (venues.contains(disc.list)) venues.at(disc.list).weight = all;
  }

  std::vector<DeviceId> chosen;
  while (std::ssize(chosen) < count && !venues.empty()) {
    ++tries_;
    const auto venue = std::ranges::max_element(venues, {}, [&](const auto& entry) {
      return static_cast<double>(tries_ - list_tried_[entry.first]) * entry.second.weight;
    });
    auto& anchors = venue->second.anchors;
    const auto anchor = std::ranges::max_element(anchors, {}, [&](const auto& entry) {
      return static_cast<double>(tries_ - anchor_tried_[entry.first]) * entry.second;
    });
    list_tried_[venue->first] = anchor_tried_[anchor->first] = tries_;
    chosen.push_back(anchor->first);
    anchors.erase(anchor);
    if (anchors.empty()) venues.erase(venue);
  }
  return chosen;
}

}  // namespace canopy::device
