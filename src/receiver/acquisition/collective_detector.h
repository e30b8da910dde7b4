// Collective detection: sums every satellite's power over all code phases, for each candidate place and
// clock.
#pragma once

#include <optional>

#include "correlation/sky.h"

namespace canopy::device {

// Profiles are read at every half lag, which is one tap.
inline constexpr int kClockCells = 2 * hal::kSamplesPerMs;
inline constexpr int kLatticePoints = 13;

// East and north of the centre: a square lattice that covers 300 m.
Vec2 lattice_point(int index);

// A correction to the reference that was scanned.
struct Detection {
  Vec2 position_m = Vec2::Zero();
  double clock_m = 0;  // within a code period
  double time_s = 0;   // found from the satellites' motion, so good to a few tenths of a second
  double sigmas = 0;   // of a Gaussian with the same chance that noise does as well
};

// One of the likeliest cells, however weak.
struct Candidate {
  int clock_cell = 0;
  int point = 0;
};

// Cells in the upper half are late signals.
double clock_of_cell_m(int cell);

// A satellite's score in standard deviations, which grows only slowly once it is clear, so that no one or two
// satellites can make a detection.
float compressed_score(float sigmas);
// The Gaussian deviations that noise passes as rarely as a sum of `looks` powers passes these.
double gaussian_sigmas(double sigmas, double looks);

class CollectiveDetector {
 public:
  // `profiles` are in the order of the sky, each the sum of about `blocks` blocks.
  CollectiveDetector(const Sky& sky, std::span<const hal::LagProfile> profiles, double blocks);

  // The best cell within the lattice, refined.
  Detection nearby() const;
  std::vector<Candidate> candidates(std::size_t count) const;
  // The best place and time within these limits. It needs satellites that nearly stand out by themselves.
  std::optional<Detection> faraway(double position_limit_m, double time_limit_s) const;
  // The satellites' total power at a detection, uncompressed: it tells a main lobe from a sidelobe.
  double power(const Detection& detection) const;
  // A detection of strong satellites, moved to fit the centroids of their peaks. The lattice leaves an error
  // of up to 100 m, from which a pilot's slice shows only a side peak.
  enum class Time : std::uint8_t { kFixed, kFree };
  Detection centred(const Detection& detection, Time time) const;
  // The lags on each side of a satellite's peak at a detection.
  std::pair<int, int> lags_of(std::size_t satellite, const Detection& detection) const;

 private:
  struct Peak {
    std::size_t satellite;
    double advance_m;
  };

  double advance_m(std::size_t satellite, const Detection& detection) const;
  int cell(std::size_t satellite, const Detection& detection) const;
  double sum_at(const Detection& detection) const;
  double sigmas_of(double sum) const;
  Detection refined(Detection detection, double time_step_s) const;
  Detection at_lattice(const Candidate& candidate) const;
  int best_point(int clock_cell) const;
  std::vector<Peak> likely_peaks(double position_limit_m, double time_limit_s) const;

  const Sky& sky_;
  std::span<const hal::LagProfile> profiles_;
  double looks_;
  std::vector<Eigen::ArrayXf>
      scores_;           // of unit variance, and twice round the code so that shifts need no wrap
  Eigen::ArrayXf best_;  // for each clock cell, the highest sum over the lattice
};

}  // namespace canopy::device
