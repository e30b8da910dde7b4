// The noise-free part of a correlation: what each signal in the channel leaves in a replica's block.
#pragma once

#include "generator/channel.h"
#include "generator/code_tables.h"
#include "hal/correlator.h"

namespace canopy::generator {

inline constexpr double kQuarterS = hal::kMsPerQuarter * 1e-3;

struct Quarter {
  const Slot* slot = nullptr;  // the one that holds its middle
  double start_s = 0;          // from the start of that slot
  double first_ms = 0;         // where in its first frame it starts, in [0, 1)
  std::uint32_t lost = 0;      // bit k: the kth frame that it touches is lost
  float fill = 1;
  float gain = 1;  // of amplitudes, for the noise that rounding adds
};
using Block = std::array<Quarter, hal::kQuarters>;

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
