#include "check/rules/velocity_rule.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/promises.h"
#include "check/rules/line_rules.h"
#include "check/rules/sequence_rules.h"

namespace canopy::check {
namespace {

// A device states a velocity that it has measured with a deviation of 1 m/s. Echoes give that error long
// tails, and a carrier that has wrapped is off by 9.5 m/s or more.
constexpr double kMostErrorMS = 8;
// A ride can begin or end at once. The own carriers may still show the velocity of the window before, and the
// ranges to a pool take as long as any change may.
constexpr Epoch kSoloLagS = 1;
constexpr Epoch kPooledLagS = 3;
constexpr std::array<std::string_view, 3> kMisleadingKinds{"repeater", "bad_ranging", "forge"};

// Like the sound bounds, a velocity rests on the signals and the ranges being the devices' own.
bool may_be_misled(const OutputLine& fix, const RunInfo& run) {
  const auto end_s = static_cast<double>(fix.epoch + 1 - run.start_epoch);
  const auto from_s = static_cast<double>(fix.epoch - kPooledLagS - run.start_epoch);
  return std::ranges::any_of(run.events, [&](const EventInfo& event) {
    const auto is_drawn = [&](const GridName& grid) { return drew(event, grid.device); };
    return event.at_s < end_s && event.at_s + event.for_s > from_s &&
           std::ranges::count(kMisleadingKinds, event.kind) > 0 && !event.only_bulletins &&
           (drew(event, fix.device) || std::ranges::any_of(fix.grids, is_drawn));
  });
}

}  // namespace

void check_velocity(const OutputLine& fix, const Seconds& seconds, const RunInfo& run, Tally& tally) {
  std::optional<VelocityRange> range = seconds.at(fix.epoch).velocity;
  if (!range) return;
  const Epoch lag_s = fix.peers > 0 ? kPooledLagS : kSoloLagS;
  for (auto it = seconds.lower_bound(fix.epoch - lag_s); it->first < fix.epoch; ++it)
    range->extend(it->second.velocity.value_or(*range));
  const Vec3& stated_m_s = fix.velocity_enu_m_s;
  const Vec3 beyond_m_s = stated_m_s - stated_m_s.cwiseMax(range->least_m_s).cwiseMin(range->most_m_s);
  const double error_m_s = stated_m_s.array().isNaN().select(0, beyond_m_s).matrix().norm();
  if (error_m_s <= kMostErrorMS || may_be_misled(fix, run)) return;
  breach_at(tally, promise::kVelocity, fix.device, fix.epoch,
            fmt::format("[{:.1f}] m/s is {:.1f} m/s from any velocity that it had in the last {} s",
                        fmt::join(stated_m_s, ", "), error_m_s, lag_s + 1));
}

}  // namespace canopy::check
