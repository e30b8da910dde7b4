// Where witnesses have put this device, carried on from there without them. The place grows by the fastest
// ride, unless the assistance or the own signal is known to have shown every ride since.
#pragma once

#include "integrity/stillness.h"
#include "integrity/stride.h"

namespace canopy::integrity {

class WitnessedPlace {
 public:
  // Starts an epoch.
  void advance(const Stride& stride);
  // `place` holds the device in this epoch whichever peers are wrong. `signal` is where the own signal puts
  // it.
  void add(const Place& place, const std::optional<Place>& signal, bool may_be_repeated);
  void clear() { memory_.reset(); }

  // Takes the own signal's place, if that lies on its track. `may_be_moved_now` if the envelope would cover a
  // repeater that began in this epoch with no jump.
  void follow_signal(const Place& signal, bool may_be_moved_now);
  // The signal has stepped, so its last offset says nothing of the present one.
  void forget_signal();
  // The signal was lost for so long that it says nothing of the rides since.
  void lose_watch();

  enum class Carrier : std::uint8_t { kNone, kAssistance, kSignal };
  struct Carried {
    Place place;
    Carrier by = Carrier::kNone;
  };
  // Holds the device whatever has become of its signal. `signal` is that signal's place, if it lies on its
  // track. `may_be_repeated` if clause (b) may cover the device under a repeater, as it does through any ride
  // and any assistance.
  std::optional<Carried> where(const std::optional<Place>& signal, bool may_be_repeated) const;
  // The same if no ride has gone together with a fault of the assistance. That is evidence, and no claim.
  std::optional<Place> likely() const;

 private:
  // A weighted mean of the witnesses' places, each carried on to this epoch in two ways.
  struct Mean {
    Vec3 by_assistance = Vec3::Zero();
    Vec3 by_reckoning = Vec3::Zero();
    double noise_m = 0;  // the part of the horizontal level that averaging reduces
    double lasting_m = 0;
    double vertical_m = 0;
  };
  // The last mean, and what has happened since.
  struct Memory {
    Mean mean;
    Place walked;                   // the sharpest region since, moved by the sensors and grown by any ride
    std::optional<Place> signal{};  // in one epoch since its last step
    Place device{};                 // in that same epoch
    Stillness stillness{};
    double age_s = 0;
    double reckoned_m = 0;    // the length of the way
    bool is_followed = true;  // by the assistance
    bool is_watched = true;   // by the signal's Doppler shifts
    bool has_parted = false;  // the two ways have: by a ride, or by a fault of the assistance
  };

  bool is_fresh() const;
  Place after_any_ride() const;
  Place between_ways() const;
  std::optional<Place> by_assistance(const std::optional<Place>& signal, bool may_be_repeated) const;
  std::optional<Place> by_signal(const std::optional<Place>& signal) const;

  std::optional<Memory> memory_;
  double wander_m_ = 0;
};

}  // namespace canopy::integrity
