// A position from each snapshot of a series. Between snapshots it keeps only where to look.
#pragma once

#include "device/position.h"
#include "snapshot/measure.h"

namespace canopy::snapshot {

// Past these, the whole code periods between satellites could be mistaken.
inline constexpr double kMostPositionErrorM = 50e3;
inline constexpr double kMostTimeErrorS = 60;

struct Assistance {
  gnss::NavigationData navigation;  // vetted
  gnss::Geodetic position;          // within kMostPositionErrorM
  std::optional<double> height_m;   // as well as a barometer gives it
  double time_limit_s = 10;
  double frequency_limit_ppm = 3;
  bool mirrored = false;  // the recording hides the sign of Doppler
};

// For the middle of its snapshot.
struct Result {
  std::optional<hal::Fix> fix;
  std::string reason;  // if there is none
};

class Solver {
 public:
  explicit Solver(Assistance assistance);

  // `start` is the time of the first sample, within the assistance's limit.
  Result solve(Snapshot& snapshot, gnss::GpsTime start);

 private:
  Assistance assistance_;
  Vec3 ecef_;
  double late_s_ = 0;  // GPS time past the snapshots' stamps
  std::optional<double> clock_rate_;
  bool has_fixed_ = false;
};

}  // namespace canopy::snapshot
