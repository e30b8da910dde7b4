// Looks for a satellite with a pilot at every phase of its primary code, by circular correlation over each of
// its periods.
#pragma once

#include "gnss/codes.h"
#include "snapshot/long_fft.h"
#include "snapshot/snapshot.h"

namespace canopy::snapshot {

// The snapshot must outlive the search. Its spectra are made once, for all of a system's satellites. Any
// thread may search.
class PilotSearch {
 public:
  PilotSearch(const Snapshot& snapshot, gnss::System system);

  // The highest peak, to a third of a chip or so. It looks at the start of a long snapshot only, and leaves
  // it to a measurement of the whole to tell a satellite from noise.
  Signal highest_peak(const gnss::CodeBook& book, gnss::SatelliteId satellite, double centre_hz,
                      double reach_hz) const;

 private:
  // From the lowest frequency that is kept, less a margin for Doppler, in steps of the inverse of a period.
  struct Spectrum {
    std::vector<float> re;
    std::vector<float> im;
  };

  std::vector<dsp::FloatFrame> conjugate_code(const gnss::Code& code, int half_steps) const;

  const Snapshot& snapshot_;
  const gnss::Signal& signal_;
  LongFft fft_;
  int margin_;
  std::vector<std::array<Spectrum, 2>> periods_;  // the second is half a step higher
};

}  // namespace canopy::snapshot
