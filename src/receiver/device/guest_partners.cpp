#include "device/guest_partners.h"

#include <algorithm>

#include "hal/network.h"

namespace canopy::device {
namespace {

// The other exchanges go to each host in turn, so that the layout does not rest on a few that may all be
// wrong.
constexpr std::size_t kFavourites = 5;
constexpr LocalNs kBurstNs = kNsPerSecond / 2;
constexpr LocalNs kMemoryNs = 120 * kNsPerSecond;

// By how much a range can grow unseen, and shrink if it was blocked.
constexpr float kGrowthM = 5;
constexpr float kShrinkageM = 8;
// The last second's exchanges limit a ride to about this.
constexpr float kUnheldM = 100;

constexpr int kDirections = 24;
using ByDirection = Eigen::Array<float, kDirections, 1>;

// How far the guest can move in each direction before one, two or three of some ranges show it.
struct Freedom {
  ByDirection by_one_m = ByDirection::Constant(kUnheldM);
  ByDirection by_two_m = ByDirection::Constant(kUnheldM);
  ByDirection by_three_m = ByDirection::Constant(kUnheldM);

  Freedom with(const Freedom& one) const {
    return {by_one_m.min(one.by_one_m), by_two_m.min(by_one_m.max(one.by_one_m)),
            by_three_m.min(by_two_m.max(one.by_one_m))};
  }
  // Any one range may be blocked, or its host unheard, so the second counts most.
  float cost() const { return (by_one_m.square() + 4 * by_two_m.square() + 2 * by_three_m.square()).sum(); }
};

Freedom freedom_by(const Vec2& offset_m) {
  static const ByDirection angles =
      ByDirection::LinSpaced(0, static_cast<float>(2 * kPi * (kDirections - 1) / kDirections));
  static const ByDirection cosines = angles.cos();
  static const ByDirection sines = angles.sin();
  const auto distance_m = static_cast<float>(offset_m.norm());
  const ByDirection towards_m =
      static_cast<float>(offset_m.x()) * cosines + static_cast<float>(offset_m.y()) * sines;
  const auto half_chord_m2 = [&](float radius_m) -> ByDirection {
    return towards_m.square() + radius_m * radius_m - distance_m * distance_m;
  };
  const ByDirection outer_m = towards_m + half_chord_m2(distance_m + kGrowthM).sqrt();
  const ByDirection inner_m2 = half_chord_m2(std::max(distance_m - kShrinkageM, 0.0F));
  const ByDirection inner_m = inner_m2.max(0).sqrt();
  // A move right past a near host leaves its range as it was.
  return {(inner_m2 > 0 && towards_m + inner_m > kUnheldM).select(towards_m - inner_m, outer_m)};
}

}  // namespace

std::vector<DeviceId> surrounding_hosts(std::span<const PlacedHost> hosts, std::size_t count) {
  std::vector<std::pair<DeviceId, Freedom>> left;
  for (const PlacedHost& host : hosts) left.emplace_back(host.id, freedom_by(host.offset_m));
  std::vector<DeviceId> chosen;
  Freedom freedom;
  while (chosen.size() < count && !left.empty()) {
    const auto best = std::ranges::min_element(
        left, {}, [&](const auto& host) { return freedom.with(host.second).cost(); });
    chosen.push_back(best->first);
    freedom = freedom.with(best->second);
    left.erase(best);
  }
  return chosen;
}

std::vector<DeviceId> GuestPartners::favourites(std::span<const DeviceId> hosts) const {
  std::vector<PlacedHost> placed;
  for (const DeviceId id : hosts) {
    const auto host = neighbourhood_.relative(id);
    if (host && host->layout_m && host->layout_m->norm() <= neighbourhood_.ranging_reach_m())
      placed.push_back({id, *host->layout_m});
  }
  return surrounding_hosts(placed, kFavourites);
}

DeviceId GuestPartners::next(std::span<const DeviceId> allowed, LocalNs now) {
  if (!planned_at_ || std::abs(now - *planned_at_) > kBurstNs) {
    planned_at_ = now;
    planned_ = favourites(allowed);
    std::erase_if(asked_at_, [&](const auto& entry) { return std::abs(now - entry.second) > kMemoryNs; });
  }
  if (allowed.empty()) return 0;
  const auto planned = std::ranges::find_first_of(planned_, allowed);
  const DeviceId host =
      planned != planned_.end() ? *planned : std::ranges::min(allowed, {}, [&](DeviceId id) {
        const auto asked = asked_at_.find(id);
        return asked == asked_at_.end() ? std::nullopt : std::optional(asked->second);
      });
  std::erase(planned_, host);
  asked_at_[host] = now;
  return host;
}

}  // namespace canopy::device
