// A position from each snapshot of a series. Between snapshots it keeps where to look, and the
// errors of the oscillator and the time stamps. No position is smoothed.
#pragma once

#include "snapshot/view.h"

namespace canopy::snapshot {

// Past this, or 50 km, the whole code periods between satellites could be mistaken.
inline constexpr double kMostTimeErrorS = 60;

struct Assistance {
  gnss::NavigationData navigation;  // vetted
  gnss::Geodetic position;          // within 50 km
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
  std::vector<Measurement> search_signals(Snapshot& snapshot, const View& view);

  Assistance assistance_;
  Guess guess_;
  bool knows_clock_rate_ = false;
  std::vector<double> lates_s_;  // that the last fixes gave
};

}  // namespace canopy::snapshot
