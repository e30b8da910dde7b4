// How the rows of one chip's filter lie in time, and how their correlations become a grid's taps.
#pragma once

#include <algorithm>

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
  LaneQuarter quarter(double offset, double carrier_hz, int lanes, float noise, float likeness) const {
    const auto place = static_cast<float>(offset * (kSteps / 2.0 / kReach) + kSteps / 2.0);
    const int step = std::clamp(static_cast<int>(place), 0, kSteps - 1);
    return {.weights = &weights_[step],
            .towards_next = place - static_cast<float>(step),
            .row_rad = static_cast<float>(2 * kPi / gnss::kChipRateHz * row_chips * carrier_hz),
            .fill = static_cast<float>(lanes) / (kLanes * hal::kMsPerQuarter),
            .noise = noise,
            .peak_share = peak_share_ * (1 + likeness) / static_cast<float>(lanes * kLaneChips)};
  }

  const Lattice lattice;
  const double row_chips;    // from one row to the next
  const double chip_rows;    // its inverse
  const double first_chips;  // from a frame's start to the middle of row 0

 private:
  // Weights are held at so many steps of the prompt's offset, up to this many rows either way.
  static constexpr int kSteps = 32;
  static constexpr double kReach = 0.6;

  LaneShape(Lattice of, const TapGeometry& geometry, double first, double peak_share);
  template <int Rows, int Taps>
  void take_weights(const TapInterpolator<Rows, Taps>& interpolate);

  std::array<CellWeights, kSteps + 1> weights_;
  float peak_share_;
  float lane_noise_;
  // The weight of each of the rows' lags in the two parts of the noise.
  std::array<Noise, LaneRows::kLags> lag_weights_{};
};

}  // namespace canopy::dsp
