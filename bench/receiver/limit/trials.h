// Runs the same worlds past different receivers.
#pragma once

#include "check/tally.h"
#include "estimators.h"

namespace canopy::limit {

struct Effort {
  int worlds = 16;  // each has its own seed and sky
  int first_seed = 1001;
  int threads = 1;
};

// One venue of the default kind.
struct Setup {
  int devices = 60;
  double cn0_dbhz = 0;  // the middle of a range 5 dB wide

  bool solo() const { return devices == 1; }
};

struct Score {
  check::Histogram error_m;
  check::Rate available;
  double followed_sum = 0;

  void add(const Estimate& estimate);
  double median_m() const { return error_m.percentile(50); }
  double p95_m() const { return error_m.percentile(95); }
};

// Calls `visit` for each counted fix of some of each world's devices, on one thread at a time.
void visit_views(const Effort& effort, const Setup& setup, const Handicaps& handicaps,
                 const std::function<void(const View&)>& visit);

// One score for each estimator.
std::vector<Score> score(const Effort& effort, const Setup& setup, const Handicaps& handicaps,
                         const std::vector<Estimator>& estimators);

// The whole device, started cold in the same worlds, in virtual time.
Score score_devices(const Effort& effort, const Setup& setup);

}  // namespace canopy::limit
