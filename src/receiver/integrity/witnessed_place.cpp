#include "integrity/witnessed_place.h"

namespace canopy::integrity {
namespace {

// The mean remembers about this many places.
constexpr double kMostPlaces = 120;
// Reckoning errs by less than this share of the way.
constexpr double kReckoningShare = 0.3;
// A place is for the middle of a window, and must still hold at its end.
constexpr double kHalfWindowS = 0.5;

Place grown(const Place& place, double metres) {
  return {place.ecef, place.level_m + metres, place.vertical_m + metres};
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

void WitnessedPlace::advance(const Stride& stride) {
  wander_m_ = stride.wander_m;
  if (!memory_) return;
  Memory& memory = *memory_;
  memory.age_s += stride.elapsed_s;
  memory.walked.ecef += stride.walked_m;
  memory.walked =
      grown(memory.walked, fastest_ride_m(stride.elapsed_s) + kReckoningShare * stride.reckoned_m.norm());
  memory.reckoned_m += stride.reckoned_m.norm();
  memory.mean.by_reckoning += stride.reckoned_m;
  memory.mean.by_assistance += stride.assisted_m.value_or(Vec3::Zero());
  if (!stride.assisted_m) memory.is_followed = false;
  if (horizontal_m(memory.mean.by_assistance, memory.mean.by_reckoning) > wander_m_) memory.has_parted = true;
}

void WitnessedPlace::add(const Place& place, const std::optional<Place>& signal, bool may_be_repeated) {
  const double lasting_m = std::min(place.lasting_m, place.level_m);
  Mean mean{place.ecef, place.ecef, std::sqrt(square(place.level_m) - square(lasting_m)), lasting_m,
            place.vertical_m};
  // A mean that the new place speaks against may be of epochs in which too many peers were wrong.
  const std::optional<Place> held = memory_ ? by_assistance(signal, may_be_repeated) : std::nullopt;
  if (held && !disagree(*held, place)) {
    Mean old = memory_->mean;
    if (memory_->has_parted) {
      const double grown_m = held->level_m - std::hypot(old.noise_m, old.lasting_m, wander_m_);
      old = {held->ecef, held->ecef, old.noise_m, old.lasting_m + grown_m, held->vertical_m};
    }
    const double old_m2 = square(old.noise_m) * (1 + 1 / kMostPlaces);
    // The gain that makes the level least, where the noises add as squares and the lasting parts add up.
    const double gain =
        std::clamp((old_m2 + old.lasting_m * (old.lasting_m - lasting_m) + 1) /
                       (old_m2 + square(mean.noise_m) + square(old.lasting_m - lasting_m) + 1),
                   0.0, 1.0);
    mean = {old.by_assistance + gain * (place.ecef - old.by_assistance),
            old.by_reckoning + gain * (place.ecef - old.by_reckoning),
            std::sqrt(square(1 - gain) * old_m2 + square(gain * mean.noise_m)),
            std::lerp(old.lasting_m, lasting_m, gain), std::lerp(old.vertical_m, place.vertical_m, gain)};
  }
  memory_ = {.mean = mean, .walked = place, .signal = signal};
  if (signal) memory_->stillness.observe(*signal);
  if (const Place averaged = between_ways(); averaged.level_m < place.level_m) memory_->walked = averaged;
  memory_->device = memory_->walked;
}

void WitnessedPlace::follow_signal(const Place& signal, bool may_be_moved_now) {
  if (!memory_) return;
  Memory& memory = *memory_;
  if (may_be_moved_now || !memory.signal) memory.stillness = {};
  memory.stillness.observe(signal);
  // After a step or a loss the signal has a new offset, which lasts in its turn.
  const Place anywhere = after_any_ride();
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

void WitnessedPlace::lose_watch() {
  forget_signal();
  if (memory_ && !is_fresh()) memory_->is_watched = false;
}

// Witnesses who placed the device in the last epoch have left no time for a ride.
bool WitnessedPlace::is_fresh() const { return memory_->age_s <= 1 + kHalfWindowS; }

Place WitnessedPlace::after_any_ride() const { return grown(memory_->walked, fastest_ride_m(kHalfWindowS)); }

// If the assistance is right, the device has gone with it. If no ride went unnoticed, it has gone as
// reckoned.
Place WitnessedPlace::between_ways() const {
  const Mean& mean = memory_->mean;
  const double level_m = std::hypot(mean.noise_m, mean.lasting_m);
  const Place assisted{mean.by_assistance, std::hypot(level_m, wander_m_),
                       std::hypot(mean.vertical_m, wander_m_)};
  // While the two ways agree, the assistance limits the error of the reckoning.
  if (!memory_->has_parted) return enclosing(assisted, {mean.by_reckoning, level_m, mean.vertical_m});
  const double drift_m = kReckoningShare * memory_->reckoned_m;
  return enclosing(assisted, {mean.by_reckoning, assisted.level_m + drift_m, assisted.vertical_m + drift_m});
}

// A ride and a fault of the assistance may have come together. Clause (a) covers that only under a liar,
// whose signal then shows the way. Clause (b) covers it under a repeater too, where nothing shows it.
std::optional<Place> WitnessedPlace::by_assistance(const std::optional<Place>& signal,
                                                   bool may_be_repeated) const {
  const Memory& memory = *memory_;
  if (!memory.is_followed || !memory.is_watched || may_be_repeated) return std::nullopt;
  const Place between = between_ways();
  const std::optional<Place> under_liar = by_signal(signal);
  const bool has_signal_parted =
      under_liar && horizontal_m(under_liar->ecef, between.ecef) > kNoiseShare * under_liar->level_m;
  if (!memory.has_parted && !has_signal_parted) {
    if (!under_liar || is_fresh()) return between;
    // A slow ride and small steps of the assistance part nothing, but they take the signal along.
    const Vec2 apart_m = to_enu(between.ecef, under_liar->ecef - between.ecef).head<2>();
    return enclosing(between, {between.ecef + from_east_north(between.ecef, apart_m),
                               kNoiseShare * under_liar->level_m, between.vertical_m});
  }
  if (!under_liar) return std::nullopt;
  return enclosing(between, *under_liar);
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
  return {{anywhere, Carrier::kNone}};
}

std::optional<Place> WitnessedPlace::likely() const {
  if (!memory_) return std::nullopt;
  return memory_->is_followed ? between_ways() : after_any_ride();
}

}  // namespace canopy::integrity
