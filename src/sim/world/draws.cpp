#include "world/draws.h"

#include <map>
#include <numeric>

#include "world/anchors.h"
#include "world/transfer.h"

namespace canopy::world {
namespace {

using Members = std::vector<std::size_t>;  // as indices in Population::members

bool draws_newcomer(const Event& event, const Member& member) {
  return event.active(member.enter_s) && event.kind != EventKind::kKill && event.kind != EventKind::kPause &&
         event.kind != EventKind::kClockJump;
}

// A guest has no signal to move.
bool may_draw(const Event& event, const Member& member) {
  if (!member.guest) return event.among != Among::kGuests;
  return event.among != Among::kReceivers && event.kind != EventKind::kLiar &&
         event.kind != EventKind::kRepeater;
}

// A share of those who are in each of its sites at its start, and of those who enter while it lasts.
// Receivers and guests each give their own share.
Members draw_by_lot(const Scenario& scenario, const Population& population, int index) {
  const Event& event = scenario.events[index];
  const Key key = Key(scenario.seed).with("event").with(index);
  std::vector<bool> applies(population.sites.size());
  for (const Site& site : population.sites)
    applies[site.index] = event.applies_to(scenario.venues[site.venue]);
  std::map<std::pair<int, bool>, std::vector<std::pair<double, std::size_t>>> lots_by_site;
  Members drawn;
  for (std::size_t k = 0; k < population.members.size(); ++k) {
    const Member& member = population.members[k];
    const int site = member.site_at(event.at_s);
    if (!applies[site] || !may_draw(event, member)) continue;
    const double lot = key.with(k + 1).uniform();
    if (member.present(event.at_s)) {
      lots_by_site[{site, member.guest}].emplace_back(lot, k);
    } else if (draws_newcomer(event, member) && lot < event.share) {
      drawn.push_back(k);
    }
  }
  for (auto& [site, lots] : lots_by_site) {
    std::ranges::sort(lots);
    lots.resize(std::max<std::size_t>(1, std::lround(event.share * static_cast<double>(lots.size()))));
    for (const auto& [lot, k] : lots) drawn.push_back(k);
  }
  return drawn;
}

Members draw_from_group(const Event& event, const Population& population, Members group) {
  std::erase_if(group, [&](std::size_t k) {
    const Member& member = population.members[k];
    return !may_draw(event, member) || (!member.present(event.at_s) && !draws_newcomer(event, member));
  });
  return group;
}

void add_crowd(const Population& population, int crowd, Members& group) {
  for (std::size_t k = 0; k < population.members.size(); ++k) {
    if (std::ranges::count(population.members[k].events, crowd) > 0) group.push_back(k);
  }
}

}  // namespace

// In order of time, since a transfer changes who is in a venue, and a group's first event says who is in it.
void draw_events(const Scenario& scenario, Population& population) {
  const auto start_of = [&](int index) { return std::pair(scenario.events[index].at_s, index); };
  std::vector<int> order(scenario.events.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, start_of);
  std::map<std::string, Members> groups;
  for (const int index : order) {
    const Event& event = scenario.events[index];
    if (event.at_s >= scenario.duration_s) break;
    if (draws_anchors(event) || event.kind == EventKind::kStorm) continue;
    if (event.kind == EventKind::kCrowd) {
      if (!event.group.empty()) add_crowd(population, index, groups[event.group]);
      continue;
    }
    const auto group = groups.find(event.group);
    const Members drawn = group == groups.end() ? draw_by_lot(scenario, population, index)
                                                : draw_from_group(event, population, group->second);
    if (!event.group.empty()) groups.try_emplace(event.group, drawn);
    for (const std::size_t k : drawn) {
      Member& member = population.members[k];
      member.events.push_back(static_cast<std::uint16_t>(index));
      if (event.kind == EventKind::kTransfer) add_move(scenario, population.sites, index, member);
    }
  }
  for (Member& member : population.members) std::ranges::sort(member.events, {}, start_of);
}

}  // namespace canopy::world
