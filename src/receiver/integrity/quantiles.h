// How far an error reaches at a given risk, when the residuals are all that is known of its variance besides
// the envelope's limit. docs/derivations.md derives the formulas.
#pragma once

#include "integrity/range.h"

namespace canopy::integrity {

// How far ranges lie from their fit: the chi-square under Pseudorange::fit_m2(), and its degrees of
// freedom.
struct Misfit {
  double chi2 = 0;
  double freedom = 0;
};

// The mean residuals of earlier epochs in the same venue.
struct MisfitHistory {
  Misfit misfit{};         // with as many degrees of freedom as independent residuals would have
  double epochs = 0;       // that they are the mean of
  double noise_share = 0;  // of those variances, that noise had in them
};

// The squares of the deviations that an error passes with some risk: along a line, and in a plane where the
// error is round.
struct Quantiles {
  double line = 0;
  double plane = 0;

  static Quantiles of_gaussian(double risk);
  // In deviations that were estimated on so many degrees of freedom.
  static Quantiles of_student(double risk, double freedom);

  // Where between the line's and the plane's an ellipse's quantile lies, from 0 to 1, if its minor variance
  // is `roundness` times its major one.
  double towards_plane(double roundness) const;
  Quantiles times(double factor) const { return {factor * line, factor * plane}; }
  double between(double share) const { return line + share * (plane - line); }
};

// What a set of ranges says of the venue, whichever hypothesis is true. All are shares of
// Pseudorange::fit_m2().
struct Venue {
  double expected_share = 0;  // in a typical venue
  double least_share = 0;     // that a bound may rest on
  double noise_share = 0;
  double most_share = 1;  // that the envelope allows
};

// `best` is the misfit of the hypothesis that fits best.
Venue venue_of(std::span<const Pseudorange> ranges, const Misfit& best);
// The mean share of these ranges' variances that noise has.
double noise_share_of(std::span<const Pseudorange> ranges);

// A rule that turns measured residuals into quantiles. It keeps its risk for every true variance up to a
// limit.
class VarianceRule {
 public:
  enum class Kind : std::uint8_t {
    kLimit,           // ignores the residuals, and so pays nothing for their error
    kLikelihood,      // the likelihood-ratio region, which suits few residuals and harsh venues
    kStudentOrLimit,  // the smaller of Student's region and the limit's, which suits many small residuals
  };
  VarianceRule(Kind kind, double freedom, double risk);

  // `measured` is the chi-square for each degree of freedom.
  Quantiles operator()(double measured, double limit) const;

 private:
  Kind kind_;
  double freedom_;
  Quantiles at_limit_;
  Quantiles student_;
};

// The quantiles of the solutions that have the same degrees of freedom and the same risk.
class VenueQuantiles {
 public:
  VenueQuantiles(const Venue& venue, const MisfitHistory& history, int freedom, double risk);

  // For an error whose variance is known.
  const Quantiles& known() const { return known_; }
  // In the deviations of Pseudorange::fit_m2(), for a solution with this chi-square. They never fall as that
  // grows.
  Quantiles at(double chi2) const;
  // The share of those variances at which the known quantiles give a region that is no smaller.
  double share_at(double chi2) const;

 private:
  Venue venue_;
  MisfitHistory history_;
  double freedom_;
  Quantiles known_;
  VarianceRule rule_;
};

}  // namespace canopy::integrity
