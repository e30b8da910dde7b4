// Looks for satellites over every code phase and a range of Doppler.
#pragma once

#include <map>

#include "snapshot/measure.h"
#include "snapshot/pilot_search.h"

namespace canopy::snapshot {

// The most Doppler that a satellite's motion gives, with a receiver's at 100 m/s.
inline constexpr double kOrbitDopplerHz = 5000;

// Keeps what takes long to make, from one snapshot to the next.
class Searcher {
 public:
  explicit Searcher(gnss::CodeBook book = {});
  ~Searcher();

  // Turns to a snapshot, which must outlive its searches.
  void open(Snapshot& snapshot);

  // The satellite's highest peak within `reach_hz` of `centre_hz`, if noise alone would make one as high with
  // a probability under `false_alarm`.
  std::optional<Measurement> search(gnss::SatelliteId satellite, double centre_hz, double reach_hz,
                                    double false_alarm);
  // The same where the code phase is known too, within a millisecond.
  std::optional<Measurement> confirm(const Signal& expected, Reach reach, double false_alarm);
  // The power over the noise's, this many chips from a peak.
  double excess_at(const Measurement& peak, double chips);

  // Every satellite of these systems that is there, in order, from an oscillator that is off by up to
  // `limit_ppm`. It uses several cores.
  std::vector<Measurement> acquire(gnss::SystemSet systems, double limit_ppm);

 private:
  class Scanner;

  bool is_leak(const Measurement& peak);
  const Channels& channels(gnss::SatelliteId satellite);
  const PilotSearch& pilot_search(gnss::System system);
  std::optional<Signal> scan_gps(gnss::SatelliteId satellite, double centre_hz, double reach_hz,
                                 double false_alarm);

  gnss::CodeBook book_;
  std::unique_ptr<Scanner> scanner_;
  std::map<gnss::SatelliteId, Channels> channels_;
  // The time's error is common to all satellites, so confirm() starts at the millisecond that was last right.
  std::array<int, gnss::kSystems.size()> likely_ms_{};
  Snapshot* snapshot_ = nullptr;
  std::map<gnss::System, PilotSearch> pilot_searches_;  // of that snapshot
};

// Drops the peaks that a much stronger satellite's code could have made.
void drop_cross_correlations(std::vector<Measurement>& measurements);

}  // namespace canopy::snapshot
