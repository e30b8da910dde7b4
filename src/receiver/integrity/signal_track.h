// Where the own signal has been, so that a jump of it shows. It follows the signal as far as the signal's
// Doppler or the assistance accounts for the way, and no further.
#pragma once

#include <deque>

#include "base/bytes.h"
#include "integrity/assisted_track.h"

namespace canopy::integrity {

// A step of the signal counts as a jump from half of the shortest one that the envelope covers. Noise must
// then be as large to hide a jump as to feign one.
inline constexpr double kHalfJumpM = kEnvelope.jump_m / 2;
// No search finds a signal that is further than this from the device.
inline constexpr double kFurthestSignalM = 2.5 * kEnvelope.assistance_m;

// Where the own grid alone puts the device.
struct OwnSighting {
  Place place;
  Vec2 velocity_m_s = Vec2::Zero();  // by its Doppler
  bool is_strong = false;            // so that a search finds it at once
  double blur_m = 0;                 // what a correction of the time adds to the levels of earlier sightings
};

class SignalTrack {
 public:
  // How a sighting relates to the track.
  enum class Step : std::uint8_t {
    kStayed,
    kSmall,   // beyond its noise, but too short for a jump that the envelope covers
    kLarge,   // it may be such a jump
    kHidden,  // it is where it was, but a ride during its loss may have undone a jump
  };

  bool empty() const { return entries_.empty(); }
  // Seconds since a sighting last lay on the track.
  double unseen_s() const { return unseen_s_; }
  // Where the signal is, unless it has jumped. The track must not be empty.
  Place expected() const;

  // The same by its sharpest sighting alone, which no jump can have left on the track.
  Place sharpest() const;
  // Whether its Doppler or that of `sighting` shows a vehicle.
  bool is_riding(const OwnSighting& sighting) const;

  // Starts an epoch. `walked_m` is the way east and north that the sensors have felt since the last.
  // `ridden_m` is the sum of the assistance's steps so far, and `wander_m` the most by which that sum errs.
  void advance(double elapsed_s, const Vec2& walked_m, const Vec3& ridden_m, double wander_m);
  Step compare(const Place& place) const;
  // Takes a sighting that has stayed.
  void follow(const OwnSighting& sighting);
  void restart(const OwnSighting& sighting);
  // Widens the places so far.
  void blur(double metres);

  void write(ByteWriter& out) const;
  // The assistance has made the step `ridden_m` in the `down_s` since the track was written.
  void read(ByteReader& in, double down_s, const Vec3& ridden_m);

 private:
  // One of the last sightings that stayed.
  struct Entry {
    Vec3 ecef;         // moved on to the time of the latest
    Vec3 less_ridden;  // where it was, less the assistance's way until then
    double level_m;
    double vertical_m;
  };

  Vec3 median_of(Vec3 Entry::*place) const;
  // Where the signal is if it has gone the assistance's way.
  Vec3 by_assistance() const { return median_of(&Entry::less_ridden) + ridden_m_; }

  std::deque<Entry> entries_;
  Vec2 velocity_m_s_ = Vec2::Zero();
  double unseen_s_ = 0;
  Vec3 reckoned_m_ = Vec3::Zero();  // the way since the latest entry
  Vec3 ridden_m_ = Vec3::Zero();
  double wander_m_ = 0;
};

}  // namespace canopy::integrity
