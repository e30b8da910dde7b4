// The noise-free part of a correlation: what each signal in the channel leaves in a replica's block.
#pragma once

#include "generator/channel.h"
#include "generator/code_tables.h"
#include "hal/correlator.h"

namespace canopy::generator {

// What the front end and the correlator's normalisation multiply amplitudes by.
struct Gains {
  float signal = 1;
  float noise = 1;
};

inline constexpr double kQuarterS = hal::kMsPerQuarter * 1e-3;

struct Quarter {
  const Slot* slot = nullptr;  // the one that holds its middle
  double start_s = 0;          // from the start of that slot
  double first_ms = 0;         // where in its first frame it starts, in [0, 1)
  std::uint32_t lost = 0;      // bit k: the kth frame that it touches is lost
  float fill = 1;
  Gains gains;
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
};

// Replaces `terms` with those that matter for this replica.
void find_terms(const hal::Replica& replica, const Block& block, std::vector<Term>& terms);

void add_to_grid(const Term& term, hal::BlockGrid& grid);

// Adds the whole block's correlation at every lag, in units of a full block's noise amplitude.
void add_to_lags(const Term& term, std::span<Complex, hal::kSamplesPerMs> lags);

// The lags at which add_to_lags changes anything: `count` from `first`, around the circle.
struct LagRange {
  int first = 0;
  int count = hal::kSamplesPerMs;
};
LagRange lags_reached(const Term& term);

}  // namespace canopy::generator
