#include "integrity/vouched_pool.h"

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// A smaller step leaves a fix well within a crowd's bound.
constexpr double kLeastStepM = 15;
constexpr double kStepSigmas = 3;
// Noise excuses no larger one.
constexpr double kMostStrayM = 30;
// The share of its stray by which a sighting moves the track.
constexpr double kGain = 0.25;
// In a longer time off the track, a ride can hide a jump that the envelope covers.
constexpr double kLongestGapS = kEnvelope.jump_m / kEnvelope.ride_m_s + 0.5;

}  // namespace

bool VouchedPool::has_lapsed(double at_s) const { return !track_ || at_s - track_->at_s > kLongestGapS; }

std::optional<Vec3> VouchedPool::stray_m(const Sighting& sighting) const {
  if (has_lapsed(sighting.at_s)) return std::nullopt;
  const Vec2 way_m = (sighting.at_s - track_->at_s) * (track_->velocity_m_s + sighting.velocity_m_s) / 2;
  const Vec3 expected = track_->ecef + from_east_north(track_->ecef, way_m);
  const double most_m = kLeastStepM + kStepSigmas * std::max(sighting.sigma_m, track_->sigma_m);
  if (horizontal_m(expected, sighting.ecef) > std::min(most_m, kMostStrayM)) return std::nullopt;
  return sighting.ecef - expected;
}

std::optional<VouchedPool::Levels> VouchedPool::levels(const Sighting& sighting, std::size_t wrong) const {
  auto vouched = by_wrong_.lower_bound(wrong);
  const std::optional<Vec3> apart_m = stray_m(sighting);
  if (vouched == by_wrong_.end() || !apart_m) return std::nullopt;
  const Vec2 crept_m = creep_m_ + to_enu(sighting.ecef, *apart_m).head<2>();
  Levels least;
  for (; vouched != by_wrong_.end(); ++vouched) {
    const auto& [levels, creep_m] = vouched->second;
    least = {std::min(least.level_m, levels.level_m + (crept_m - creep_m).norm()),
             std::min(least.vertical_m, levels.vertical_m)};
  }
  return least;
}

void VouchedPool::follow(const Sighting& sighting) {
  if (has_lapsed(sighting.at_s)) {
    by_wrong_.clear();
    track_ = sighting;
  } else if (const std::optional<Vec3> apart_m = stray_m(sighting)) {
    // The track follows steps that are too small to tell from noise. But noise comes back, and those add up.
    creep_m_ += kGain * to_enu(sighting.ecef, *apart_m).head<2>();
    track_ = sighting;
    track_->ecef -= (1 - kGain) * *apart_m;
  }
}

void VouchedPool::compare(const Sighting& pool, const Levels& levels, const Place& own, bool is_crowd_there) {
  const bool is_apart = horizontal_m(own.ecef, pool.ecef) > std::max(own.level_m, levels.level_m) / 2 ||
                        vertical_m(own.ecef, pool.ecef) > std::max(own.vertical_m, levels.vertical_m) / 2;
  apart_in_a_row_ = is_apart ? apart_in_a_row_ + 1 : 0;
  // One place may stray by noise, and only a crowd can vouch again.
  if (apart_in_a_row_ >= (is_crowd_there ? 1 : kApartInARow)) take_back();
}

void VouchedPool::vouch(const Sighting& sighting, std::size_t wrong, const Levels& levels) {
  if (!track_ || track_->at_s != sighting.at_s || apart_in_a_row_ > 0) return;
  Credit& credit = by_wrong_[wrong];
  credit.levels.vertical_m = std::min(credit.levels.vertical_m, levels.vertical_m);
  if (levels.level_m > credit.levels.level_m + (creep_m_ - credit.creep_m).norm()) return;
  credit.levels.level_m = levels.level_m;
  credit.creep_m = creep_m_;
}

}  // namespace canopy::integrity
