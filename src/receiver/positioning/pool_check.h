// Whether the own samples bear out the pool's position. Beacons list no neighbour whose datagrams are all
// lost, so all whom a device hears may be a crowd's wrong fifth, and nothing but its own signal can show
// that. Their pool therefore narrows a bound only as far as the own signal has confirmed it.
#pragma once

#include "positioning/departures.h"

namespace canopy::device {

class PoolCheck {
 public:
  // One epoch's solution of the pool.
  struct Sighting {
    Reference solved;         // its place and velocity
    double sigma_m = 0;       // of that place on its worse axis, with the geometry's error
    double echo_sigma_m = 0;  // what the own echoes add to an offset from it
    OwnPower own{};
    Vec2 window_m_s = Vec2::Zero();  // at which the own window looked, less the pool's velocity
    double unseen_m = 0;             // how far a ride within that window can have gone
  };
  void add(const Sighting& sighting);

  // The device may have parted from the pool, so no earlier signal says where it is.
  void contradict();

  // How far from the pool's position the own samples let the device be. Infinite until they confirm it.
  double reach_m() const;
  // The same, above or below it.
  double vertical_m() const;
  // Whether no move is left that would take the device out of a crowd's usual bound.
  bool is_settled() const;
  // How often the own signal has shown at another place, since it last confirmed the pool.
  int times_elsewhere() const { return times_elsewhere_; }
  bool has_begun() const { return last_.has_value(); }

 private:
  Vec2 follow(const Sighting& sighting);
  void judge(const Departures::Epoch& epoch);

  // The share that each memory keeps in an epoch. The short ones show a change, and the long ones a faint
  // signal.
  static constexpr std::array kKept{0.0, 0.75, 0.95, 0.995};
  std::array<OwnPower, kKept.size()> memories_;
  std::optional<Reference> last_;
  double last_sigma_m_ = 0;
  double last_unseen_m_ = 0;
  std::optional<OwnOffset> shown_;  // by the sharpest memory of the last epoch
  Departures departures_;
  double sound_m_ = 0;  // the offset that a sound pool may have in this epoch
  // It lasts while the own signal goes on showing, and the pool moves only as its Doppler shifts say.
  std::optional<OwnOffset> confirmed_;
  int times_elsewhere_ = 0;
  bool is_denied_ = false;    // by the own signal, since it last confirmed the pool
  double agreed_epochs_ = 0;  // in the memories
  double needed_epochs_ = 0;  // that must be passed before they confirm
};

}  // namespace canopy::device
