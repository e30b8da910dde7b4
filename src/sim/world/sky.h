// The satellites over one site, and the true direct path from each.
#pragma once

#include "gnss/navigation.h"
#include "world/ionosphere.h"
#include "world/population.h"
#include "world/trajectory.h"

namespace canopy::world {

struct DirectPath {
  // The code that arrives at GPS time t left when the satellite's clock read t - pseudorange_m / c. It holds
  // the satellite's clock, its system's offset, the atmosphere and the orbit error, but no receiver clock,
  // echo or excess path.
  double pseudorange_m = 0;
  double rate_m_s = 0;             // without a storm's
  double ionosphere_m = 0;         // the carrier's path is pseudorange_m - 2 * ionosphere_m
  Vec3 direction = Vec3::UnitZ();  // to the satellite from the site's centre: east, north, up
  double storm_m = 0;              // the part of ionosphere_m that a storm moves
};

class Sky {
 public:
  // `flown` has only right records. `start` is the GPS time of true time 0.
  Sky(const Scenario& scenario, const gnss::NavigationData& flown, gnss::GpsTime start, const Site& site);

  // The satellites that are visible at some time of the run, in order.
  const std::vector<gnss::SatelliteId>& satellites() const { return satellites_; }
  // Above the mask and outside the blocked sector. Otherwise there is no signal at all.
  bool visible(gnss::SatelliteId satellite, double time_s) const;
  // Whether it comes near the mask during the run, so that it has a path.
  bool has_path(gnss::SatelliteId satellite) const { return !tracks_.at(satellite.index()).knots.empty(); }
  // Those above the mask, but in the blocked sector.
  std::vector<gnss::SatelliteId> blocked(double time_s) const;
  // Smooth in time, and about 30 ns a call. It must have one.
  DirectPath path(gnss::SatelliteId satellite, double time_s, const Motion& antenna) const;

 private:
  // At the site's centre: pseudorange, ionosphere, distance, and the direction's three parts.
  using Knot = Eigen::Matrix<double, 6, 1>;
  struct Track {
    std::vector<Knot> knots;
    std::vector<Interval> visible_s;
    std::vector<Interval> blocked_s;
  };

  void add_storm(DirectPath& path, double time_s) const;

  // Set if a storm moves the settings. The knots then leave those out, since a cubic would ring at each turn.
  std::optional<Ionosphere> storms_;
  std::vector<gnss::SatelliteId> satellites_;
  std::vector<Track> tracks_;  // by SatelliteId::index()
};

}  // namespace canopy::world
