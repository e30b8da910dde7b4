#include "integrity/witnessed_place.h"

namespace canopy::integrity {
namespace {

// Reckoning errs by less than this share of the way.
constexpr double kReckoningShare = 0.3;
// A place is for the middle of a window, and must still hold at its end.
constexpr double kHalfWindowS = 0.5;

Place grown(const Place& place, double metres) {
  return {place.ecef, place.level_m + metres, place.vertical_m + metres, 0, place.ride_m};
}

// The smallest region that holds both.
Place enclosing(const Place& a, const Place& b) {
  const Vec3 apart_m = to_enu(a.ecef, b.ecef - a.ecef);
  const auto share_towards_b = [](double apart, double a_m, double b_m) {
    return apart > 0 ? std::clamp((apart + b_m - a_m) / (2 * apart), 0.0, 1.0) : 0.0;
  };
  const double across_m = apart_m.head<2>().norm();
  const double up_m = std::abs(apart_m.z());
  const double share = share_towards_b(across_m, a.level_m, b.level_m);
  return {a.ecef + share * (b.ecef - a.ecef),
          std::max(a.level_m + share * across_m, b.level_m + (1 - share) * across_m),
          std::max(a.vertical_m + share * up_m, b.vertical_m + (1 - share) * up_m)};
}

}  // namespace

void WitnessedPlace::Ways::advance(const Stride& stride) {
  assisted.ecef += stride.assisted_m.value_or(Vec3::Zero());
  is_followed = is_followed && stride.assisted_m;
  reckoned.ecef += stride.reckoned_m;
  drift_m += kReckoningShare * stride.reckoned_m.norm();
}

// If the assistance is right, the device has gone with it. If no ride went unnoticed, it has gone as
// reckoned.
Place WitnessedPlace::Ways::between(double wander_m) const {
  return enclosing(
      {assisted.ecef, std::hypot(assisted.level_m, wander_m), std::hypot(assisted.vertical_m, wander_m)},
      grown(reckoned, drift_m));
}

void WitnessedPlace::advance(const Stride& stride) {
  wander_m_ = stride.wander_m;
  if (!memory_) return;
  Memory& memory = *memory_;
  memory.walked.ecef += stride.walked_m;
  memory.walked =
      grown(memory.walked, fastest_ride_m(stride.elapsed_s) + kReckoningShare * stride.reckoned_m.norm());
  memory.since_placed.advance(stride);
  memory.since_witnesses.advance(stride);
  memory.by_doppler.advance(stride);
}

void WitnessedPlace::allow_for_witnesses() {
  if (memory_) memory_ = {.walked = memory_->walked, .since_placed = memory_->since_placed};
}

void WitnessedPlace::add(const Place& place, const std::optional<Place>& signal) {
  // An old place that the new one speaks against may be of an epoch in which too many peers were wrong.
  const bool keeps_old =
      memory_ && memory_->walked.level_m < place.level_m && !disagree(memory_->walked, place);
  memory_ = {.walked = keeps_old ? memory_->walked : place, .signal = signal};
  if (signal) memory_->stillness.observe(*signal);
}

void WitnessedPlace::follow_signal(const OwnSighting& sighting, bool may_be_moved_now) {
  if (!memory_) return;
  Memory& memory = *memory_;
  const Place& signal = sighting.place;
  if (may_be_moved_now || !memory.signal) memory.stillness = {};
  memory.stillness.observe(signal);
  // After a step or a loss the signal has a new offset, which lasts in its turn.
  const Place anywhere = after_any_ride();
  if (!memory.signal) memory.by_doppler = DopplerPlace(anywhere);
  memory.by_doppler.follow(sighting);
  if (!memory.signal || std::hypot(anywhere.level_m, signal.level_m) <
                            std::hypot(memory.device.level_m, memory.signal->level_m)) {
    memory.signal = signal;
    memory.device = anywhere;
  }
  const std::optional<Place> carried = by_signal(signal);
  if (carried && memory.stillness.has_travelled() && carried->level_m < memory.walked.level_m)
    memory.walked = *carried;
}

void WitnessedPlace::forget_signal() {
  if (memory_) memory_->signal.reset();
}

Place WitnessedPlace::after_any_ride() const { return grown(memory_->walked, fastest_ride_m(kHalfWindowS)); }

// A ride and a fault of the assistance may have come together, and cancel. Clause (a) covers that only under
// a liar, whose signal then shows the way. Clause (b) covers it under a repeater too, where nothing shows it.
std::optional<Place> WitnessedPlace::by_assistance(const std::optional<Place>& signal,
                                                   bool may_be_repeated) const {
  const Ways& ways = memory_->since_witnesses;
  const std::optional<Place> under_liar = by_signal(signal);
  if (!ways.is_followed || may_be_repeated || !under_liar) return std::nullopt;
  const Place between = ways.between(wander_m_);
  // The ride may be a lift's, which the assistance and the Doppler shifts do not follow.
  const auto up_to_m = [&](const Place& place) {
    return vertical_m(between.ecef, place.ecef) + place.vertical_m;
  };
  const double up_m = std::min(up_to_m(*under_liar), up_to_m(memory_->walked));
  const auto levelled = [&](const Vec3& ecef, double level_m) {
    const Vec2 apart_m = to_enu(between.ecef, ecef - between.ecef).head<2>();
    return Place{between.ecef + from_east_north(between.ecef, apart_m), level_m, up_m};
  };
  const Place by_place = levelled(under_liar->ecef, under_liar->level_m);
  // Only a wrong satellite needs the signal's whole level, and it does not mislead the Doppler shifts.
  const Place doppler = memory_->by_doppler.place();
  const Place by_both = enclosing(levelled(doppler.ecef, doppler.level_m),
                                  {by_place.ecef, kNoiseShare * by_place.level_m, by_place.vertical_m});
  return enclosing(between, by_both.level_m < by_place.level_m ? by_both : by_place);
}

// Holds the device if its signal is off by as much as when the device was last placed.
std::optional<Place> WitnessedPlace::by_signal(const std::optional<Place>& signal) const {
  if (!signal || !memory_->signal) return std::nullopt;
  const Place& then = *memory_->signal;
  const Place& device = memory_->device;
  return Place{device.ecef + signal->ecef - then.ecef,
               std::hypot(device.level_m, then.level_m, signal->level_m),
               std::hypot(device.vertical_m, then.vertical_m, signal->vertical_m)};
}

std::optional<WitnessedPlace::Carried> WitnessedPlace::where(const std::optional<Place>& signal,
                                                             bool may_be_repeated) const {
  if (!memory_) return std::nullopt;
  if (const auto place = by_signal(signal); place && memory_->stillness.has_travelled())
    return {{*place, Carrier::kSignal}};
  const Place anywhere = after_any_ride();
  const std::optional<Place> assisted = by_assistance(signal, may_be_repeated);
  if (assisted && assisted->level_m < anywhere.level_m) return {{*assisted, Carrier::kAssistance}};
  // The ride may have been under way when the peers placed the device. Their reach for it ends with that
  // window, so it includes the half window that `anywhere` allows for.
  return {{grown(anywhere, std::max(anywhere.ride_m - fastest_ride_m(kHalfWindowS), 0.0)), Carrier::kNone}};
}

std::optional<Place> WitnessedPlace::likely() const {
  if (!memory_) return std::nullopt;
  const Ways& ways = memory_->since_placed;
  return ways.is_followed ? ways.between(wander_m_) : after_any_ride();
}

}  // namespace canopy::integrity
