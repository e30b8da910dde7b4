#include "hunt/threats.h"

#include <fmt/format.h>

#include <algorithm>

#include "hunt/faults.h"
#include "hunt/setting.h"
#include "sweep/daemon_inputs.h"
#include "sweep/riders_day.h"

namespace canopy::hunt {
namespace {

struct Threat {
  std::string_view name;
  void (Faults::*add)();
  bool needs_ten;  // it needs a hall: the envelope covers most only among ten sound neighbours
};

constexpr std::string_view kNarrowRide = "narrow_ride";

constexpr auto kThreats = std::to_array<Threat>({
    {"noise", &Faults::nothing, false},
    {"satellites", &Faults::reflections, false},
    {"interference", &Faults::interference, false},
    {"liars", &Faults::liars, true},
    {"forgers", &Faults::forgers, true},
    {"repeater", &Faults::repeater, true},
    {"ranges", &Faults::ranges, true},
    {"time", &Faults::time, false},
    {"barometer", &Faults::barometer, false},
    {"ride", &Faults::ride, false},
    {"assistance", &Faults::assistance, false},
    {kAlone, &Faults::nothing, false},
    {"train", &Faults::train, true},
    {"partition", &Faults::partition, true},
    {"channel", &Faults::channel, true},
    {"short_ranging", &Faults::short_ranging, true},
    {"restart", &Faults::restart, true},
    {"overlap", &Faults::overlap, true},
    {"faint_repeater", &Faults::faint_repeater, true},
    {"hop", &Faults::hop, true},
    {"felt_ride", &Faults::felt_ride, true},
    {"calm_ride", &Faults::calm_ride, true},
    {"first_fix", &Faults::first_fix, true},
    {"overload", &Faults::overload, true},
    {"bulletins", &Faults::bulletins, true},
    {"storm", &Faults::storm, false},
    {"anchors", &Faults::anchors, false},
    {"guests", &Faults::guests, true},
    {"all_clear", &Faults::all_clear, false},
    {"rooms", &Faults::rooms, false},
    {kNarrowRide, &Faults::narrow_ride, true},
});

Shape draw_shape(Genome& genome, const Threat& threat, bool small) {
  const int few = threat.needs_ten ? 0 : 15;
  const int alone = threat.name == kAlone ? 0 : few;
  return static_cast<Shape>(
      genome.pick("shape", {35, 10, 6, 8, 10, small ? 0 : 8, threat.needs_ten ? 8 : 15, few, alone}));
}

// From the first instant, during the cold start, or once all has settled; and briefly, or to the end.
world::Interval draw_span(Genome& genome, double duration_s) {
  constexpr std::array<world::Interval, 3> kStartsS{{{0, 0}, {1, 10}, {11, 30}}};
  const world::Interval starts_s = kStartsS[genome.pick("onset class", {3, 1, 6})];
  const double from_s =
      std::min(genome.uniform("onset", starts_s.low, starts_s.high), std::round(duration_s * 0.6));
  const double rest_s = duration_s - from_s;
  return {from_s,
          from_s + (genome.chance("lasts to the end", 0.7) ? rest_s : genome.scale("lasts", 0.5, rest_s))};
}

// Many wrong fixes come as a fault starts or ends, and each spell draws its own devices, direction and
// instant.
std::vector<world::Interval> draw_spells(Genome& genome, world::Interval span_s) {
  constexpr int kMostSpells = 25;
  if (genome.chance("is one spell", 0.6)) return {span_s};
  const double period_s = genome.scale("spell period", 4, 25);
  const double for_s = (period_s - 1) * genome.uniform("spell share", 0.15, 0.85);
  std::vector<world::Interval> spells_s;
  for (int k = 0; k < kMostSpells && span_s.low + k * period_s < span_s.high; ++k) {
    const double from_s =
        std::round(100 * (span_s.low + k * period_s + (k == 0 ? 0 : world::Key(k).uniform()))) / 100;
    spells_s.push_back({from_s, from_s + for_s});
  }
  return spells_s;
}

}  // namespace

std::vector<std::string> threat_names() {
  std::vector<std::string> names;
  names.reserve(kThreats.size());
  for (const Threat& threat : kThreats) names.emplace_back(threat.name);
  return names;
}

void require_threat(std::string_view name) {
  if (std::ranges::find(kThreats, name, &Threat::name) == kThreats.end())
    throw InputError(
        fmt::format("\"{}\" is not a threat; the threats are {}", name, fmt::join(threat_names(), ", ")));
}

world::Scenario aimed_scenario(std::string_view name, std::span<const std::string> others, Genome& genome,
                               gnss::SystemSet systems, int size) {
  require_threat(name);
  const auto* threat = std::ranges::find(kThreats, name, &Threat::name);
  const bool minutes = genome.chance("lasts minutes", 0.12);
  world::Scenario scenario = draw_setting(genome, draw_shape(genome, *threat, minutes), systems, minutes);
  double devices = 0;
  for (const world::Venue& venue : scenario.venues) devices += venue.devices.high * venue.copies;
  const double shortest_s = name == kAlone ? 50 : 16;
  scenario.duration_s = minutes ? std::round(genome.scale("minutes", 120, 600))
                                : std::clamp(std::round(size / devices), shortest_s, 600.0);
  // A device that fixes well by itself has the most to lose.
  if (name == kAlone) {
    const double level_dbhz = genome.integer("solo level", 22, 42);
    scenario.venues.back().cn0_dbhz = {level_dbhz, level_dbhz + 5};
    const double hall_dbhz = genome.integer("weak hall level", -15, 20);
    if (genome.chance("has weak hall", 0.6)) scenario.venues.front().cn0_dbhz = {hall_dbhz, hall_dbhz + 5};
  }

  const world::Interval span_s = draw_span(genome, scenario.duration_s);
  for (const world::Interval spell_s : draw_spells(genome, span_s))
    (Faults(genome, scenario, spell_s).*threat->add)();
  // Any further fault would widen the bounds that this threat is aimed at.
  if (name == kNarrowRide) return scenario;
  Faults faults(genome, scenario, span_s);
  if (genome.chance("has second threat", 0.3)) {
    const Threat& second = *std::ranges::find(
        kThreats, others[genome.integer("second threat", 0, static_cast<int>(others.size()) - 1)],
        &Threat::name);
    if (second.add != threat->add && second.name != kNarrowRide) (faults.*second.add)();
  }
  const int covers = genome.pick("covers", {5, 3, 2});
  for (int k = 0; k < covers; ++k) faults.cover(fmt::format("cover {}", k));
  if (genome.chance("has a daemon's inputs", 0.5)) {
    sweep::Dice dice(world::Key(genome.integer("daemon's inputs", 0, 999'999)));
    sweep::draw_daemon_inputs(dice, scenario);
    sweep::draw_outage(dice, scenario);
  } else if (genome.chance("has the daemon's limits", sweep::kOtherLimitsShare)) {
    sweep::use_daemon_limits(scenario);
  }
  if (genome.chance("is a rider's day", sweep::kRidersDayShare)) {
    sweep::Dice dice(world::Key(genome.integer("rider's day", 0, 999'999)));
    sweep::draw_riders_day(dice, scenario);
  }
  scenario.device.accelerometer |= genome.chance("has accelerometers", sweep::kAccelerometerShare);
  return scenario;
}

}  // namespace canopy::hunt
