#include "device/pickup.h"

#include <utility>

#include "device/mooring.h"
#include "device/statistics.h"

namespace canopy::device {

// A step in speed moves most satellites out of their Doppler cells, and their power is missing from then on.
// So the share of the usual power that is left is the share of the window that came before any such step.
void Pickup::observe(const Grid* own) {
  // Satellites that lie across the way keep their power.
  constexpr double kCarriedShare = 0.25;
  // With less signal than this accounted for, a ride may have begun in an earlier window.
  constexpr double kSureS = 0.3;
  constexpr double kLostShare = 0.68;
  constexpr double kRegainedShare = 0.9;
  constexpr double kMemoryGrids = 10;
  double steady_s = 0;
  if (own != nullptr) {
    // A slice that was left out may have been on a Doppler sidelobe, and counts as lost.
    Powers powers{};
    for (const Slice& slice : own->slices)
      if (slice.id.system == gnss::System::kGps) powers[slice.id.prn] = slice.taps[hal::kPromptTap];
    const auto [share, doubt] = kept(powers, usual_, own->looks);
    steady_s = own->looks * gnss::kBitS *
               std::clamp((share - doubt - kCarriedShare) / (1 - kCarriedShare), 0.0, 1.0);
    // If a new velocity has lost the signal, it was that of peers who ride without this device.
    const Vec2& velocity_m_s = own->reference.velocity_m_s;
    if ((velocity_m_s - std::exchange(velocity_m_s_, velocity_m_s)).norm() > kFasterThanWalkingMS)
      unseen_s_ = kLongestS;
    lost_power_ = share + doubt < (lost_power_ ? kRegainedShare : kLostShare);
    grids_ = std::min(grids_ + 1, kMemoryGrids);
    for (std::size_t prn = 0; prn < powers.size(); ++prn) usual_[prn] += (powers[prn] - usual_[prn]) / grids_;
    first_grids_ = std::min(first_grids_ + 1, kFirstGrids);
    count_faint(powers, own->looks);
  }
  unseen_s_ = std::min(1 - steady_s + unseen_s_ * std::max(0.0, 1 - steady_s / kSureS), kLongestS);
}

// Riders can keep over half of their power, and seem to have it all back for a window by noise or fading.
void Pickup::count_faint(const Powers& powers, double looks) {
  constexpr double kFullShare = 0.8;
  constexpr double kFaintShare = 0.55;
  // What a ride leaves must not become the usual power before the ride is out of radio range.
  constexpr double kFaintMemoryGrids = 40;
  constexpr double kFaintS = 0.5;
  const double share = grids_ > 1 ? kept(powers, before_ride_, looks).share : 1;
  faint_s_ =
      std::clamp(faint_s_ + std::min((kFullShare - share) / (kFullShare - kFaintShare), 1.0), 0.0, kLongestS);
  const double memory = faint_s_ > kFaintS ? kFaintMemoryGrids : grids_;
  for (std::size_t prn = 0; prn < powers.size(); ++prn)
    before_ride_[prn] += (powers[prn] - before_ride_[prn]) / memory;
}

Pickup::Kept Pickup::kept(const Powers& powers, const Powers& usuals, double looks) {
  constexpr double kFadingShare = 0.35;
  constexpr double kSigmas = 1.5;
  constexpr double kMostRise = 2;
  // One satellite through a window must not speak for the rest.
  const double typical = typical_satellite(Powers(usuals));
  if (!(typical > 0)) return {};
  Powers ratios{};
  for (std::size_t prn = 0; prn < powers.size(); ++prn)
    ratios[prn] = powers[prn] / std::max(usuals[prn], typical);
  // Nor may a repeater, or the end of a fade, make up for the loss.
  const double gain = std::max(1.0, ranked(ratios, ratios.size() - 3) / kMostRise);
  double power = 0;
  double expected = 0;
  double variance = 0;
  for (std::size_t prn = 0; prn < powers.size(); ++prn) {
    const double usual = usuals[prn];
    if (usual < typical / 10) continue;
    const double weight = std::min(1.0, typical / usual);
    power += weight * std::min(powers[prn] / gain, kMostRise * usual);
    expected += weight * usual;
    variance += square(weight) * ((1 + usual) / looks + square(kFadingShare * usual));
  }
  return {power / expected, kSigmas * std::sqrt(variance) / expected};
}

// It is a fault of its own, like a wrong satellite, so it comes with the usual errors and not the worst.
double Pickup::least_bound_m(const Solution& solution, const neighbourhood::GeometryError& geometry) const {
  constexpr double kCarryMS = 30;
  // No range is as late as the fix. Before that, a ride stays hidden for as long as the ranges are in doubt.
  constexpr double kAfterRangesM = 20;
  constexpr double kGoodRangesM = 8;
  constexpr double kPeersUnseenS = 2;
  constexpr double kGeometrySigmas = 5.6;
  constexpr double kSignalSigmas = 4;
  const double geometry_m = kGeometrySigmas * std::sqrt(geometry.overbound_m2.trace() / 2);
  // A loss of power makes it likely. The ranges must then be all the surer, and poor ones stay blind for
  // longer.
  const double doubt_m = geometry_m + geometry.ambiguity_m;
  const double by_ranges_m =
      kAfterRangesM + doubt_m * (lost_power_ ? std::max(2.0, doubt_m / kGoodRangesM) : 1);
  // A velocity that is new in this epoch may be the peers' alone.
  const double by_grids_m =
      kCarryMS * unseen_s_ + kPeersUnseenS * solution.velocity_m_s.norm() + geometry_m / 3;
  // Ranges set no limit on a ride that passes for a turn. What signal the riders keep then pulls some
  // satellites and not others, so the fix can be further off than the ride is long.
  constexpr double kSidewaysFactor = 1.7;
  constexpr double kUsualUnseenS = 0.5;
  // A device that has only had grids since its ride began has seen no loss.
  const double riding_s = first_grids_ < kFirstGrids ? kLongestS : std::max(unseen_s_, faint_s_);
  const double sideways_m =
      kSidewaysFactor * std::min(geometry.sideways_m, kCarryMS * (riding_s - kUsualUnseenS));
  return std::max(std::min(by_ranges_m, by_grids_m), sideways_m) +
         kSignalSigmas * std::sqrt(solution.expected_m2.topLeftCorner<2, 2>().trace() / 2);
}

}  // namespace canopy::device
