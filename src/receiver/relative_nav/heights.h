// Heights from barometers, less the biases that ranges, satellites and a venue's reference show.
#pragma once

#include <deque>

#include "relative_nav/measurements/survey.h"

namespace canopy::relative_nav {

// Each barometer's own bias, 1 m, and the noise of a reading.
inline constexpr double kBarometerSigmaM = 1.05;
// The bias that the weather gives all barometers of one venue, before anything is measured.
inline constexpr double kVenueSigmaM = 8;
// In an epoch. A larger step is the barometer's own, or a lift's.
inline constexpr double kMostClimbM = 4;

// Numbers the groups of devices that gaps of over two floors divide. Each may be a venue of its own.
BySlot<int> height_groups(const BySlot<std::optional<double>>& heights_m);

// Brings the barometers of a neighbourhood to one level, as far as ranges and steps show that they are not.
// A correction is a guess, so each epoch checks that its reason still stands.
class RelativeHeights {
 public:
  // `misplaced` are the devices whose ranges did not fit the last heights.
  void solve(const Survey& survey, const SlotSet& renewed, const SlotSet& misplaced);
  // The satellites show that this device's corrected height is too high by about this much.
  void observe_own_error(double error_m, double sigma_m);
  const BySlot<std::optional<double>>& heights_m() const { return heights_m_; }
  bool is_corrected(int slot) const { return corrections_[slot].by_m != 0; }
  // How far this device's height is off if a levelling has moved the wrong side of a gap at which it stands.
  // Zero unless that is likely.
  double own_doubt_m() const { return own_doubt_m_; }

 private:
  struct Reading {
    double height_m = 0;
    double raw_m = 0;  // on the barometer's own datum
    LocalNs at = 0;
  };
  // It has one of two reasons.
  struct Correction {
    double by_m = 0;
    std::optional<double> stepped_from_m{};  // the reading before a step that no lift makes
    std::uint64_t levelling = 0;             // the number of the one that moved it, with its whole side
    bool is_stray = false;                   // that one moved it alone, from the larger side to the smaller
  };

  void follow_reading(int slot, const Reading& reading, bool is_misplaced);
  double stepped_rise_m(const Survey& survey, const Edge& edge) const;
  void end_refuted_steps(const Survey& survey);
  void end_unfounded_levellings(const Survey& survey);
  void apply_corrections(const Survey& survey);
  void level_one_gap(const Survey& survey);
  double doubt_by_levelling_m(const Survey& survey, std::uint64_t levelling) const;
  void find_own_doubt(const Survey& survey);

  BySlot<std::optional<Reading>> readings_;  // the last that each barometer gave
  BySlot<Correction> corrections_;
  std::uint64_t levellings_ = 0;
  BySlot<std::optional<double>> heights_m_;
  double own_doubt_m_ = 0;
};

// How fast this device climbs, by its barometer.
class BarometerClimb {
 public:
  // Once an epoch, with the latest reading.
  void add(const hal::BarometerSample& sample);
  // Zero unless the last three readings rise or fall steadily, which a barometer that steps does not.
  double rate_m_s() const;
  // The last reading's change, if it is too large for stairs and is no steady climb. Otherwise zero.
  double leap_m() const;

 private:
  std::deque<hal::BarometerSample> samples_;
};

// The bias that this device's barometer shares with its venue. It carries over between epochs; no height
// does.
class BarometerBias {
 public:
  // Once an epoch. `reference_error_m` is the venue's own measure of the bias.
  void advance(std::optional<double> barometer_m, std::optional<double> reference_error_m,
               bool is_pressure_height = false);
  // This epoch's height by the satellites alone.
  void observe(double height_m, double sigma_m, double lasting_sigma_m = 0);

  struct Estimate {
    double bias_m;
    double variance_m2;
    // Added to that variance, it gives the 95% radius where the barometer may be either sound or wrong.
    double doubt_m2 = 0;
  };
  Estimate estimate() const;

 private:
  std::optional<double> barometer_m_;
  std::optional<double> reference_error_m_;
  bool is_pressure_height_ = false;
  // Of the barometer less the satellites' heights.
  double mean_m_ = 0;
  double weight_ = 0;
  double lasting_m2_ = 0;  // the variance that this mean keeps
};

}  // namespace canopy::relative_nav
