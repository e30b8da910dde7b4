// Finds how many anchors each venue needs for a good-fix rate.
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
};

// Of what run_with_more_anchors returned. Empty unless the request asks for a rate.
std::vector<AnchorNeed> anchor_needs(const Request& request, std::span<const Case> cases);
std::string describe(const AnchorNeed& need);

}  // namespace canopy::plan
