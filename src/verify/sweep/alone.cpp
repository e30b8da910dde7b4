#include "sweep/alone.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/promises.h"

namespace canopy::sweep {
namespace {

using world::EventKind;

// What the promise allows.
constexpr double kFindingOutAtStartS = 20;
constexpr double kFindingOutAfterChangeS = 3;
constexpr double kWitnessesToDoubt = 3;

// What chance allows. Lost fixes are judged by McNemar's test. Errors stay alike for about ten seconds, so a
// percentile needs many fixes and a margin; a bound hardly depends on the noise.
constexpr double kLostFixSigmas = 3.5;
constexpr std::size_t kFixesToJudgeErrors = 150;
constexpr double kErrorRatio = 1.25;
constexpr double kErrorMarginM = 1;
constexpr std::uint64_t kFixesToJudgeBounds = 20;
constexpr double kBoundRatio = 1.25;

bool corrupts(const world::Event& event) {
  return world::moves_signal(event) || event.kind == EventKind::kBadRanging ||
         event.kind == EventKind::kForge;
}

// Whether witnesses that it has drawn may contradict a device, or have no grids to show.
bool gives_cause_to_refuse(const world::Event& event) {
  return corrupts(event) || event.kind == EventKind::kDisk || event.kind == EventKind::kReflection ||
         event.kind == EventKind::kCarry;
}

enum class Owed { kNothing, kFix, kFixAndBound };

Owed owed_at(const world::World& world, const world::Device& device, double time_s) {
  if (time_s < device.started_s(time_s + 1) + kFindingOutAtStartS) return Owed::kNothing;
  const std::vector<world::Event>& events = world.scenario().events;
  const std::vector<DeviceId> neighbours = world.neighbours(device.id(), time_s);
  const auto recent = [&](double edge_s) {
    return edge_s < time_s + 1 && time_s < edge_s + kFindingOutAfterChangeS;
  };
  bool cause_to_refuse = false;
  for (int index = 0; index < std::ssize(events); ++index) {
    const world::Event& event = events[index];
    const auto drawn = [&](DeviceId id) { return world.device(id).drawn_by(index); };
    if (event.at_s >= time_s + 1 || (!drawn(device.id()) && std::ranges::none_of(neighbours, drawn)))
      continue;
    if ((corrupts(event) && drawn(device.id())) || recent(event.at_s) || recent(event.end_s()))
      return Owed::kNothing;
    cause_to_refuse = cause_to_refuse || (event.active(time_s) && gives_cause_to_refuse(event));
  }
  if (world::count_witnesses(world, device, time_s) < kWitnessesToDoubt) return Owed::kFixAndBound;
  return cause_to_refuse ? Owed::kNothing : Owed::kFix;
}

// Of the seconds in which both runs have a fix.
struct Errors {
  check::Histogram pooled_m;
  check::Histogram solo_m;
};

void compare_device(const world::World& world, DeviceId id, const check::Seconds& pooled,
                    const check::Seconds& solo, Errors& errors, check::Tally& tally) {
  double lost = 0;
  double gained = 0;
  Epoch first_lost = 0;
  check::Histogram bound_ratios;
  for (const auto& [epoch, alone] : solo) {
    const check::Second& among = pooled.at(epoch);
    if (!alone.covered || !alone.running || (!alone.fix && !among.fix)) continue;
    const Owed owed = owed_at(world, world.device(id), static_cast<double>(epoch - world.first_epoch()));
    if (owed == Owed::kNothing) continue;
    if (!among.fix) {
      if (lost++ == 0) first_lost = epoch;
    } else if (!alone.fix) {
      ++gained;
    } else {
      errors.pooled_m.add(among.error_h_m);
      errors.solo_m.add(alone.error_h_m);
      if (owed == Owed::kFixAndBound) bound_ratios.add(among.bound_h_m / alone.bound_h_m);
    }
  }
  if (lost - gained > kLostFixSigmas * std::sqrt(lost + gained)) {
    tally.breach(
        check::promise::kNeverWorse,
        fmt::format("device {} lost {} of its solo fixes and gained {}; the first at {} s, with {}", id, lost,
                    gained, first_lost - world.first_epoch(), pooled.at(first_lost).reason));
  }
  if (bound_ratios.count() >= kFixesToJudgeBounds && bound_ratios.percentile(50) > kBoundRatio) {
    tally.breach(check::promise::kNeverWorse,
                 fmt::format("device {} has {:.2f} times its solo bound, with under three witnesses", id,
                             bound_ratios.percentile(50)));
  }
}

}  // namespace

void check_never_worse(const world::World& world, const SecondsByDevice& pooled, const SecondsByDevice& solo,
                       check::Tally& tally) {
  std::map<std::string, Errors> by_venue;
  for (const auto& [id, alone] : solo) {
    if (std::ranges::none_of(alone, [](const auto& entry) { return entry.second.fix; })) continue;
    compare_device(world, id, pooled.at(id), alone, by_venue[world.device(id).venue().name], tally);
  }
  for (const auto& [venue, errors] : by_venue) {
    const double pooled_m = errors.pooled_m.percentile(95);
    const double solo_m = errors.solo_m.percentile(95);
    if (errors.solo_m.count() >= kFixesToJudgeErrors && pooled_m > kErrorRatio * solo_m + kErrorMarginM) {
      tally.breach(
          check::promise::kNeverWorse,
          fmt::format("in {} the p95 error is {:.1f} m, and {:.1f} m alone", venue, pooled_m, solo_m));
    }
  }
}

}  // namespace canopy::sweep
