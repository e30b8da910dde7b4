#include "plan/anchor_need.h"

#include <fmt/format.h>

#include <utility>

namespace canopy::plan {
namespace {

constexpr std::array kCounts{0, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, world::kMaxAnchorsInVenue};
constexpr std::string_view kKey = "venue.anchors=";

double best_rate(const Figures& figures) {
  double rate = figures["good_fix_rate"];
  for (const auto& [cause, share] : figures.limits) rate += cause.starts_with("bound over") ? share : 0;
  return rate;
}

double good_fix_rate(const Case& one, const std::string& venue) {
  return one.figures(venue, &Sky::pooled)["good_fix_rate"];
}

// The nearest venue that has fewer anchors than when `venue` reached its rate, or else `venue` itself.
world::Venue& next_to_equip(std::span<world::Venue> venues, const world::Venue& venue, int measured_with) {
  return *std::ranges::min_element(venues, {}, [&](const world::Venue& other) {
    return std::tuple(other.anchors >= measured_with,
                      std::hypot(other.east_m - venue.east_m, other.north_m - venue.north_m),
                      &other != &venue);
  });
}

// Each rate was measured with as many anchors in every venue, and may be owed to a neighbour's.
void try_advice(const Request& request, std::vector<Case>& ladder,
                const std::function<void(std::size_t, std::size_t)>& progress) {
  const std::vector<AnchorNeed> needs = anchor_needs(request, ladder);
  Case advised = ladder.back();
  std::vector<world::Venue>& venues = advised.setting.venues;
  for (std::size_t k = 0; k < venues.size(); ++k) venues[k].anchors = needs[k].anchors;
  if (std::ranges::count(venues, venues.front().anchors, &world::Venue::anchors) == std::ssize(venues))
    return;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    run_cases(request, {&advised, 1}, progress);
    for (std::size_t k = 0; k < venues.size(); ++k) {
      if (!needs[k].is_met || good_fix_rate(advised, needs[k].venue) >= request.anchors_for) continue;
      int& anchors = next_to_equip(venues, venues[k], needs[k].anchors).anchors;
      if (anchors == kCounts.back()) continue;
      anchors = *std::ranges::upper_bound(kCounts, anchors);
      has_grown = true;
    }
  }
  for (std::size_t k = 0; k < advised.skies.size(); ++k) {
    for (const std::string& fault : advised.skies[k].faults)
      ladder.back().skies[k].faults.push_back("with the advised anchors: " + fault);
  }
  ladder.back().as_advised.push_back(std::move(advised));
}

// The guests come after the venues, and have no anchors of their own.
void take_advice(const Request& request, const Case& advised, std::span<AnchorNeed> needs) {
  for (std::size_t k = 0; k < advised.setting.venues.size(); ++k) {
    AnchorNeed& need = needs[k];
    need.anchors = advised.setting.venues[k].anchors;
    need.good_fix_rate = good_fix_rate(advised, need.venue);
    need.is_met = need.good_fix_rate >= request.anchors_for;
    need.most_tried = std::max(need.most_tried, need.anchors);
    std::erase_if(need.harmful, [&](int count) { return count <= need.anchors; });
  }
}

}  // namespace

std::vector<Case> run_with_more_anchors(const Request& request,
                                        const std::function<void(std::size_t, std::size_t)>& progress) {
  const auto sets = [&](std::string_view key) {
    return std::ranges::any_of(request.sets,
                               [&](const std::string& set) { return set.find(key) != std::string::npos; });
  };
  if (sets(".anchors="))
    throw InputError("--anchors-for chooses the anchors itself; leave them out of --set");
  const bool lacks_lists =
      !sets("bulletin.reach=") && std::ranges::any_of(request.scenarios, [](const auto& file) {
        return world::load_scenario(file).bulletin.reach == 0;
      });

  std::vector<std::vector<Case>> ladders;  // one for each scenario and combination of the other keys
  const auto all_cases = [&] {
    std::vector<Case> cases;
    for (const std::vector<Case>& ladder : ladders) std::ranges::copy(ladder, std::back_inserter(cases));
    return cases;
  };
  for (const int count : kCounts) {
    Request rung = request;
    if (lacks_lists) rung.sets.emplace_back("bulletin.reach=1");
    rung.sets.push_back(fmt::format("{}{}", kKey, count));
    std::vector<Case> run = run_plan(rung, progress);
    ladders.resize(run.size());
    for (std::size_t index = 0; index < run.size(); ++index) ladders[index].push_back(std::move(run[index]));
    const auto needs_more = [&](const AnchorNeed& need) {
      return !need.is_met && need.best_rate >= request.anchors_for;
    };
    if (std::ranges::none_of(anchor_needs(request, all_cases()), needs_more)) break;
  }
  for (std::vector<Case>& ladder : ladders) try_advice(request, ladder, progress);
  return all_cases();
}

std::vector<AnchorNeed> anchor_needs(const Request& request, std::span<const Case> cases) {
  std::vector<AnchorNeed> needs;
  if (!request.anchors_for) return needs;
  for (const Case& one : cases) {
    const int anchors = one.setting.venues.front().anchors;
    if (anchors == kCounts.front()) needs.resize(needs.size() + one.venues.size());
    const std::string changes = one.changes.substr(0, std::max<std::size_t>(one.changes.rfind(kKey), 1) - 1);
    for (std::size_t index = 0; AnchorNeed & need : std::span(needs).last(one.venues.size())) {
      const std::string& venue = one.venues[index++];
      const Figures figures = one.figures(venue, &Sky::pooled);
      const double rate = figures["good_fix_rate"];
      const bool is_met = rate >= *request.anchors_for;
      if (need.is_met && !is_met) need.harmful.push_back(anchors);
      if (anchors == kCounts.front() || (!need.is_met && rate > need.good_fix_rate))
        need = {one.scenario, changes, venue, anchors, rate, 0, is_met, 0, {}};
      need.best_rate = best_rate(figures);
      need.most_tried = anchors;
    }
    for (const Case& advised : one.as_advised)
      take_advice(request, advised, std::span(needs).last(one.venues.size()));
  }
  return needs;
}

std::string describe(const AnchorNeed& need) {
  const std::string where = fmt::format("{}{}{}, venue {}", need.scenario, need.changes.empty() ? "" : " ",
                                        need.changes, need.venue);
  if (std::isnan(need.good_fix_rate))
    return where + ", has no seconds to count, so no need of anchors shows.";
  const std::string anchors = need.anchors == 0 ? "no" : std::to_string(need.anchors);
  if (!need.is_met) {
    return fmt::format(
        "{}, falls short: its best is {:.1f}% good fixes, with {} anchors. Up to {} were tried{}.", where,
        100 * need.good_fix_rate, anchors, need.most_tried,
        need.most_tried == kCounts.back() ? "" : ", since narrower bounds alone would not be enough");
  }
  return fmt::format("{}, needs {} anchors, and then has {:.1f}% good fixes.", where, anchors,
                     100 * need.good_fix_rate) +
         (need.harmful.empty()
              ? ""
              : fmt::format(" It falls short again with {}.", fmt::join(need.harmful, ", ")));
}

}  // namespace canopy::plan
