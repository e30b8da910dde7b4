#include "integrity/repeater.h"

#include <algorithm>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// Signals agree within two deviations of one device's place under the worst echoes.
constexpr double kAgreementM = 2 * kOneSystem.echo_scatter_m;
// Ranges may place two devices this much nearer than they are.
constexpr double kApartM = 0.8 * kEnvelope.repeater_baseline_m;
// One of the envelope's devices may have lost a message.
constexpr std::size_t kLeastApart = kEnvelope.repeater_devices - 1;
// The spread of a group's places by their ranges, over that by their signals. It is 1 for sound devices, and
// under 2 for sound ones who were picked for agreeing.
constexpr double kRepeatedRatio = 4;
constexpr double kSoundRatio = 1.5;

double spread_m2(std::span<const Receiver> group, Vec2 Receiver::*place) {
  Vec2 mean = Vec2::Zero();
  for (const Receiver& receiver : group) mean += receiver.*place / static_cast<double>(group.size());
  double sum = 0;
  for (const Receiver& receiver : group) sum += (receiver.*place - mean).squaredNorm();
  return sum;
}

double spread_ratio(std::span<const Receiver> group) {
  return spread_m2(group, &Receiver::by_ranges_m) / spread_m2(group, &Receiver::by_signal_m);
}

// Takes the farthest from those taken so far, while that is far enough.
std::vector<Receiver> apart(std::span<const Receiver> group) {
  std::vector<Receiver> taken;
  std::vector<double> nearest_m;
  nearest_m.reserve(group.size());
  for (const Receiver& receiver : group)
    nearest_m.push_back((receiver.by_ranges_m - group.front().by_ranges_m).norm());
  while (taken.size() < kEnvelope.repeater_devices) {
    const auto farthest = std::ranges::max_element(nearest_m);
    if (!taken.empty() && *farthest < kApartM) break;
    taken.push_back(group[static_cast<std::size_t>(farthest - nearest_m.begin())]);
    for (std::size_t i = 0; i < group.size(); ++i) {
      const double distance_m = (group[i].by_ranges_m - taken.back().by_ranges_m).norm();
      nearest_m[i] = taken.size() == 1 ? distance_m : std::min(nearest_m[i], distance_m);
    }
  }
  return taken;
}

// A huddle hides the spread of the few who stand apart. Those few speak alone only if the group is nearly
// everybody, since in a crowd some would agree by chance.
bool is_repeated(std::span<const Receiver> group, std::size_t receivers) {
  constexpr double kNearlyAll = 0.75;
  const std::vector<Receiver> outposts = apart(group);
  if (outposts.size() < kLeastApart) return false;
  const bool is_nearly_all = static_cast<double>(group.size()) >= kNearlyAll * static_cast<double>(receivers);
  return spread_ratio(group) > kRepeatedRatio || (is_nearly_all && spread_ratio(outposts) > kRepeatedRatio);
}

}  // namespace

void RepeaterWatch::observe(std::span<const Receiver> receivers) {
  std::vector<Receiver> group;
  const auto is_under = [&](const Receiver& receiver) {
    return std::ranges::count(under_, receiver.device) > 0;
  };
  std::ranges::copy_if(receivers, std::back_inserter(group), is_under);
  if (!group.empty()) {
    const std::vector<Receiver> outposts = apart(group);
    if (outposts.size() > 1 && spread_ratio(outposts) < kSoundRatio) under_.clear();
  }

  for (const Receiver& centre : receivers) {
    if (is_under(centre)) continue;
    group.clear();
    std::ranges::copy_if(receivers, std::back_inserter(group), [&](const Receiver& receiver) {
      return (receiver.by_signal_m - centre.by_signal_m).norm() < kAgreementM;
    });
    if (group.size() < kLeastApart || !is_repeated(group, receivers.size())) continue;
    under_.clear();
    for (const Receiver& receiver : group) under_.push_back(receiver.device);
    return;
  }
}

}  // namespace canopy::integrity
