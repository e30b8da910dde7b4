// Fits every peer's oscillator, relative to this device's, to the clock offsets in the survey.
#pragma once

#include "relative_nav/clocks/clock_filter.h"
#include "relative_nav/measurements/survey.h"

namespace canopy::relative_nav {

// The noise of one exchange, on its range and on its clock offset alike.
struct RangingNoise {
  static constexpr double kPerMetre = 0.01;
  double floor_m = 1.5;
  double sigma_m(double range_m) const { return floor_m + kPerMetre * range_m; }
};

// In metres of light travel, at the solved instant.
struct Clock {
  bool known = false;
  double phase_m = 0;  // beyond the node's base
  double rate_m_s = 0;
  double ramp_m_s2 = 0;
  double phase_m2 = 0;
  double rate_m2_s2 = 0;

  // The offsets that it reports miss the prediction, and those that others measure to it do not.
  bool misreports = false;
  // Its last jump came before this, and older measurements are of no use.
  LocalNs steady_since = kLongAgo;
  LocalNs measured_at = kLongAgo;

  double phase_after_m(double dt_s) const { return phase_m + dt_s * (rate_m_s + dt_s * ramp_m_s2 / 2); }
};

class Clocks {
 public:
  // Also moves the survey's bases along with the oscillators.
  void solve(Survey& survey, const SlotSet& renewed, LocalNs instant);

  const Clock& of(int slot) const { return clocks_[slot]; }
  // By how much an exchange with timestamps may have come out too short. The peer times its turnaround on its
  // own oscillator, and the asker corrects that only once it has measured the rate.
  double turnaround_error_m(const Edge& edge) const;
  // Clock offsets show the noise without the excess of blocked paths.
  const RangingNoise& noise() const { return noise_; }

 private:
  // The standard deviation of a TCXO's thermal ramp, 1.2 ppb/s. A worse one is measured.
  static constexpr double kLeastRampMS2 = 1.2e-9 * kLightSpeed;

  struct Row {
    const Edge* edge;
    double dt_s;
    double offset_m;  // beyond the bases
    double variance_m2;
  };

  void predict(double dt_s);
  std::vector<Row> make_rows(const Survey& survey) const;
  double residual_m(const Row& row) const;
  bool misses_prediction(const Row& row) const;
  void drop_misreports(std::vector<Row>& rows);
  bool cut_jumps(std::vector<Row>& rows, bool before_fit);
  void fit(std::span<const Row> rows);
  void review(std::span<const Row> rows);
  void run_filters(std::span<const Row> rows);
  void measure_ramps();
  void adopt_filter(int slot, const Vec3& own_variances);

  BySlot<Clock> clocks_;
  BySlot<std::optional<ClockFilter>> filters_;
  RangingNoise noise_;
  double ramp_sigma_m_s2_ = kLeastRampMS2;
  LocalNs instant_ = kLongAgo;
};

}  // namespace canopy::relative_nav
