// Time from the pilots' secondary codes. A pilot's blocks keep their phase from one to the next only if the
// whole milliseconds are exactly right: within 100 ms for Galileo, and within 18 s for BeiDou.
#pragma once

#include "correlation/window.h"
#include "timing/time_scores.h"

namespace canopy::device {

// How far a system's pilots confirm the time that they were correlated at, in standard deviations. At any
// other time this is standard normal or less, however strong the signal.
double pilot_sigmas(std::span<const BlockSeries> tracks, gnss::System system);

inline constexpr int kGalileoPeriodMs = gnss::signal_of(gnss::System::kGalileo).tiered_period_ms();
inline constexpr int kBeidouPeriodMs = gnss::signal_of(gnss::System::kBeidou).tiered_period_ms();

// Whether a system's secondary code is longer than any error that leaves the GPS signal in place.
constexpr bool pins_time(gnss::System system) {
  return gnss::signal_of(system).tiered_period_ms() > 10 * kTimeReachMs;
}

// For each time error, the sum of products of neighbouring blocks, and its variance if their signs are
// random.
class PilotEvidence {
 public:
  bool empty() const { return all_.sums.empty(); }
  bool has_pinning() const { return !pinning_.sums.empty(); }
  void add(gnss::System system, int error_ms, double sum, double variance);
  // Adds newer evidence, which leaves this share of the old.
  void add(const PilotEvidence& newer, float memory);
  void shift(std::int64_t ms);
  // Against there being no pilot at that time: by all systems, and by those that pin the time.
  double log_likelihood(int error_ms) const { return all_.log_likelihood(error_ms); }
  double pinning_log_likelihood(int error_ms) const { return pinning_.log_likelihood(error_ms); }

 private:
  struct Sums {
    TimeScores sums;
    TimeScores variances;

    void add(const Sums& newer, float memory);
    double log_likelihood(int error_ms) const;
  };

  Sums all_;
  Sums pinning_;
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
    gnss::System system{};
    std::vector<hal::Replica> replicas;  // at the lowest error
    std::size_t done = 0;                // kept by the first channel of each system
    std::array<Prompts, 2> last;         // the newest first
    float last_fill = 0;                 // the power of the noise in the newest
    Eigen::ArrayXf sums;
    Eigen::ArrayXf variances;

    void add(const Eigen::Ref<const Prompts>& prompts, float fill);
  };

  int reach_ms_;
  std::vector<Channel> channels_;
};

}  // namespace canopy::device
