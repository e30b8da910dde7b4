// Collective detection: sums every satellite's power over all code phases, for each candidate place and
// clock.
#pragma once

#include <memory>
#include <optional>

#include "acquisition/lattice.h"

namespace canopy::device {

inline constexpr double kLagM = hal::kLagChips * gnss::kChipM;

// A correction to the reference that was scanned.
struct Detection {
  Vec2 position_m = Vec2::Zero();
  double clock_m = 0;  // within a code period
  double time_s = 0;   // found from the satellites' motion, so good to a few tenths of a second
  double up_m = 0;
  double sigmas = 0;  // of a Gaussian with the same chance that noise does as well

  // A time that the assistance may well be off by leaves a fourth peak little freedom.
  int unknowns() const { return std::abs(time_s) > 0.4 || up_m != 0 ? 4 : 3; }
};

// One of the likeliest cells, however weak.
struct Candidate {
  int clock_cell = 0;
  int point = 0;
};

// How far from its centre a search looks for satellites that nearly stand out by themselves.
struct FarLimits {
  double position_m = 0;
  double time_s = 0;
  double height_m = 0;
};

// A satellite's score in standard deviations, which grows only slowly once it is clear, so that no one or two
// satellites can make a detection.
float compressed_score(float sigmas);
// The Gaussian deviations that noise passes as rarely as a sum of `looks` powers passes these.
double gaussian_sigmas(double sigmas, double looks);
// As many true peaks as a fit has unknowns line up at some false place. Whether the other satellites' scores
// show a signal too.
bool has_witness(std::vector<double> scores, int unknowns);

// One satellite's profile in deviations. The spread is measured, so whatever a jammer or a strong satellite
// adds to every lag counts as noise.
class ProfileScores {
 public:
  // The profile must outlive this. It will be summed with those of so many `satellites`.
  ProfileScores(const hal::LagProfile& profile, std::size_t satellites);

  const hal::LagProfile& profile() const { return *profile_; }
  const ByteScores& bytes() const { return *bytes_; }
  // Compressed, and not rounded.
  float at(int cell) const;

 private:
  const hal::LagProfile* profile_;
  std::shared_ptr<ByteScores> bytes_;
};

std::vector<ProfileScores> scores_of(std::span<const hal::LagProfile> profiles);

class CollectiveDetector {
 public:
  // `profiles` are in the order of the sky, each the sum of about `blocks` blocks.
  CollectiveDetector(const Sky& sky, std::span<const hal::LagProfile> profiles, double blocks);
  CollectiveDetector(const Sky& sky, std::vector<ProfileScores> scores, double blocks);

  // The best cell of a lattice. It needs no satellite to stand out by itself.
  Detection within(const Lattice& lattice) const;
  // Moved to the middle of the cells that score alike. `extra_step` frees the time or the height.
  Detection refined(Detection detection, const Detection& extra_step = {}) const;
  Detection nearby() const { return refined(within(Lattice(sky_))); }
  // That cell, if its sum reaches `least`. The units serve only to compare detectors of one sky.
  BestSum best_cell(const Lattice& lattice, int least) const;
  // The best cells of the numbered points.
  std::vector<Candidate> candidates(std::size_t count) const;
  // The best place with a free time or a free height, if it has at least these deviations.
  std::optional<Detection> faraway(const FarLimits& limits, double least_sigmas) const;

  // The satellites' total power at a detection, uncompressed: it tells a main lobe from a sidelobe.
  double power(const Detection& detection) const;
  bool has_witness(const Detection& detection) const;
  // A detection of strong satellites, moved to fit the centroids of their peaks. The lattice leaves an error
  // of up to 100 m, from which a pilot's slice shows only a side peak.
  enum class Time : std::uint8_t { kFixed, kFree };
  Detection centred(const Detection& detection, Time time) const;
  const hal::LagProfile& profile(std::size_t satellite) const { return scores_[satellite].profile(); }
  // Where a detection puts a satellite's peak in its profile, and the lags on each side of that.
  double advance_m(std::size_t satellite, const Detection& detection) const;
  std::pair<int, int> lags_of(std::size_t satellite, const Detection& detection) const;

 private:
  struct Peak {
    std::size_t satellite;
    double advance_m;
    float score;
  };

  int cell(std::size_t satellite, const Detection& detection) const;
  double sum_at(const Detection& detection) const;
  double sigmas_of(double sum) const;
  std::vector<std::uint8_t> highest_by_clock(const Lattice& lattice) const;
  int best_point(const Lattice& lattice, int clock) const;
  std::vector<Peak> likely_peaks(const FarLimits& limits) const;
  std::optional<Detection> fit_four(std::span<const Peak> peaks, double position_limit_m,
                                    const Detection& extra_limit, double least_sigmas) const;

  const Sky& sky_;
  std::vector<ProfileScores> scores_;
  double looks_;
};

}  // namespace canopy::device
