#include "relative_nav/measurements/tie_gaps.h"

#include <algorithm>
#include <utility>

#include "base/work.h"
#include "hal/network.h"

namespace canopy::relative_nav {
namespace {

constexpr int kDirections = 12;
using ByDirection = Eigen::Array<double, kDirections, 1>;

// The requests of this time make the ties of one fix.
constexpr LocalNs kRoundNs = 500 * kNsPerMs;
// By which a range can miss the layout without showing a move.
constexpr double kToleranceM = 5;
// A blocked path can hide a move towards its partner, so the bound seldom rests on one such range.
constexpr double kTowardsM = 12;
constexpr double kOpenM = 80;
// A gap of this width leaves room for a good fix.
constexpr double kNarrowM = 13;
// Two ranges of one pair share their excess, so a pair that was measured in the last round is worth less.
constexpr double kRepeatWorth = 0.7;

// How far this device can move in each direction before its range to the partner shows that.
ByDirection gaps_m(const TieGaps::Partner& partner) {
  static const ByDirection kAngles = ByDirection::LinSpaced(0, 2 * kPi * (kDirections - 1) / kDirections);
  static const ByDirection kCosines = kAngles.cos();
  static const ByDirection kSines = kAngles.sin();
  const ByDirection ahead_m = partner.offset_m.x() * kCosines + partner.offset_m.y() * kSines;
  const double length_m = std::sqrt(partner.offset_m.squaredNorm() + square(partner.rise_m));
  const ByDirection outer_m =
      ahead_m + (ahead_m.square() + kToleranceM * (2 * length_m + kToleranceM)).sqrt();
  const ByDirection hole_m2 = ahead_m.square() - kToleranceM * (2 * length_m - kToleranceM);
  const ByDirection inner_m = ahead_m - hole_m2.max(0).sqrt() + kTowardsM;
  return (ahead_m > kToleranceM && hole_m2 > 0).select(inner_m.min(outer_m), outer_m);
}

}  // namespace

void TieGaps::note_request(DeviceId peer, LocalNs now) {
  requests_.push_front({peer, now});
  if (std::ssize(requests_) > hal::kRangingsPerSecond * 3 / 2) requests_.pop_back();
}

std::optional<DeviceId> TieGaps::take(std::span<const Partner> partners, LocalNs now) {
  if (std::exchange(has_chosen_, false)) return std::nullopt;
  work::count_us(0.15, partners.size());
  const auto asked_at = [&](const Partner& partner) {
    const auto request = std::ranges::find(requests_, partner.id, &Request::peer);
    return request == requests_.end() ? std::nullopt : std::optional(request->at);
  };
  ByDirection open_m = ByDirection::Constant(kOpenM);
  for (const Partner& partner : partners) {
    if (asked_at(partner) > now - kRoundNs) open_m = open_m.min(gaps_m(partner));
  }
  if (open_m.maxCoeff() <= kNarrowM) return std::nullopt;
  // The bound takes the widest gap, so the cost rises steeply with each.
  const auto cost = [](const ByDirection& gaps_m) { return gaps_m.max(kNarrowM).cube().sum(); };
  std::optional<DeviceId> best;
  double best_gain = 0;
  for (const Partner& partner : partners) {
    const double gain =
        (asked_at(partner) ? kRepeatWorth : 1) * (cost(open_m) - cost(open_m.min(gaps_m(partner))));
    if (!partner.may_be_asked || gain <= best_gain) continue;
    best = partner.id;
    best_gain = gain;
  }
  has_chosen_ = best.has_value();
  return best;
}

}  // namespace canopy::relative_nav
