// What a search hands on: a cell that may hold the signal, with the power around it.
#pragma once

#include "acquisition/collective_detector.h"
#include "acquisition/peak_fit.h"
#include "acquisition/search_plan.h"

namespace canopy::device {

Reference corrected(const Reference& centre, const Guess& guess, const Detection& detection);

struct Hit {
  // The best of so many `cells`, at a guess of the frequency. The caller adds the patches.
  Hit(const Reference& centre, const Guess& guess, const CollectiveDetector& detector,
      const Detection& detection, double cells);

  // By how many deviations a detection beats the best that noise usually gives among so many cells.
  static double margin_of(const Detection& detection, double cells);
  // Noise gives about two hits a round above the first margin, and one in 100,000 rounds above the second.
  static constexpr double kLeastMargin = -0.2;
  static constexpr double kClearMargin = 2;

  // Whether it is worth a trial as it is, with no second look.
  bool is_clear() const { return margin > kClearMargin && has_witness; }
  // One second does not show the run.
  Reference reference() const;

  Reference base;
  LocalNs seen_at;  // the middle of its window
  Belief belief;    // of what is wrong with that
  std::vector<Patch> patches;
  double sigmas;
  double margin;
  double power;  // as CollectiveDetector::power
  int unknowns;
  bool has_witness;
  bool saw_sidelobes = false;  // its round tried the frequencies all around it
  bool is_refined = false;
  bool knows_edge = false;  // of the data bits
};

// Clear hits come first. A strong signal scores as well on its Doppler sidelobes, so those go by their power.
bool is_better(const Hit& a, const Hit& b);

// Fills a patch's column with the lags around `middle_lag`.
void copy_lags(const hal::LagProfile& profile, long middle_lag, int column, Patch& patch);

}  // namespace canopy::device
