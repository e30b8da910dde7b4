// Position, clock and motion from all satellites' peaks at once, without those that contradict the rest.
#pragma once

#include "fusion/joint.h"

namespace canopy::device {

// A fix needs this many.
inline constexpr std::size_t kLeastSatellites = 5;

// The deviation of a barometer's height before its bias has been learnt.
inline constexpr double kUnlearntBarometerM = 8.2;

// What is known besides the peaks, relative to the reference.
struct Priors {
  std::optional<double> up_m;  // from the barometer
  double time_limit_s = 0;     // on the whole milliseconds of the reference's time
  double up_sigma_m = kUnlearntBarometerM;
  std::size_t least_satellites = kLeastSatellites;
  bool up_is_learnt = false;  // its bias, from the signal's earlier heights
  double up_doubt_m2 = 0;     // widens its expected error, and leaves its weight
};

// That one of a solution's ranges is a reflection which its residual hides, and the error that it then adds.
struct HiddenReflection {
  double chance = 0;
  Mat2 error_m2 = Mat2::Zero();
  double beyond = 0;  // the chance that it then takes the position beyond the radius of `confidence`
};

// Corrections to the reference.
struct Solution {
  Vec3 position_m = Vec3::Zero();      // east, north, up
  double clock_m = 0;                  // GPS time past the reference's, within a code period
  double time_s = 0;                   // the same in whole periods, as far as the satellites' motion shows it
  Mat3 expected_m2 = Mat3::Zero();     // in a venue that is no milder than a typical one
  Mat3 unseen_m2 = Mat3::Zero();       // the part that no residual shows: ionosphere, barometer
  integrity::VarianceFactors factors;  // under which the ranges were weighed
  integrity::Scatter scatter;          // of the residuals
  HiddenReflection reflection;

  // The time if nothing were known of it, and the height without the barometer.
  double free_time_s = 0;
  double free_time_sigma_s = 1;
  // Set if the clock and the time are read from this device's own signal alone: how far that stands out.
  std::optional<double> own_signal_sigmas;
  double signal_up_m = 0;
  double signal_up_sigma_m = 0;
  double lasting_up_sigma_m = 0;  // the part of that which a mean over epochs keeps

  std::vector<std::size_t> used;               // indices into the sky
  std::vector<integrity::Pseudorange> ranges;  // for each used satellite
  std::vector<double> residuals_m;             // likewise
  std::vector<double> clocks_m;                // likewise, how far its devices' clocks are from `clock_m`
  std::vector<gnss::SatelliteId> excluded;
  // What the ranges are to be bounded under.
  double time_limit_s = 0;
  int wrong_satellites = 1;
  double storm = -std::numeric_limits<double>::infinity();  // as storm_by_misfit() gives it

  Vec2 velocity_m_s = Vec2::Zero();  // of all devices alike, if it stands out from the noise
  double ignored_m_s = 0;            // its size if it does not
  Mat2 velocity_m2_s2 = Mat2::Zero();
  double main_lobes_m2_s2 = 0;  // its largest variance by the carriers that are too strong for sidelobes
  double climb_m_s = 0;         // as fitted, however small
  double climb_sigma_m_s = integrity::kEnvelope.ride_m_s;
  double clock_rate = 0;  // no reference climbs, so this holds the mean shift of a climb too
  double climb_rate = 0;  // that part of it
  std::vector<double> residuals_hz;
  double doppler_misfit = 0;       // the mean square of those residuals, each in its deviations
  std::size_t stray_carriers = 0;  // how many are too large for any noise or echo

  // A Doppler shift is read modulo 100 Hz, and a pilot's modulo 50. At a wrong velocity or frequency many
  // have therefore wrapped, and fit no motion.
  bool is_off_carriers() const { return 5 * stray_carriers > used.size(); }
  // Whether the Doppler shifts give the horizontal velocity, or the climb, within this deviation.
  bool measures_velocity(double sigma_m_s) const;
  bool measures_climb(double sigma_m_s) const;
  // Whether the Doppler shifts rule out this climb.
  bool contradicts_climb(double up_m_s) const;
};

// The range that a readable image gives.
integrity::Pseudorange range_of(const Satellite& satellite, const JointImage& image,
                                const integrity::VenueLimits& limits);

// Nothing if too few peaks are readable, or if they contradict each other.
std::optional<Solution> solve_position(const Sky& sky, std::span<const JointImage> images,
                                       const Priors& priors);

}  // namespace canopy::device
