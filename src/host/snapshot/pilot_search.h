// Looks for a satellite with a pilot at every phase of its primary code, by circular correlation over each of
// its periods.
#pragma once

#include "dsp/kernels/scan_kernels.h"
#include "gnss/codes.h"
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
    std::vector<std::int16_t> re;
    std::vector<std::int16_t> im;
  };

  std::size_t points() const { return twiddles_.size() * dsp::kFrame; }
  std::vector<dsp::ShortFrame> conjugate_code(const gnss::Code& code, int half_steps) const;

  const Snapshot& snapshot_;
  const gnss::Signal& signal_;
  std::vector<dsp::ShortFrame> twiddles_;  // for each frame of the correlation
  int margin_;
  std::vector<std::array<Spectrum, 2>> periods_;  // the second is half a step higher
};

}  // namespace canopy::snapshot
