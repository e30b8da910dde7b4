// Peers that side with a signal which has jumped may have been moved with it, and be the wrong fifth of a
// crowd that goes unheard. So the bound reaches the place that was left, and from then on rests on no peer,
// until the signal is back or others have taken the peers' place.
//
// A search for a moved signal can take as long as a short tunnel, and leaves no other trace. So a step counts
// as a jump here unless a real vehicle can make it, or the assistance has gone along. That only widens
// bounds.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"
#include "integrity/stride.h"

namespace canopy::integrity {

// How far a real vehicle can go in this time, if it has this speed before or after.
double train_ride_m(double speed_m_s, double time_s);

class SharedJump {
 public:
  // Starts an epoch, in which the device has been seen to move at this speed.
  void advance(const Stride& stride, double speed_m_s);
  // After a restart: the signal was at `home`. Rides of up to `excused_m` count as none, and no ride has been
  // longer than `ride_m`.
  void resume(const Place& home, double excused_m, double ride_m);
  // A place of the own signal, or of a quorum that agrees with it. Unless `may_jump`, any step is a ride.
  void follow(const Place& place, double speed_m_s, bool may_jump);
  // A quorum places the device away from its signal, and so did not jump with it.
  void overrule(const Place& by_peers);
  // A quorum places the device at its signal.
  void note_shared();
  // These neighbours, which are sorted, have a quorum.
  void count_fellows(std::span<const DeviceId> neighbours);

  // Whether all the peers may have been moved.
  bool is_shared() const { return way_ && way_->is_shared; }
  // As far from the last place as the device can be, if such jumps have moved its signal.
  std::optional<Place> left() const;

  // The last sharp place, or the first vague one.
  struct Last {
    Vec3 ecef;
    double age_s = 0;
  };
  std::optional<Last> last() const;

  void append_to(Bytes& state) const;
  // Returns the rest of the state.
  ByteView restore(ByteView state);

 private:
  struct Sighting {
    Place place;
    double speed_m_s = 0;  // the highest since
    double age_s = 0;
    double excused_m = 0;            // of a ride before that age began
    double ride_m = 0;               // the longest one
    Vec3 assisted_m = Vec3::Zero();  // the way since then of an assistance that follows the device

    // How far a real vehicle can have gone since.
    double train_m() const { return excused_m + train_ride_m(speed_m_s, age_s); }
  };
  // The sum of the jumps.
  struct Way {
    Vec3 back_m = Vec3::Zero();
    double excused_m = 0;
    double ride_m = 0;
    bool is_shared = false;
  };

  bool is_jump(const Sighting& from, const Place& to) const;
  bool is_undone_by(const Vec3& step_m) const;

  std::vector<Sighting> sightings_;  // from the last sharp one on
  double wander_m_ = 0;              // of the assistance
  std::optional<Way> way_;
  std::vector<DeviceId> fellows_;  // the neighbours at the first quorum since a jump or a restart
};

}  // namespace canopy::integrity
