// Time from the pilots' secondary codes. A pilot's blocks keep their phase from one to the next only if the
// whole milliseconds are exactly right: within 100 ms for Galileo, and within 18 s for BeiDou.
#pragma once

#include "correlation/window.h"
#include "timing/time_scores.h"

namespace canopy::device {

// How far a system's pilots confirm the time that they were correlated at, in standard deviations. At any
// other time this is standard normal or less, however strong the signal.
double pilot_sigmas(std::span<const Track> tracks, gnss::System system);

// For each time error, the sum of products of neighbouring blocks, and the variance that noise gives a sum.
struct PilotEvidence {
  TimeScores sums;
  double variance = 0;

  // Against there being no pilot at that time.
  double log_likelihood(int error_ms) const;
};

// One epoch of correlating the pilots at every time error within a reach.
class PilotSearch {
 public:
  PilotSearch(const Reference& reference, const Sky& sky, int reach_ms, double to_s);

  // Correlates the blocks whose samples have arrived.
  void advance(hal::Correlator& correlator);
  PilotEvidence finish() const;

 private:
  using Prompts = Eigen::ArrayXcf;  // one for each shift

  struct Channel {
    std::vector<hal::Replica> replicas;  // at the lowest error
    std::size_t done = 0;
    std::array<Prompts, 2> last;  // the newest first
    std::array<float, 2> last_fill{};
    Eigen::ArrayXf sums;
  };

  int reach_ms_;
  std::vector<Channel> channels_;
  double variance_ = 0;
};

}  // namespace canopy::device
