// Finds how many anchors each venue needs for a good-fix rate, where they do best, and what a roof receiver
// would add.
#pragma once

#include "plan/plan.h"

namespace canopy::plan {

// As run_plan, with ever more anchors in every venue, until each has `request.anchors_for` or cannot gain it.
std::vector<Case> run_with_more_anchors(const Request& request,
                                        const std::function<void(std::size_t, std::size_t)>& progress);

struct AnchorNeed {
  std::string scenario;
  std::string changes;  // but for the anchors
  std::string venue;
  int anchors = 0;  // the fewest that reached the rate, or else those that came nearest
  double good_fix_rate = 0;
  double best_rate = 0;  // with the most tried, if no bound were too wide
  bool is_met = false;
  int most_tried = 0;
  std::vector<int> harmful;  // larger numbers, with which the rate was lost again

  // Where they stand, in the venue's first copy.
  world::AnchorLayout layout = world::AnchorLayout::kRim;
  std::vector<gnss::Geodetic> places{};
  // The good-fix rates with that many in the other layout, and with a roof receiver too, if those were tried.
  std::optional<double> other_layout_rate{};
  std::optional<double> roof_rate{};
};

// Of what run_with_more_anchors returned. Empty unless the request asks for a rate.
std::vector<AnchorNeed> anchor_needs(const Request& request, std::span<const Case> cases);
std::string describe(const AnchorNeed& need);

}  // namespace canopy::plan
