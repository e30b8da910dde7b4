#include "check/sound_bounds.h"

#include <algorithm>

#include "check/rules/sequence_rules.h"

namespace canopy::check {

bool breaks_sound_bounds(const OutputLine& fix, const FixError& error, const RunInfo& run) {
  if (error.horizontal_m <= fix.sound_bound_h_m && error.vertical_m <= fix.sound_bound_v_m) return false;
  std::vector<DeviceId> devices = fix.senders();
  devices.push_back(fix.device);
  constexpr std::array<std::string_view, 4> kUnsound{"liar", "repeater", "bad_ranging", "forge"};
  return std::ranges::none_of(run.events, [&](const EventInfo& event) {
    return std::ranges::count(kUnsound, event.kind) > 0 && !event.only_bulletins &&
           lasts_at(event, static_cast<double>(fix.epoch - run.start_epoch)) &&
           std::ranges::find_first_of(event.devices, devices) != event.devices.end();
  });
}

}  // namespace canopy::check
