#include "dsp/lane_shape.h"

#include "dsp/chip_filter.h"
#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {
namespace {

using gnss::Modulation;

constexpr double kSampleChips = static_cast<double>(gnss::kChipsPerMs) / kWideFrame;
// The noise of the averages' rounding, against that of the rest.
constexpr double kRounding = 3e-3;
// The mean square of the rounding in half of a total, of I and Q together.
constexpr float kTotalRounding = 0.7F;

// The noise in a lane's sum, for values of unit power. The carrier's rounding adds a little.
float lane_noise() {
  double power = 0;
  for (int phase = 0; phase < kFramePhases; ++phase)
    power +=
        2 * square(std::round(kLaneCarrierScale * std::cos(2 * kPi * phase / kFramePhases))) / kFramePhases;
  return static_cast<float>(power * kLaneChips / 4);
}

// The mean response over the lanes of filter_lanes().
double wide_response(Modulation modulation, double cycles_per_chip) {
  const double rad = kPi * cycles_per_chip * kSampleChips;  // in half a sample
  constexpr double kSlides = kSlideWeights.size();
  double slides = 0;
  for (const auto& [before, own, after] : kSlideWeights) {
    const double moved = (after - before) / 16.0;
    slides += (before * std::cos(2 * rad * (1 + moved)) + own * std::cos(2 * rad * moved) +
               after * std::cos(2 * rad * (1 - moved))) /
              (16 * kSlides);
  }
  // The chips drift by an eighth of a sample in the two lanes that share a slide.
  const double drift = std::sin(rad / kSlides) / (rad / kSlides);
  const double chip = modulation == Modulation::kBoc11
                          ? std::sin(2 * rad)
                          : std::cos(2 * rad) * (14 + 18 * std::cos(2 * rad)) / 32;
  return slides * drift * chip;
}

TapGeometry wide_geometry(Modulation modulation) {
  const bool is_gps = modulation == Modulation::kBpsk;
  const double edge = band_edge(is_gps ? hal::Band::kNarrow : hal::Band::kWide);
  return {.spectrum = [=](double cycles) { return cycles < edge ? chip_spectrum(modulation, cycles) : 0; },
          .band_edge = band_edge(hal::Band::kWide),
          .lattice_chips = is_gps ? 2 * kSampleChips : kSampleChips,
          .tap_chips = is_gps ? hal::kTapChips : hal::kPilotTapChips,
          .rounding = kRounding,
          .lattice_spectrum = std::bind_front(wide_response, modulation)};
}

}  // namespace

const LaneShape& LaneShape::of(Modulation modulation, hal::Band band) {
  if (modulation == Modulation::kBpsk) {
    static const LaneShape gps(kGpsLattice, wide_geometry(modulation), kGpsRowSamples * kSampleChips,
                               peak_share(modulation, hal::Band::kNarrow));
    return gps;
  }
  if (band == hal::Band::kWide) {
    static const LaneShape wide(kPilotLattice, wide_geometry(modulation), kPilotRowSamples * kSampleChips,
                                peak_share(modulation, band));
    return wide;
  }
  static const LaneShape narrow(kPilotLattice, quarter_chip_geometry(modulation, band, hal::kPilotTapChips),
                                0.5 / kChipPhases - 1, peak_share(modulation, band));
  return narrow;
}

template <int Rows, int Taps>
void LaneShape::take_weights(const TapInterpolator<Rows, Taps>& interpolate) {
  for (int step = 0; step <= kSteps; ++step) {
    for (int row = 0; row < Rows; ++row) {
      std::array<std::complex<float>, Rows> alone{};
      alone[row] = 1;
      const auto taps = interpolate(alone, (2.0 * step / kSteps - 1) * kReach);
      // Rows run with time, which is against the code's advance.
      for (int tap = 0; tap < Taps; ++tap)
        weights_[step].of[row][hal::kPromptTap + Taps / 2 - tap] = taps[tap].real();
    }
  }
  for (int lag = 1 - Rows; lag < Rows; ++lag) {
    const float weight = lane_noise_ * interpolate.lag_weight(std::abs(lag));
    if (std::abs(lag) < LaneRows::kLags) lag_weights_[std::abs(lag)].own += weight;
    const int chip_on = std::abs(lag + lattice.phases);
    if (chip_on < LaneRows::kLags) lag_weights_[chip_on].shared += 2 * weight;
  }
}

LaneShape::LaneShape(Lattice of, const TapGeometry& geometry, double first, double peak_share)
    : lattice(of),
      row_chips(geometry.lattice_chips),
      chip_rows(1 / row_chips),
      first_chips(first),
      peak_share_(static_cast<float>(peak_share)),
      lane_noise_(lane_noise()) {
  if (of.taps == kGpsLattice.taps) {
    take_weights(TapInterpolator<kGpsLattice.taps, hal::kTaps>(geometry));
  } else {
    take_weights(TapInterpolator<kPilotLattice.taps, hal::kPilotTaps>(geometry));
  }
}

// The taps undo some of the filter's droop, so their noise depends on its colour. The lags come from a part
// of the rows, and a pulse can put them far off, so they may change the noise only so much.
LaneShape::Noise LaneShape::noise_of(const LaneRows& rows) const {
  Noise noise;
  if (rows.lags[0] <= 0) return noise;
  for (int lag = 0; lag < LaneRows::kLags; ++lag) {
    noise.own += lag_weights_[lag].own * rows.lags[lag];
    noise.shared += lag_weights_[lag].shared * rows.lags[lag];
  }
  noise.own = std::clamp(noise.own, lane_noise_ * rows.lags[0] / 2, 2 * lane_noise_ * rows.lags[0]);
  noise.shared = std::clamp(noise.shared, -2 * noise.own, 2 * noise.own);
  noise.own += lag_weights_[0].own / (kLaneChips / 4.0F) * kTotalRounding;
  return noise;
}

}  // namespace canopy::dsp
