#include "world/jump.h"

#include <algorithm>

#include "world/envelope.h"
#include "world/world.h"

namespace canopy::world {
namespace {

constexpr double kSeenJumpM = 400;
constexpr double kBeforeJumpS = 10;
constexpr double kBeforeJumpDbhz = 15;
// A device has this long to make a jump durable, and to find its signal after a restart.
constexpr double kSettlingS = 3;

constexpr double kInstantS = 1e-6;
constexpr double kRoundingM = 1e-3;
// A signal that has lain somewhere for less than one bit of its message has left no trace there.
constexpr double kLeastStayS = 0.02;

class History {
 public:
  History(const World& world, const Device& device) : world_(world), device_(device) {}

  // Whether it ran at 15 dB-Hz or more for the 10 s before `to_s`.
  bool ran_with_signal(double to_s) const {
    const double from_s = to_s - kBeforeJumpS;
    if (device_.started_s(to_s) > from_s || !device_.runs_throughout(from_s, to_s)) return false;
    return std::ranges::all_of(instants(world_, from_s, to_s - kInstantS),
                               [&](double at_s) { return device_.median_cn0_dbhz(at_s) >= kBeforeJumpDbhz; });
  }

  // The last time before `move_s` at which the signal had lain where it was for more than an instant.
  double last_stay_s(double move_s) const {
    for (const int index : device_.member().events) {
      const Event& event = world_.scenario().events[index];
      if (!moves_signal(event)) continue;
      for (const double edge_s : {event.at_s, event.end_s()}) {
        if (edge_s < move_s - kInstantS && edge_s > move_s - kLeastStayS) return last_stay_s(edge_s);
      }
    }
    return move_s - kInstantS;
  }

  // Whether a copy of the disk from `date_s` holds 10 s of such running.
  bool copy_holds_running(double date_s) const {
    return ran_with_signal(date_s) &&
           !std::ranges::all_of(instants(world_, date_s - kBeforeJumpS, date_s),
                                [&](double at_s) { return device_.process_conditions(at_s).disk_full; });
  }

  // Whether it ran for 3 s on end, with no disk event, between the two times.
  bool could_save(double from_s, double to_s) const {
    return std::ranges::any_of(instants(world_, from_s, to_s), [&](double start_s) {
      const double end_s = start_s + kSettlingS;
      const auto spoils_disk = [&](int index) {
        const Event& event = world_.scenario().events[index];
        return event.kind == EventKind::kDisk && event.at_s < end_s && event.end_s() > start_s;
      };
      return start_s >= from_s && end_s <= to_s + kInstantS &&
             device_.runs_throughout(start_s, end_s - kInstantS) &&
             std::ranges::none_of(device_.member().events, spoils_disk);
    });
  }

  // Kills can overlap, and the process starts when the last of them ends.
  double restart_s(const Event& kill) const {
    double at_s = kill.end_s();
    while (const std::optional<int> other = device_.latest_event(EventKind::kKill, at_s))
      at_s = world_.scenario().events[*other].end_s();
    return at_s;
  }

 private:
  const World& world_;
  const Device& device_;
};

}  // namespace

bool can_know_of_jump(const World& world, const Device& device, int event, double time_s) {
  const History history(world, device);
  const double move_s = world.scenario().events[event].at_s;
  const double move_m =
      (device.antenna(move_s).position - device.antenna(history.last_stay_s(move_s)).position).norm();
  if (move_m < kSeenJumpM - kRoundingM) return false;
  const std::vector<Mishaps::Outage>& outages = world.mishaps().outages;
  const bool was_dead =
      device.process_conditions(move_s).dead ||
      std::ranges::any_of(outages, [&](const Mishaps::Outage& outage) {
        return outage.from_s <= move_s && move_s < outage.restart_s && outage.restart_s <= time_s;
      });
  if (!was_dead && !history.ran_with_signal(move_s)) return false;

  const auto survives_on_copy = [&](double date_s, double restart_s) {
    if (history.could_save(move_s, date_s)) return true;
    // The copy does not show the jump. It shows the place before, from which no vehicle could have come.
    return history.copy_holds_running(std::min(date_s, move_s)) &&
           move_m > kSeenJumpM + kMaxCarryMS * (restart_s + kSettlingS - date_s);
  };
  const auto survives = [&](const Mishaps::Outage& outage) {
    // Its fixes up to the last instant come from the process that saw the jump.
    return outage.restart_s <= move_s || time_s < outage.restart_s ||
           survives_on_copy(outage.from_s, outage.restart_s);
  };
  if (!std::ranges::all_of(outages, survives)) return false;
  return std::ranges::all_of(device.member().events, [&](int index) {
    const Event& kill = world.scenario().events[index];
    if (kill.kind != EventKind::kKill || kill.at_s > time_s) return true;
    const double restart_s = history.restart_s(kill);
    if (restart_s <= move_s) return true;
    if (kill.disk == DiskDamage::kEmpty) return false;
    const bool is_old = kill.disk == DiskDamage::kOld;
    // A kill that finds the process dead, and keeps its disk, changes nothing but the time of the restart.
    if (!is_old && device.process_conditions(kill.at_s - kInstantS).dead) return true;
    return survives_on_copy(kill.at_s - (is_old ? kOldCopyAgeS : 0), restart_s);
  });
}

}  // namespace canopy::world
