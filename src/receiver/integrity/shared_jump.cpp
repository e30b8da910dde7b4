#include "integrity/shared_jump.h"

#include <algorithm>

#include "base/state_parts.h"
#include "integrity/signal_track.h"

namespace canopy::integrity {
namespace {

// About twice what a metro train gains or loses.
constexpr double kMostAccelerationMS2 = 2;
constexpr std::size_t kMostSightings = 32;
// As a float it is no number, so no other part of a state ends in it.
constexpr std::uint32_t kTag = 0xFFC0'0020;
constexpr std::size_t kBytes = 5 * sizeof(double) + 1;

Vec3 level_step_m(const Place& from, const Place& to) {
  return from_east_north(to.ecef, to_enu(to.ecef, to.ecef - from.ecef).head<2>());
}

}  // namespace

// It may gain speed for half of the time, and lose it again.
double train_ride_m(double speed_m_s, double time_s) {
  return speed_m_s * time_s + kMostAccelerationMS2 * square(time_s / 2);
}

void SharedJump::advance(const Stride& stride, double speed_m_s) {
  wander_m_ = stride.wander_m;
  for (Sighting& sighting : sightings_) {
    sighting.age_s += stride.elapsed_s;
    sighting.assisted_m += stride.assisted_m.value_or(Vec3::Zero());
    sighting.speed_m_s = std::max(sighting.speed_m_s, speed_m_s);
  }
}

void SharedJump::resume(const Place& home, double excused_m, double ride_m) {
  // It is the middle of many sightings, and so sharper than each.
  sightings_ = {
      {.place = {home.ecef, std::min(home.level_m, kHalfJumpM)}, .excused_m = excused_m, .ride_m = ride_m}};
}

bool SharedJump::is_undone_by(const Vec3& step_m) const {
  return way_ && (way_->back_m - step_m).norm() <= kHalfJumpM + way_->excused_m;
}

bool SharedJump::is_jump(const Sighting& from, const Place& to) const {
  const Vec3 step_m = level_step_m(from.place, to);
  const double noise_m = std::max(kShortestJumpM, from.place.level_m + kNoiseShare * to.level_m);
  if (step_m.norm() <= from.train_m() + noise_m) return false;
  // A faster ride is one only if the assistance has made it too. That may be wrong, so the envelope limits
  // it.
  const bool is_assisted =
      (step_m - from.assisted_m).norm() <= std::min(from.assisted_m.norm(), wander_m_) + noise_m;
  return !is_assisted || step_m.norm() > from.excused_m + fastest_ride_m(from.age_s) + noise_m;
}

void SharedJump::follow(const Place& place, double speed_m_s, bool may_jump) {
  advance({.wander_m = wander_m_}, speed_m_s);
  // A find that is being pulled in can be hundreds of metres off, so only a sharp place shows a jump.
  if (place.level_m > kHalfJumpM) {
    if (sightings_.size() == kMostSightings) sightings_.erase(sightings_.begin() + 1);
    sightings_.push_back({place, speed_m_s});
    return;
  }
  for (const Sighting& from : sightings_) {
    if (is_undone_by(level_step_m(from.place, place))) {
      way_.reset();
      break;
    }
    if (!may_jump || !is_jump(from, place)) continue;
    // A vague place may itself lie a jump from the last sharp one, and `place` be a false lock in between.
    // The way then leads back to the sharp place, or a return to the vague one would pass for the end of the
    // jump.
    Sighting until_then = sightings_.front();
    until_then.age_s -= from.age_s;
    until_then.assisted_m -= from.assisted_m;
    const bool is_second_jump = is_jump(until_then, from.place);
    const Sighting& origin = is_second_jump ? sightings_.front() : from;
    const Way before = way_.value_or(Way{});
    way_ = {before.back_m - level_step_m(origin.place, place), std::max(before.excused_m, origin.train_m()),
            before.ride_m + origin.ride_m + fastest_ride_m(origin.age_s) + origin.place.level_m};
    // The vague place may also be the true one, so a signal that stays near the sharp place has not come
    // back.
    if (is_second_jump && is_undone_by(Vec3::Zero())) way_->excused_m = -kUnbounded;
    fellows_.clear();
    break;
  }
  sightings_ = {{place, speed_m_s}};
}

void SharedJump::overrule(const Place& by_peers) {
  if (!sightings_.empty() && is_undone_by(level_step_m(sightings_.front().place, by_peers))) way_.reset();
  sightings_ = {{by_peers, sightings_.empty() ? 0 : sightings_.back().speed_m_s}};
}

void SharedJump::note_shared() {
  if (way_) way_->is_shared = true;
}

void SharedJump::count_fellows(std::span<const DeviceId> neighbours) {
  if (!way_) return;
  if (fellows_.empty()) fellows_.assign(neighbours.begin(), neighbours.end());
  const auto stayed = static_cast<std::size_t>(std::ranges::count_if(
      fellows_, [&](DeviceId fellow) { return std::ranges::binary_search(neighbours, fellow); }));
  if (!fellows_.empty() && stayed <= fifth_of(neighbours.size())) way_.reset();
}

std::optional<Place> SharedJump::left() const {
  if (!way_ || sightings_.empty()) return std::nullopt;
  return Place{sightings_.back().place.ecef + way_->back_m + way_->ride_m * way_->back_m.normalized(),
               kHalfJumpM};
}

std::optional<SharedJump::Last> SharedJump::last() const {
  if (sightings_.empty() || sightings_.front().excused_m > 0) return std::nullopt;
  return Last{sightings_.front().place.ecef, sightings_.front().age_s};
}

void SharedJump::append_to(Bytes& state) const {
  if (!way_) return;
  ByteWriter out(state);
  for (const double axis_m : way_->back_m) out.put(axis_m);
  out.put(way_->excused_m);
  out.put(way_->ride_m);
  out.put<std::uint8_t>(way_->is_shared ? 1 : 0);
  out.put(kTag);
}

ByteView SharedJump::restore(ByteView state) {
  if (std::optional<ByteReader> in = take_last(state, kBytes, kTag)) {
    way_ = Way{};
    for (double& axis_m : way_->back_m) axis_m = in->get<double>();
    way_->excused_m = in->get<double>();
    way_->ride_m = in->get<double>();
    way_->is_shared = in->get<std::uint8_t>() != 0;
  }
  return state;
}

}  // namespace canopy::integrity
