// A crowd that has left looks like one that is cut off, so by beacons its whole fifth may be among the peers
// that remain. But while the crowd was there, it bounded the pool whichever fifth was wrong. That bound
// outlasts the crowd for as long as the pool goes on as its Doppler shifts say, since a later move is a step.
#pragma once

#include <map>
#include <optional>

#include "integrity/place.h"

namespace canopy::integrity {

class VouchedPool {
 public:
  // So many findings that the own signal lies away from the pool are no noise.
  static constexpr int kApartInARow = 3;

  // One epoch's solution of the pool.
  struct Sighting {
    double at_s = 0;
    Vec3 ecef = Vec3::Zero();
    Vec2 velocity_m_s = Vec2::Zero();
    double sigma_m = 0;  // horizontal
  };
  struct Levels {
    double level_m = kUnbounded;
    double vertical_m = kUnbounded;
  };

  // The narrowest levels that this pool has had beside so many wrong neighbours, unless it has stepped since.
  // They grow as far as it has crept.
  std::optional<Levels> levels(const Sighting& sighting, std::size_t wrong) const;

  // Ends an epoch.
  void follow(const Sighting& sighting);
  // After that: where the own signal lies, beside a pool that has these levels. Once the crowd has gone, only
  // that signal holds the pool, which can be led to wherever it lies.
  void compare(const Sighting& pool, const Levels& levels, const Place& own, bool is_crowd_there);
  void take_back() { by_wrong_.clear(); }
  // Last: the sighting had these levels if `wrong` neighbours and the own signal were wrong.
  void vouch(const Sighting& sighting, std::size_t wrong, const Levels& levels);

 private:
  struct Credit {
    Levels levels;
    Vec2 creep_m = Vec2::Zero();  // when it was given
  };

  bool has_lapsed(double at_s) const;
  // From where the track expects it. Nothing if that is a step.
  std::optional<Vec3> stray_m(const Sighting& sighting) const;

  std::optional<Sighting> track_;
  Vec2 creep_m_ = Vec2::Zero();  // the sum of the steps of the track that no Doppler shift showed
  std::map<std::size_t, Credit> by_wrong_;
  int apart_in_a_row_ = 0;  // comparisons
};

}  // namespace canopy::integrity
