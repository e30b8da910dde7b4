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
constexpr double kAssistanceShare = 0.1;  // that a device may add to its bound after losing ten witnesses

// What chance allows. The two runs are compared second by second, by McNemar's test. A device's errors stay
// alike for about ten seconds, which count as one trial. A bound hardly depends on the noise.
constexpr double kLostFixSigmas = 3.5;
constexpr double kErrorSigmas = 4;
constexpr Epoch kAlikeEpochs = 10;
constexpr std::uint64_t kFixesToJudgeBounds = 20;
constexpr double kBoundRatio = 1.25;

bool corrupts(const world::Event& event) {
  return world::moves_signal(event) || event.kind == EventKind::kBadRanging ||
         event.kind == EventKind::kForge;
}

// Whether the device has been corrupted itself, or may still be finding out about its start or about a
// change.
bool is_excused(const world::World& world, const world::Device& device, double time_s) {
  if (time_s < device.started_s(time_s + 1) + kFindingOutAtStartS) return true;
  const std::vector<world::Event>& events = world.scenario().events;
  const auto recent = [&](double edge_s) {
    return edge_s < time_s + 1 && time_s < edge_s + kFindingOutAfterChangeS;
  };
  for (int index = 0; index < std::ssize(events); ++index) {
    const world::Event& event = events[index];
    const auto drawn = [&](DeviceId id) { return world.device(id).drawn_by(index); };
    if (event.at_s < time_s + 1 && corrupts(event) && drawn(device.id())) return true;
    if ((recent(event.at_s) || recent(event.end_s())) &&
        (drawn(device.id()) || std::ranges::any_of(world.neighbours(device.id(), time_s), drawn)))
      return true;
  }
  return false;
}

// A witness is sound, so it contradicts a sound device only if a satellite reaches the two by different
// paths.
bool gives_cause_to_refuse(const world::Device& witness, const world::Device& device, double time_s) {
  return witness.latest_event(EventKind::kDisk, time_s) ||
         witness.signal_conditions(time_s).reflection_m != device.signal_conditions(time_s).reflection_m;
}

// What a device without witnesses may add to its solo bound, if it last had ten at `had_ten_s`.
double allowance_m(const world::World& world, const world::Device& device, std::optional<double> had_ten_s,
                   double time_s) {
  if (!had_ten_s || *had_ten_s < device.started_s(time_s)) return 0;
  const auto offset_m = [&](double at_s) -> Vec3 {
    const std::optional<int> event = device.latest_event(at_s, world::moves_assistance);
    if (!event) return Vec3::Zero();
    return world.scenario().events[*event].position_m * world.event_direction(*event);
  };
  return kAssistanceShare * world.scenario().assist.position_m +
         (offset_m(time_s) - offset_m(*had_ten_s)).norm();
}

// A second in which both runs have a fix.
struct PairedError {
  DeviceId device = 0;
  Epoch epoch = 0;
  double pooled_m = 0;
  double solo_m = 0;
};

double p95_m(std::vector<PairedError> errors, double PairedError::*run) {
  const auto rank = errors.begin() + (std::ssize(errors) - 1) * 95 / 100;
  std::ranges::nth_element(errors, rank, {}, run);
  return (*rank).*run;
}

// The pooled p95 is the larger if its errors pass the solo p95 more often than the solo errors do.
void compare_errors(const std::string& whose, const std::vector<PairedError>& errors, check::Tally& tally) {
  if (errors.empty()) return;
  const double solo_m = p95_m(errors, &PairedError::solo_m);
  std::map<std::pair<DeviceId, Epoch>, double> excess_by_trial;
  for (const PairedError& error : errors) {
    excess_by_trial[{error.device, error.epoch / kAlikeEpochs}] +=
        (error.pooled_m > solo_m ? 1 : 0) - (error.solo_m > solo_m ? 1 : 0);
  }
  double sum = 0;
  double squares = 0;
  for (const auto& [trial, excess] : excess_by_trial) {
    sum += excess;
    squares += square(excess);
  }
  if (sum <= kErrorSigmas * std::sqrt(squares)) return;
  tally.breach(check::promise::kNeverWorse,
               fmt::format("{} the p95 error is {:.1f} m, and {:.1f} m alone", whose,
                           p95_m(errors, &PairedError::pooled_m), solo_m));
}

// Returns the errors of the fixes that it owed and gave.
std::vector<PairedError> compare_device(const world::World& world, DeviceId id, const check::Seconds& pooled,
                                        const check::Seconds& solo, check::Tally& tally) {
  const world::Device& device = world.device(id);
  std::vector<PairedError> errors;
  double lost = 0;
  double gained = 0;
  Epoch first_lost = 0;
  std::optional<double> had_ten_s;
  std::optional<double> had_three_s;
  check::Histogram bound_ratios;
  for (const auto& [epoch, alone] : solo) {
    const check::Second& among = pooled.at(epoch);
    const auto time_s = static_cast<double>(epoch - world.first_epoch());
    const double witnesses = world::count_witnesses(world, device, time_s);
    if (witnesses >= world::kWitnessesNeeded) had_ten_s = time_s;
    if (witnesses >= kWitnessesToDoubt) had_three_s = time_s;
    if (!alone.covered || !alone.running || (!alone.fix && !among.fix) || is_excused(world, device, time_s))
      continue;
    if (!among.fix) {
      const auto objects = [&](const world::Device& other) {
        return gives_cause_to_refuse(other, device, time_s);
      };
      if (world::count_witnesses(world, device, time_s, objects) < kWitnessesToDoubt && lost++ == 0)
        first_lost = epoch;
    } else if (!alone.fix) {
      ++gained;
    } else {
      errors.push_back({id, epoch, among.error_h_m, alone.error_h_m});
      if (!had_three_s || time_s > *had_three_s + kFindingOutAfterChangeS)
        bound_ratios.add(among.bound_h_m / (alone.bound_h_m + allowance_m(world, device, had_ten_s, time_s)));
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
  compare_errors(fmt::format("at device {}", id), errors, tally);
  return errors;
}

}  // namespace

void check_never_worse(const world::World& world, const SecondsByDevice& pooled, const SecondsByDevice& solo,
                       check::Tally& tally) {
  std::map<std::string, std::vector<PairedError>> by_venue;
  for (const auto& [id, alone] : solo) {
    if (std::ranges::none_of(alone, [](const auto& entry) { return entry.second.fix; })) continue;
    std::ranges::copy(compare_device(world, id, pooled.at(id), alone, tally),
                      std::back_inserter(by_venue[world.device(id).venue().name]));
  }
  for (const auto& [venue, errors] : by_venue) compare_errors("in " + venue, errors, tally);
}

}  // namespace canopy::sweep
