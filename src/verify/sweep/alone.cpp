#include "sweep/alone.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/promises.h"
#include "world/envelope.h"

namespace canopy::sweep {
namespace {

// What the promise allows.
constexpr double kFindingOutAtStartS = 20;
constexpr double kFindingOutAfterChangeS = 3;
constexpr double kWitnessesToDoubt = 3;
constexpr double kAssistanceShare = 0.1;  // that a device may add to its bound after losing ten witnesses

// No grid can be synced in time for any fix.
constexpr double kFailingSyncMs = 1000;

// What chance allows. The two runs are compared second by second, by McNemar's test. A device's errors stay
// alike for about ten seconds, which count as one trial. A bound hardly depends on the noise.
constexpr double kShortfallSigmas = 3.5;
constexpr double kErrorSigmas = 4;
constexpr Epoch kAlikeEpochs = 10;
constexpr std::uint64_t kFixesToJudge = 20;
constexpr double kBoundRatio = 1.25;
// Other noise does not multiply a p95 error by this, nor the largest leap that a venue's bounds make alone.
constexpr double kBeyondChance = 3;
// Noise gives no device these reasons to refuse.
constexpr std::array kReasonsOfPeers{hal::Reason::kUnconfirmed, hal::Reason::kPeersDisagree,
                                     hal::Reason::kOwnSignalSuspect, hal::Reason::kNoGeometry};

bool is_recent(double change_s, double time_s) {
  return change_s < time_s + 1 && time_s < change_s + kFindingOutAfterChangeS;
}

// Whether the device has been corrupted itself, or may still be finding out about its start or about a
// change.
bool is_excused(const world::World& world, const world::Device& device, double time_s) {
  if (time_s < device.started_s(time_s + 1) + kFindingOutAtStartS) return true;
  const std::vector<world::Event>& events = world.scenario().events;
  for (int index = 0; index < std::ssize(events); ++index) {
    const world::Event& event = events[index];
    const auto drawn = [&](DeviceId id) { return world.device(id).drawn_by(index); };
    if (event.at_s < time_s + 1 && world::corrupts(event) && drawn(device.id())) return true;
    if ((is_recent(event.at_s, time_s) || is_recent(event.end_s(), time_s)) &&
        (drawn(device.id()) || std::ranges::any_of(world.neighbours(device.id(), time_s), drawn)))
      return true;
  }
  return false;
}

// A neighbour that comes or goes is a change too. In a crowd that is most of the time, so it excuses only
// what happens in a single second, and the tests of many seconds still count it.
bool has_new_neighbours(const world::World& world, DeviceId id, double time_s) {
  const std::vector<DeviceId> now = world.neighbours(id, time_s + 1);
  for (int back_s = 0; back_s <= kFindingOutAfterChangeS; ++back_s) {
    if (world.neighbours(id, time_s - back_s) != now) return true;
  }
  return false;
}

// A witness is sound, so it contradicts a sound device only if a satellite reaches the two by paths that
// differ by more than the envelope allows any venue.
bool gives_cause_to_refuse(const world::World& world, const world::Device& witness,
                           const world::Device& device, double time_s) {
  const world::ProcessConditions process = witness.process_conditions(time_s);
  const double usual_m = world::envelope_limits(world.scenario().systems).shared_excess_m;
  return process.disk_full || process.sync_ms >= kFailingSyncMs ||
         !std::ranges::equal(witness.signal_conditions(time_s).reflection_m,
                             device.signal_conditions(time_s).reflection_m,
                             [&](double a_m, double b_m) { return std::abs(a_m - b_m) <= usual_m; });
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

// The pair of bounds that is being compared.
struct Bounds {
  double check::Second::*h_m;
  double check::Second::*v_m;
  bool may_add_allowance;
};
constexpr Bounds kBounds{&check::Second::bound_h_m, &check::Second::bound_v_m, true};
// The allowance is for a signal that may have been moved, which these take to be sound.
constexpr Bounds kSoundBounds{&check::Second::sound_bound_h_m, &check::Second::sound_bound_v_m, false};

// A second in which the promise holds, and at least one run has a fix.
struct Owed {
  DeviceId device = 0;
  std::int64_t second = 0;  // of the run
  const check::Second* among = nullptr;
  const check::Second* alone = nullptr;
  bool may_widen = false;
  bool may_be_finding_out = false;
  double allowance_m = 0;
  Bounds bounds = kBounds;
  // Of the solo run in the other seconds about this one. A device is steady if each of them has a fix.
  bool steady = true;
  double widest_h_m = 0;
  double widest_v_m = 0;
  double solo_leap = 1;  // the most by which a steady solo bound in its venue passes those

  bool lost() const { return !among->fix; }
  bool gained() const { return !alone->fix; }
  bool has_bounds_to_judge() const { return !lost() && !gained() && !may_widen; }
  // The larger of a second's two bounds over these.
  double over(const check::Second& own, double h_m, double v_m) const {
    const double added_m = bounds.may_add_allowance ? allowance_m : 0;
    return std::max(own.*bounds.h_m / (h_m + added_m), own.*bounds.v_m / (v_m + added_m));
  }
  double over_solo() const { return over(*among, alone->*bounds.h_m, alone->*bounds.v_m); }
  double over_usual(const check::Second& own) const { return over(own, widest_h_m, widest_v_m); }
};

void note_surroundings(const check::Seconds& solo, Epoch epoch, Owed& owed) {
  owed.widest_h_m = owed.widest_v_m = 0;
  for (auto it = solo.lower_bound(epoch - kAlikeEpochs); it != solo.upper_bound(epoch + kAlikeEpochs); ++it) {
    if (it->first == epoch) continue;
    owed.steady = owed.steady && it->second.fix;
    owed.widest_h_m = std::max(owed.widest_h_m, it->second.*owed.bounds.h_m);
    owed.widest_v_m = std::max(owed.widest_v_m, it->second.*owed.bounds.v_m);
  }
}

std::vector<Owed> owed_seconds(const world::World& world, DeviceId id, const check::Seconds& pooled,
                               const check::Seconds& solo) {
  const world::Device& device = world.device(id);
  std::vector<Owed> seconds;
  std::optional<double> had_ten_s;
  std::optional<double> had_three_s;
  for (const auto& [epoch, alone] : solo) {
    const check::Second& among = pooled.at(epoch);
    const auto time_s = static_cast<double>(epoch - world.first_epoch());
    const double witnesses = world::count_witnesses(world, device, time_s);
    if (witnesses >= world::kWitnessesNeeded) had_ten_s = time_s;
    if (witnesses >= kWitnessesToDoubt) had_three_s = time_s;
    if (!alone.covered || !alone.running || (!alone.fix && !among.fix) || is_excused(world, device, time_s))
      continue;
    const auto objects = [&](const world::Device& other) {
      return gives_cause_to_refuse(world, other, device, time_s);
    };
    if (!among.fix && world::count_witnesses(world, device, time_s, objects) >= kWitnessesToDoubt) continue;
    Owed& owed = seconds.emplace_back(Owed{id, epoch - world.first_epoch(), &among, &alone});
    owed.may_widen = had_three_s && time_s <= *had_three_s + kFindingOutAfterChangeS;
    owed.may_be_finding_out = has_new_neighbours(world, id, time_s);
    owed.allowance_m = allowance_m(world, device, had_ten_s, time_s);
  }
  return seconds;
}

// A weak signal loses a satellite now and then, and its bound leaps for a second.
void note_solo_bounds(std::map<DeviceId, std::vector<Owed>>& venue, const SecondsByDevice& solo,
                      Epoch first_epoch, const Bounds& bounds) {
  double leap = 1;
  for (auto& [id, seconds] : venue) {
    for (Owed& owed : seconds) {
      owed.bounds = bounds;
      note_surroundings(solo.at(id), first_epoch + owed.second, owed);
      if (owed.steady && !owed.gained()) leap = std::max(leap, owed.over_usual(*owed.alone));
    }
  }
  for (auto& [id, seconds] : venue) {
    for (Owed& owed : seconds) owed.solo_leap = leap;
  }
}

// The seconds in which the pooled run falls short, against those in which the solo run does by the same
// measure.
class Shortfall {
 public:
  void add(const Owed& owed, bool among_peers, bool alone) {
    if (among_peers && count_++ == 0) first_ = &owed;
    if (alone) ++chance_;
  }
  bool happened() const { return count_ > 0; }
  bool is_beyond_chance() const { return count_ - chance_ > kShortfallSigmas * std::sqrt(count_ + chance_); }
  std::string describe() const {
    const check::Second& among = *first_->among;
    const Bounds& bounds = first_->bounds;
    const std::string what =
        among.fix
            ? fmt::format("bounds of {:.0f} m and {:.0f} m, against {:.0f} m and {:.0f} m", among.*bounds.h_m,
                          among.*bounds.v_m, first_->alone->*bounds.h_m, first_->alone->*bounds.v_m)
            : among.reason;
    return fmt::format("in {} seconds; first device {} at {} s, with {}", count_, first_->device,
                       first_->second, what);
  }

 private:
  int count_ = 0;
  int chance_ = 0;
  const Owed* first_ = nullptr;
};

// Fixes that pooling gains while the signal is weak do not make up for those that it loses while it is not.
std::optional<std::string> lost_fixes(std::span<const Owed> seconds) {
  Shortfall in_all;
  Shortfall while_steady;
  Shortfall by_peers;
  for (const Owed& owed : seconds) {
    in_all.add(owed, owed.lost(), owed.gained());
    if (!owed.steady) continue;
    while_steady.add(owed, owed.lost(), owed.gained());
    const bool blames_peers = std::ranges::count(kReasonsOfPeers, hal::parse_reason(owed.among->reason)) > 0;
    by_peers.add(owed, owed.lost() && blames_peers && !owed.may_be_finding_out, false);
  }
  if (in_all.is_beyond_chance()) return in_all.describe();
  if (while_steady.is_beyond_chance()) return while_steady.describe();
  if (by_peers.happened()) return by_peers.describe();
  return std::nullopt;
}

std::optional<std::string> wider_bounds(std::span<const Owed> seconds) {
  check::Histogram ratios;
  Shortfall wider;
  Shortfall far_wider;
  Shortfall often_far_wider;  // a few missing solo fixes leave a device no steady second
  for (const Owed& owed : seconds) {
    if (!owed.has_bounds_to_judge()) continue;
    ratios.add(owed.over_solo());
    const double excess = std::min(owed.over_solo(), owed.over_usual(*owed.among));
    const double solo_excess = owed.over_usual(*owed.alone);
    often_far_wider.add(owed, excess > kBeyondChance, solo_excess > kBeyondChance);
    if (!owed.steady) continue;
    wider.add(owed, excess > kBoundRatio, solo_excess > kBoundRatio);
    far_wider.add(owed, excess > kBeyondChance * owed.solo_leap && !owed.may_be_finding_out, false);
  }
  if (wider.is_beyond_chance()) return wider.describe();
  if (far_wider.happened()) return far_wider.describe();
  if (often_far_wider.is_beyond_chance()) return often_far_wider.describe();
  if (ratios.count() >= kFixesToJudge && ratios.percentile(50) > kBoundRatio)
    return fmt::format("by a median of {:.2f} times", ratios.percentile(50));
  return std::nullopt;
}

struct PairedError {
  DeviceId device = 0;
  std::int64_t second = 0;
  double pooled_m = 0;
  double solo_m = 0;
};

double p95_m(std::vector<PairedError> errors, double PairedError::*run) {
  const auto rank = errors.begin() + (std::ssize(errors) - 1) * 95 / 100;
  std::ranges::nth_element(errors, rank, {}, run);
  return (*rank).*run;
}

// The pooled p95 is the larger if its errors pass the solo p95 more often than the solo errors do.
std::optional<std::string> larger_errors(std::span<const Owed> seconds) {
  std::vector<PairedError> errors;
  for (const Owed& owed : seconds) {
    if (!owed.lost() && !owed.gained())
      errors.push_back({owed.device, owed.second, owed.among->error_h_m, owed.alone->error_h_m});
  }
  if (errors.empty()) return std::nullopt;
  const double pooled_m = p95_m(errors, &PairedError::pooled_m);
  const double solo_m = p95_m(errors, &PairedError::solo_m);
  std::map<std::pair<DeviceId, Epoch>, double> excess_by_trial;
  for (const PairedError& error : errors) {
    excess_by_trial[{error.device, error.second / kAlikeEpochs}] +=
        (error.pooled_m > solo_m ? 1 : 0) - (error.solo_m > solo_m ? 1 : 0);
  }
  double sum = 0;
  double squares = 0;
  for (const auto& [trial, excess] : excess_by_trial) {
    sum += excess;
    squares += square(excess);
  }
  // That test needs 17 trials, which one device has only in a run of minutes.
  const bool is_far_larger = errors.size() >= kFixesToJudge && pooled_m > kBeyondChance * solo_m;
  if (sum <= kErrorSigmas * std::sqrt(squares) && !is_far_larger) return std::nullopt;
  return fmt::format("{:.1f} m, and {:.1f} m alone", pooled_m, solo_m);
}

struct Comparison {
  const char* fault;
  std::optional<std::string> (*find)(std::span<const Owed>);
};
constexpr std::array kComparisons{Comparison{"loses solo fixes", lost_fixes},
                                  Comparison{"widens its bound with under three witnesses", wider_bounds},
                                  Comparison{"has a p95 error of", larger_errors}};
constexpr Comparison kSoundComparison{"widens its sound bound with under three witnesses", wider_bounds};

using OwedByVenue = std::map<std::string, std::map<DeviceId, std::vector<Owed>>>;

// A shortfall that is too small to show at any one device can show over its venue.
void compare(const Comparison& comparison, const OwedByVenue& by_venue, check::Tally& tally) {
  const auto judge = [&](const std::string& who, std::span<const Owed> seconds) {
    const std::optional<std::string> found = comparison.find(seconds);
    if (found)
      tally.breach(check::promise::kNeverWorse, fmt::format("{} {} {}", who, comparison.fault, *found));
    return found.has_value();
  };
  for (const auto& [venue, devices] : by_venue) {
    std::vector<Owed> all;
    bool shown = false;
    for (const auto& [id, seconds] : devices) {
      shown = judge(fmt::format("device {}", id), seconds) || shown;
      all.insert(all.end(), seconds.begin(), seconds.end());
    }
    if (!shown) judge("the venue " + venue, all);
  }
}

OwedByVenue owed_by_venue(const world::World& world, const SecondsByDevice& pooled,
                          const SecondsByDevice& solo) {
  OwedByVenue by_venue;
  for (const auto& [id, alone] : solo) {
    if (std::ranges::any_of(alone, [](const auto& entry) { return entry.second.fix; }))
      by_venue[world.device(id).venue().name][id] = owed_seconds(world, id, pooled.at(id), alone);
  }
  return by_venue;
}

void compare_sound_bounds(OwedByVenue&& by_venue, const SecondsByDevice& solo, Epoch first_epoch,
                          check::Tally& tally) {
  for (auto& [venue, devices] : by_venue) note_solo_bounds(devices, solo, first_epoch, kSoundBounds);
  compare(kSoundComparison, by_venue, tally);
}

}  // namespace

SecondsByDevice as_if_alone(SecondsByDevice solo) {
  for (auto& [id, seconds] : solo) {
    for (auto& [epoch, second] : seconds) {
      if (!second.fix || second.bound_h_m < world::kMaxBadAssistM) continue;
      second.bound_h_m = second.sound_bound_h_m;
      second.bound_v_m = second.sound_bound_v_m;
    }
  }
  return solo;
}

void check_never_worse(const world::World& world, const SecondsByDevice& pooled, const SecondsByDevice& solo,
                       check::Tally& tally) {
  const SecondsByDevice alone = as_if_alone(solo);
  OwedByVenue by_venue = owed_by_venue(world, pooled, alone);
  for (auto& [venue, devices] : by_venue) note_solo_bounds(devices, alone, world.first_epoch(), kBounds);
  for (const Comparison& comparison : kComparisons) compare(comparison, by_venue, tally);
  compare_sound_bounds(std::move(by_venue), alone, world.first_epoch(), tally);
}

void check_sound_bounds_never_worse(const world::World& world, const SecondsByDevice& pooled,
                                    const SecondsByDevice& solo, check::Tally& tally) {
  compare_sound_bounds(owed_by_venue(world, pooled, solo), solo, world.first_epoch(), tally);
}

}  // namespace canopy::sweep
