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

  // It was summed at the frequency that the pilots show, which may not be the reference's.
  bool is_at_own_frequency = false;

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
    std::vector<hal::Replica> replicas;  // at the lowest error
    std::array<Prompts, 2> last;         // the newest first
    float last_fill = 0;                 // the power of the noise in the newest
  };

  // One system's pilots. At any frequency, a block's product is a weighted sum of the same few terms. So the
  // sums of those terms and of their products give the sum and the variance at every frequency.
  struct Pilots {
    static constexpr int kTerms = 5;
    gnss::System system{};
    std::vector<Channel> channels;
    std::size_t done = 0;  // blocks of each channel
    Eigen::Array<float, Eigen::Dynamic, kTerms> sums;
    Eigen::Array<float, Eigen::Dynamic, kTerms*(kTerms + 1) / 2> products;

    void add(Channel& channel, const Eigen::Ref<const Prompts>& prompts, float fill);
    // For each shift, at this offset from the carrier.
    std::pair<Eigen::ArrayXf, Eigen::ArrayXf> sums_and_variances(double offset_hz) const;
  };

  std::optional<double> shown_offset_hz() const;

  int reach_ms_;
  std::vector<Pilots> systems_;
};

}  // namespace canopy::device
