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
constexpr double kAllRepeatedRatio = 2.2;
constexpr double kSoundRatio = 1.3;
constexpr double kNearlyAll = 0.75;
constexpr std::size_t kMostUnder = 1024;
// The ranges place all who can be placed within this many epochs.
constexpr int kPlacingEpochs = 2 * kEnvelope.later_inquiry_s;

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

std::vector<Receiver> agreeing(std::span<const Receiver> receivers, const Receiver& centre) {
  std::vector<Receiver> group;
  std::ranges::copy_if(receivers, std::back_inserter(group), [&](const Receiver& receiver) {
    return (receiver.by_signal_m - centre.by_signal_m).norm() < kAgreementM;
  });
  return group;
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
  const std::vector<Receiver> outposts = apart(group);
  if (outposts.size() < kLeastApart) return false;
  const bool is_nearly_all = static_cast<double>(group.size()) >= kNearlyAll * static_cast<double>(receivers);
  return spread_ratio(group) > kRepeatedRatio || (is_nearly_all && spread_ratio(outposts) > kRepeatedRatio);
}

}  // namespace

void RepeaterWatch::observe(std::span<const Receiver> receivers, std::size_t devices) {
  receivers_.assign(receivers.begin(), receivers.end());
  std::vector<Receiver> ranged;
  std::ranges::copy_if(receivers, std::back_inserter(ranged), &Receiver::is_ranged);
  search(ranged);
  // Whoever has once received the repeater's signal stays under it.
  const std::vector<DeviceId> known = under_;
  for (const Receiver& member : receivers) {
    if (std::ranges::count(known, member.device) == 0) continue;
    for (const Receiver& receiver : agreeing(receivers, member))
      if (std::ranges::count(under_, receiver.device) == 0 && under_.size() < kMostUnder)
        under_.push_back(receiver.device);
  }
  is_undecided_ = false;
  if (receivers.size() < kLeastApart || epochs_ == kPlacingEpochs) return;
  ++epochs_;
  is_undecided_ = ranged.size() < devices && std::ranges::any_of(receivers, [&](const Receiver& centre) {
                    return static_cast<double>(agreeing(receivers, centre).size()) >=
                           kNearlyAll * static_cast<double>(receivers.size());
                  });
}

bool RepeaterWatch::is_clear(DeviceId device) const {
  const auto own = std::ranges::find(receivers_, device, &Receiver::device);
  if (own == receivers_.end() || std::ranges::count(under_, device) > 0) return false;
  bool is_compared = false;
  for (const Receiver& other : receivers_) {
    if (std::ranges::count(under_, other.device) == 0) continue;
    if ((other.by_signal_m - own->by_signal_m).norm() < 2 * kAgreementM) return false;
    is_compared = true;
  }
  return is_compared;
}

void RepeaterWatch::search(std::span<const Receiver> receivers) {
  std::vector<Receiver> group;
  const auto is_under = [&](const Receiver& receiver) {
    return std::ranges::count(under_, receiver.device) > 0;
  };
  std::ranges::copy_if(receivers, std::back_inserter(group), is_under);
  if (!group.empty()) {
    const std::vector<Receiver> outposts = apart(group);
    if (outposts.size() > 1 && spread_ratio(outposts) < kSoundRatio) under_.clear();
  }

  const auto add = [&](std::span<const Receiver> found) {
    for (const Receiver& receiver : found)
      if (!is_under(receiver) && under_.size() < kMostUnder) under_.push_back(receiver.device);
  };
  // Echoes may scatter the signals too far to agree. All devices together were picked for nothing, so less
  // will do.
  if (receivers.size() >= kLeastApart && spread_ratio(receivers) > kAllRepeatedRatio &&
      apart(receivers).size() >= kLeastApart) {
    add(receivers);
    return;
  }
  for (const Receiver& centre : receivers) {
    if (is_under(centre)) continue;
    group = agreeing(receivers, centre);
    if (group.size() < kLeastApart || !is_repeated(group, receivers.size())) continue;
    add(group);
    return;
  }
}

}  // namespace canopy::integrity
