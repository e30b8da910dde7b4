// The noise-free part of a correlation: what each signal in the channel leaves in a GPS replica's block.
#pragma once

#include "generator/block.h"
#include "generator/correlator/code_spectrum.h"

namespace canopy::generator {

// One signal's part: in quarter q, with the replica advanced by x chips, gain[q] * profile(lag_chips + x).
struct Term {
  enum class Kind {
    kPeak,  // a ray of the replica's own satellite: the profile is the correlation peak
    kLeak,  // a strong satellite away from its peak: the profile is `leak`, smoothed by the peak's shape
    kTone,  // a jammer on one line of the code's spectrum: the profile turns `line` times in a period
  };
  Kind kind = Kind::kPeak;
  std::array<Complex, hal::kQuarters> gain{};
  double lag_chips = 0;  // within half a code period of zero
  std::shared_ptr<const CodeCorrelation> leak;
  int line = 0;
  Complex line_value;
};

// Replaces `terms` with those that matter for this replica.
void find_terms(const hal::Replica& replica, const Block& block, std::vector<Term>& terms);

void add_to_grid(const Term& term, hal::BlockGrid& grid);

// The power that a term with a gain of 1 adds to the noise that the correlator measures and divides by.
float floor_share(const Term& term);

// The shortest way around the code's period.
double wrap_lag(double chips);

}  // namespace canopy::generator
