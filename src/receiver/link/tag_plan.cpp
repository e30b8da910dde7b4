#include "link/tag_plan.h"

#include <cmath>
#include <utility>

#include "link/budget.h"
#include "link/identity/tags.h"

namespace canopy::link {
namespace {

// A smaller group needs its room for pips, and has few signatures to check.
constexpr std::size_t kFewestDevices = 28;
// The rest of the room is for newcomers, until the tags have shrunk.
constexpr double kFill = 0.9;
constexpr double kRoomMemory = 0.9;
// Each new listener costs a key agreement, for which the message waits.
constexpr std::size_t kMostNewListeners = 8;
// A neighbour that has had this long to join the others' groups, and has joined less than this share, may
// lack the room.
constexpr LocalNs kJoiningNs = 8 * kNsPerSecond;
constexpr double kLeastJoinedShare = 0.8;
// So many newcomers in a second may be the first of a crowd, and the calls that find it need all the room.
constexpr std::size_t kRush = 3;
constexpr LocalNs kRushNs = 4 * kNsPerSecond;
constexpr LocalNs kCrowdedOutNs = 30 * kNsPerSecond;

}  // namespace

void TagPlan::plan(const Link& link, LocalNs now) {
  std::vector<const Contact*> heard;
  std::ranges::copy_if(link.joined, std::back_inserter(heard),
                       [now](const Contact* contact) { return contact->group.is_heard(now); });
  std::size_t devices = link.devices;
  for (const Contact* contact : heard) {
    const Subscription& group = contact->group;
    devices = std::max<std::size_t>(devices, group.partners + 1);
    const bool has_few = group.partners < kLeastJoinedShare * static_cast<double>(heard.size());
    if (now - group.joined_at > kJoiningNs && (has_few || group.rangings < link.rangings))
      crowded_out_at_ = now;
  }
  if (std::exchange(devices_, link.devices) + kRush <= link.devices) rushed_at_ = now;
  const double room = link.room_bytes_s;
  room_bytes_s_ = room_bytes_s_ > 0 ? std::min(room, std::lerp(room, room_bytes_s_, kRoomMemory)) : room;
  const double each = std::min<double>(kFill * room_bytes_s_ / static_cast<double>(devices), kMaxRateBytes);
  const double fitting = 1 + (each - link.message_bytes - kRateStepBytes - tags_bytes(1)) / kListenerTagBytes;
  is_room_ = devices >= kFewestDevices && fitting >= 1;
  const bool sends =
      is_room_ && link.is_allowed && now - crowded_out_at_ > kCrowdedOutNs && now - rushed_at_ > kRushNs;
  const std::size_t count =
      sends
          ? std::min({static_cast<std::size_t>(fitting), heard.size(), listeners_.size() + kMostNewListeners})
          : 0;
  listeners_.resize(count);
  std::ranges::transform(std::span(heard).first(count), listeners_.begin(), &Contact::id);
}

int TagPlan::bytes_s() const {
  return (static_cast<int>(tags_bytes(listeners_.size())) + kRateStepBytes - 1) / kRateStepBytes *
         kRateStepBytes;
}

std::span<const DeviceId> TagPlan::take(int notified_bytes_s, LocalNs window_start, LocalNs now) {
  const int most = std::min(notified_bytes_s, kWindowSeconds * notified_bytes_s - used_.since(window_start));
  std::size_t count = listeners_.size();
  while (count > 0 && std::cmp_greater(tags_bytes(count), most)) --count;
  used_.add(now, static_cast<int>(tags_bytes(count)));
  return std::span(listeners_).first(count);
}

}  // namespace canopy::link
