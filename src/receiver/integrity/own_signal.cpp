#include "integrity/own_signal.h"

#include "gnss/geodesy.h"

namespace canopy::integrity {
namespace {

// Half of the own grid's level is left to its noise. A step of more than the other half is a jump.
constexpr double kStepShare = 0.5;
// Dead reckoning errs by this share of the way: three deviations of a heading that is good to 10 degrees.
constexpr double kReckoningShare = 0.5;
// The track follows the signal this slowly, so that a few small steps add up to a jump.
constexpr double kTrackGain = 0.3;
// Comparisons with peers average their noise, but not the pull of the wrong ones.
constexpr double kMostComparisons = 30;
// Doppler shows a vehicle from this speed on.
constexpr double kRidingMS = 3;

Mat3 enu_at(const Vec3& ecef) { return gnss::enu_from_ecef(gnss::to_geodetic(ecef)); }

}  // namespace

Vec2 OwnSignal::from_track_m(const Vec3& ecef) const {
  return (enu_at(track_->ecef) * (ecef - track_->ecef)).head<2>();
}

void OwnSignal::move_track(const Vec2& step_m) {
  track_->ecef += enu_at(track_->ecef).topRows<2>().transpose() * step_m;
}

void OwnSignal::clear_displacement() {
  displacement_m_.setZero();
  displacement_level_m_ = 0;
}

void OwnSignal::advance(double elapsed_s, const Vec2& travel_m) {
  if (!track_) return;
  move_track(travel_m);
  unseen_s_ += elapsed_s;
  walked_m_ += travel_m.norm();
}

void OwnSignal::observe(const Place& own, const Witnesses& witnesses) {
  if (!track_) track_ = own;
  const Vec2 step_m = from_track_m(own.ecef);
  const double noise_m = kStepShare * std::max(own.level_m, track_->level_m) + kReckoningShare * walked_m_;
  const bool stepped = step_m.norm() > noise_m;
  if (stepped) {
    const bool vehicle_could = step_m.norm() < noise_m + kEnvelope.ride_m_s * unseen_s_;
    const bool vehicle_seen = std::max(own.speed_m_s, track_->speed_m_s) > kRidingMS;
    if ((displacement_m_ + step_m).norm() <= noise_m) {
      clear_displacement();
    } else if (!vehicle_could || (witnesses.is_crowd && !vehicle_seen)) {
      displacement_m_ += step_m;
      displacement_level_m_ = std::max(track_->level_m + kReckoningShare * walked_m_, displacement_level_m_);
    }
    comparisons_ = {};
  }
  // A vague place must not blur a sharp track.
  const double sharpness = std::min(square((track_->level_m + walked_m_) / own.level_m), 1.0);
  const double gain = stepped ? 1 : sharpness * std::max(kTrackGain, 1 - 1 / unseen_s_);
  move_track(gain * step_m);
  track_->level_m = std::lerp(track_->level_m + kReckoningShare * walked_m_, own.level_m, gain);
  track_->speed_m_s = own.speed_m_s;
  unseen_s_ = walked_m_ = 0;
}

void OwnSignal::compare(const Place& by_peers, const std::optional<Place>& own) {
  if (!own) {
    // The own signal is too weak to place. It is taken to keep its distance from the truth.
    if (track_ && track_->level_m + walked_m_ < by_peers.level_m) return;
    track_ = by_peers;
    move_track(displacement_m_);
    unseen_s_ = walked_m_ = 0;
    return;
  }
  const Vec2 gap_m = from_track_m(own->ecef) - from_track_m(by_peers.ecef);
  const double weight = 1 / square(by_peers.level_m);
  comparisons_.weight = (1 - 1 / kMostComparisons) * comparisons_.weight + weight;
  comparisons_.gap_m += (gap_m - comparisons_.gap_m) * weight / comparisons_.weight;
  if (gap_m.norm() > kStepShare * std::max(own->level_m, by_peers.level_m)) {
    displacement_m_ = gap_m;
    displacement_level_m_ = by_peers.level_m;
  } else if ((displacement_m_ - gap_m).norm() > by_peers.level_m || by_peers.level_m < own->level_m) {
    clear_displacement();
  }
}

OwnDoubt OwnSignal::doubt(const Witnesses& witnesses) const {
  if (!displacement_m_.isZero())
    return {true, true, kUnbounded, displacement_m_.norm(), displacement_level_m_};
  if (!witnesses.can_object()) return {};
  // Witnesses who cannot publish might be objecting, and the memory is then out of date.
  const bool is_tested = comparisons_.weight > 0 && witnesses.withholding < witnesses.needed;
  return {true, false, witnesses.spare(), comparisons_.gap_m.norm(),
          is_tested ? 1 / std::sqrt(comparisons_.weight) : kUnbounded};
}

}  // namespace canopy::integrity
