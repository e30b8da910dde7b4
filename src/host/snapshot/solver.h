// A position from each snapshot of a series. Between snapshots it keeps where to look, and the
// errors of the oscillator and the time stamps. No position is smoothed.
#pragma once

#include "snapshot/fit.h"
#include "snapshot/search.h"

namespace canopy::snapshot {

// Past this, or 50 km, the whole code periods between satellites could be mistaken.
inline constexpr double kMostTimeErrorS = 60;

struct Assistance {
  gnss::NavigationData navigation;  // vetted, and only of systems that `codes` has
  gnss::CodeBook codes;
  gnss::Geodetic position;         // within 50 km
  std::optional<double> height_m;  // as well as a barometer gives it
  double time_limit_s = 10;
  double frequency_limit_ppm = 3;
};

struct Result {
  hal::Output line;                    // of device 1, for a whole second near the snapshot
  std::optional<hal::Fix> recorded{};  // its fix for the snapshot itself: see fix_as_recorded
};

class Solver {
 public:
  explicit Solver(Assistance assistance);

  // `start` is the time of the first sample, within the assistance's limit.
  Result solve(Snapshot& snapshot, gnss::GpsTime start);

 private:
  using Measurements = std::vector<Measurement>;

  Result find_fix(Snapshot& snapshot, gnss::GpsTime middle_stamp);
  std::optional<Fit> fit_of(const View& view, Measurements& found) const;
  Epoch next_epoch(gnss::GpsTime time) const;
  void search_near(const View& view, bool pilots, Measurements& found);
  void search_all_dopplers(const View& view, Measurements& found);
  void add_expected(const View& view, double doubt_m, Measurements& found);
  void tidy(const View& view, Measurements& found) const;
  std::vector<Measurement> to_test_for_slip(const View& view, const std::vector<Measurement>& found);
  void use_learnt_time(const View& view, const Measurements& found, Fit& fit);

  Assistance assistance_;
  Searcher searcher_;
  Snapshot* snapshot_ = nullptr;
  Guess guess_;
  bool knows_clock_rate_ = false;
  Epoch last_epoch_ = 0;
  std::vector<double> lates_s_;  // that the last fixes gave
};

}  // namespace canopy::snapshot
