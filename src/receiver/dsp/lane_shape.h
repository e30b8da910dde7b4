// How the rows of one chip's filter lie in time, and how their correlations become a grid's taps.
#pragma once

#include <variant>

#include "dsp/kernels/lane_kernels.h"
#include "dsp/tap_interpolator.h"

namespace canopy::dsp {

class LaneShape {
 public:
  // Made when first asked for, and shared by all correlators and threads. GPS has only the wide band.
  static const LaneShape& of(gnss::Modulation modulation, hal::Band band);

  // The noise of one lane in a tap is `own`, and `shared` more for a code whose chips all equal their next.
  struct Noise {
    float own = 0;
    float shared = 0;
  };
  Noise noise_of(const LaneRows& rows) const;

  // The prompt lies `offset` rows past the lattice's middle, `noise` is that of `lanes` lanes, and the
  // carrier that was taken off at the lattice's middle has this frequency. A strong signal shows more in the
  // noise if its code's chips are alike.
  void fill_quarter(hal::BlockGrid& grid, int quarter, LatticeTaps taps, double offset, double carrier_hz,
                    int lanes, float noise, float likeness) const;

  const Lattice lattice;
  const double row_chips;    // from one row to the next
  const double first_chips;  // from a frame's start to the middle of row 0

 private:
  using PilotInterpolator = TapInterpolator<kPilotLattice.taps, hal::kPilotTaps>;
  using GpsInterpolator = TapInterpolator<kGpsLattice.taps, hal::kTaps>;

  LaneShape(Lattice of, const TapGeometry& geometry, double first, double peak_share);

  std::variant<PilotInterpolator, GpsInterpolator> interpolator_;
  float peak_share_;
  float lane_noise_;
  // The weight of each of the rows' lags in the two parts of the noise.
  std::array<Noise, LaneRows::kLags> lag_weights_{};
};

}  // namespace canopy::dsp
