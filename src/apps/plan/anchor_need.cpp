#include "plan/anchor_need.h"

#include <fmt/format.h>

#include <utility>

#include "world/world.h"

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

world::AnchorLayout other(world::AnchorLayout layout) {
  return layout == world::AnchorLayout::kRim ? world::AnchorLayout::kFloor : world::AnchorLayout::kRim;
}

std::string_view in_words(world::AnchorLayout layout) {
  return layout == world::AnchorLayout::kRim ? "evenly on its rim" : "all over its floor";
}

// The ladder's last case, with the number of anchors that each venue needs.
Case advised_case(const Request& request, const std::vector<Case>& ladder) {
  const std::vector<AnchorNeed> needs = anchor_needs(request, ladder);
  const Case& last = ladder.back();
  Case advised{last.scenario, last.changes, last.venues, std::vector<Sky>(last.skies.size()), last.setting};
  for (std::size_t k = 0; k < advised.setting.venues.size(); ++k)
    advised.setting.venues[k].anchors = needs[k].anchors;
  return advised;
}

// A broken promise in any further run fails the plan too.
void add_faults(const Case& further, std::string_view label, Case& to) {
  for (std::size_t k = 0; k < further.skies.size(); ++k) {
    for (const std::string& fault : further.skies[k].faults)
      to.skies[k].faults.push_back(fmt::format("{}: {}", label, fault));
  }
}

// Each rate was measured with as many anchors in every venue, and may be owed to a neighbour's.
void try_advice(const Request& request, std::vector<Case>& ladder,
                const std::function<void(std::size_t, std::size_t)>& progress) {
  const std::vector<AnchorNeed> needs = anchor_needs(request, ladder);
  Case advised = advised_case(request, ladder);
  std::vector<world::Venue>& venues = advised.setting.venues;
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
  add_faults(advised, "with the advised anchors", ladder.back());
  ladder.back().as_advised.push_back(std::move(advised));
}

void try_options(const Request& request, std::vector<Case>& ladder,
                 const std::function<void(std::size_t, std::size_t)>& progress) {
  const Case advised = advised_case(request, ladder);
  Case& last = ladder.back();
  if (std::ranges::any_of(advised.setting.venues, &world::Venue::anchors)) {
    for (world::Venue& venue : last.in_other_layout.emplace_back(advised).setting.venues)
      venue.anchor_layout = other(venue.anchor_layout);
    run_cases(request, last.in_other_layout, progress);
    add_faults(last.in_other_layout.front(), "with the anchors' other layout", last);
  }
  if (const world::BulletinSettings& bulletin = advised.setting.bulletin;
      bulletin.reach > 0 && !bulletin.all_clear) {
    last.with_roof.emplace_back(advised).setting.bulletin.all_clear = true;
    run_cases(request, last.with_roof, progress);
    add_faults(last.with_roof.front(), "with a roof receiver", last);
  }
}

void take_options(const Case& last, std::span<AnchorNeed> needs) {
  for (const Case& roofed : last.with_roof) {
    for (AnchorNeed& need : needs) need.roof_rate = good_fix_rate(roofed, need.venue);
  }
  if (last.in_other_layout.empty()) return;
  world::Scenario setting = last.setting;
  for (std::size_t k = 0; k < setting.venues.size(); ++k) {
    setting.venues[k].anchors = needs[k].anchors;
    needs[k].layout = setting.venues[k].anchor_layout;
    if (needs[k].anchors > 0)
      needs[k].other_layout_rate = good_fix_rate(last.in_other_layout.front(), needs[k].venue);
  }
  const world::World world(setting);
  for (const world::Site& site : world.population().sites) {
    std::vector<gnss::Geodetic>& places = needs[site.venue].places;
    if (!places.empty()) continue;
    for (const world::Anchor& anchor : world.anchors().at(site.index))
      places.push_back(gnss::to_geodetic(anchor.signed_ecef));
  }
}

std::string describe_options(const AnchorNeed& need) {
  std::string text;
  if (need.other_layout_rate) {
    text += fmt::format(" They stand {}, and would give {:.1f}% {}.", in_words(need.layout),
                        100 * *need.other_layout_rate, in_words(other(need.layout)));
  }
  if (need.roof_rate)
    text += fmt::format(" With a roof receiver's all-clear it has {:.1f}%.", 100 * *need.roof_rate);
  return text;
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
  for (std::vector<Case>& ladder : ladders) {
    try_advice(request, ladder, progress);
    try_options(request, ladder, progress);
  }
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
    take_options(one, std::span(needs).last(one.venues.size()));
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
               "{}, falls short: its best is {:.1f}% good fixes, with {} anchors. Up to {} were tried{}.",
               where, 100 * need.good_fix_rate, anchors, need.most_tried,
               need.most_tried == kCounts.back() ? "" : ", since narrower bounds alone would not be enough") +
           describe_options(need);
  }
  return fmt::format("{}, needs {} anchors, and then has {:.1f}% good fixes.", where, anchors,
                     100 * need.good_fix_rate) +
         (need.harmful.empty()
              ? ""
              : fmt::format(" It falls short again with {}.", fmt::join(need.harmful, ", "))) +
         describe_options(need);
}

}  // namespace canopy::plan
