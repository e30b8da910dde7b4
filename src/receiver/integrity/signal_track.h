// Where the own signal has been, so that a jump of it shows. It follows the signal by the signal's Doppler
// alone. While the signal is lost a vehicle may go anywhere, and nothing else excuses or excludes a step.
#pragma once

#include <deque>

#include "base/bytes.h"
#include "integrity/stride.h"

namespace canopy::integrity {

// A step of the signal counts as a jump from half of the shortest one that the envelope covers. Noise must
// then be as large to hide a jump as to feign one.
inline constexpr double kHalfJumpM = kEnvelope.jump_m / 2;
// Noise may shorten a jump that the envelope covers to this.
inline constexpr double kShortestJumpM = 0.75 * kEnvelope.jump_m;
// The Doppler shifts give a velocity to within this share of it.
inline constexpr double kSpeedShare = 0.1;

// Where the own grid alone puts the device.
struct OwnSighting {
  Place place;
  Vec2 velocity_m_s = Vec2::Zero();  // by its Doppler
  bool is_strong = false;            // so that a search finds it at once
  double blur_m = 0;                 // what a correction of the time adds to the levels of earlier sightings
  bool shows_most = true;            // of the satellites. A few stay in their cells through any ride
  double ignored_m_s = 0;            // what the Doppler shifts show beyond that velocity, if it may be noise
  double velocity_level_m_s = 0;     // of that noise
};

class SignalTrack {
 public:
  // How a sighting relates to the track.
  enum class Step : std::uint8_t {
    kStayed,
    kSmall,  // beyond its noise
    kLarge,  // beyond half of a jump that the envelope covers
  };

  bool empty() const { return entries_.empty(); }
  // Where the signal is, unless it has jumped. The track must not be empty.
  Place expected() const;

  // The same by its sharpest sighting alone, which no jump can have left on the track.
  Place sharpest() const;
  // That place, widened by any ride since the last sighting.
  Place reach() const;

  // Starts an epoch.
  void advance(const Stride& stride);
  Step compare(const Place& place) const;
  // Whether the step to `place` can be a jump that the envelope covers, less a ride while the signal was
  // lost.
  bool may_hide_jump(const Place& place) const;
  // Whether the signal has been lost for so long that a ride alone can be as long as such a jump.
  bool is_cold() const;
  // How far a vehicle can have gone since the last sighting.
  double ridden_m() const { return fastest_ride_m(unseen_s_); }
  // Whether a vehicle could have made the step to it.
  bool could_ride(const OwnSighting& sighting) const;
  // This epoch's window shows most satellites at this velocity, but adds no place to the track.
  void glimpse(const Vec2& velocity_m_s);
  // Takes a sighting that has stayed.
  void follow(const OwnSighting& sighting);
  void restart(const OwnSighting& sighting);
  // Widens the places so far.
  void blur(double metres);
  // So many seconds may have passed that no stride has counted.
  void allow_for(double lost_s);

  void write(ByteWriter& out) const;
  // It was written `down_s` ago. With `has_slips`, each axis of the place has a number after it to skip.
  void read(ByteReader& in, double down_s, bool has_slips);

 private:
  // One of the last sightings that stayed.
  struct Entry {
    Vec3 ecef;  // moved on to the time of the latest
    double level_m;
    double vertical_m;
    double slack_m;  // how far rides may have taken the device from there, beyond what was reckoned
  };

  double median_of(double Entry::*value) const;
  double unseen_ride_m(double blind_s) const;
  double slack_to_m(const OwnSighting& sighting) const;

  std::deque<Entry> entries_;
  Vec2 velocity_m_s_ = Vec2::Zero();
  double unseen_s_ = 0;  // since the latest entry
  double excused_s_ =
      0;                // of those, in which no ride can have hidden a jump. Less than 0 if earlier ones can
  double quiet_s_ = 0;  // since a window last showed the velocity
  Vec3 reckoned_m_ = Vec3::Zero();  // the way since then
};

}  // namespace canopy::integrity
