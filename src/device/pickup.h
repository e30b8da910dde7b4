// A vehicle can pick a device up, or set it down, too lately for its ranges to show it. The bound must reach
// as far as it can then have gone, by its own grids and by its ranges.
#pragma once

#include "device/position.h"

namespace canopy::device {

class Pickup {
 public:
  // Once an epoch, with the device's own grid if it has one.
  void observe(const Grid* own);
  // For how long before the fix its grids leave open that it has moved in a way that it does not know.
  double unseen_s() const { return unseen_s_; }
  double least_bound_m(const Solution& solution, const neighbourhood::GeometryError& geometry) const;

 private:
  static constexpr double kLongestS = 10;
  static constexpr int kFirstGrids = 15;
  using Powers = std::array<double, gnss::kMaxPrn + 1>;

  struct Kept {
    double share = 0;  // of the usual power
    double doubt = 1;  // from noise and fading
  };
  static Kept kept(const Powers& powers, const Powers& usuals, double looks);
  void count_faint(const Powers& powers, double looks);

  // Slower to forget than a slice's level, since a ride can last.
  Powers usual_{};
  Powers before_ride_{};  // the same, but nearly held while the power is low
  double grids_ = 0;
  int first_grids_ = 0;
  Vec2 velocity_m_s_ = Vec2::Zero();  // of the last grid's reference
  bool lost_power_ = false;
  double faint_s_ = 0;  // how long the power has been low, on balance
  double unseen_s_ = kLongestS;
};

}  // namespace canopy::device
