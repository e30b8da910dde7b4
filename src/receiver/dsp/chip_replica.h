// A code and a carrier, one value a chip, as the kernel reads them.
#pragma once

#include "dsp/kernels/chip_kernels.h"
#include "gnss/codes.h"

namespace canopy::dsp {

// Chips count from the start of the secondary code, and may run past its end.
class ChipCode {
 public:
  explicit ChipCode(const gnss::Code& primary, gnss::Code secondary = {});

  int primary_chips() const { return primary_chips_; }
  // The secondary code's chip in this period of the primary one, if there is one.
  float sign(int period) const { return secondary_[period % secondary_.size()]; }

  // Whether the next period starts within kFirLength chips from this chip of the primary code.
  bool wraps(int chip) const { return chip + kFirLength > primary_chips_; }
  // kFirLength chips from this one. `flipped` negates those of the next period, and needs wraps().
  const std::int8_t* from(int chip, bool flipped) const {
    return flipped ? &flipped_[chip + kFirLength - primary_chips_] : &chips_[chip];
  }

 private:
  int primary_chips_;
  gnss::Code secondary_;
  std::vector<std::int8_t> chips_;    // a period, and the start of the next
  std::vector<std::int8_t> flipped_;  // a period's end, and the start of the next one negated
};

// One millisecond of a carrier, with phase zero at the middle of its values.
struct TunedCarrier {
  // Carriers are tuned in these steps, which lose at most 0.004 dB.
  static constexpr double kStepHz = 32;
  static constexpr double kMiddle = (kFirLength - 1) / 2.0;

  explicit TunedCarrier(double frequency_hz);

  ChipCarrier values;
  // A correlation times this has the phase and the noise of one with the exact carrier. Rounding errors do
  // not average out in a carrier that hardly turns.
  std::complex<double> correction;
};

// Undoes a carrier's turn from quarter chip 0 to one nearby, to first order.
inline std::complex<float> unturn_to(double quarter_chip, double carrier_hz) {
  return {1, static_cast<float>(-2 * kPi * carrier_hz * quarter_chip / (kChipPhases * gnss::kChipRateHz))};
}

// Where the chips of a code lie in a frame.
struct ChipPlace {
  // The code's phase as the frame starts is `chips`, which is not negative.
  static ChipPlace at(double chips, const ChipCode& code) {
    const auto whole = static_cast<int>(chips);
    return {whole / code.primary_chips(), whole % code.primary_chips(),
            kChipPhases * (whole + 0.5 - chips) - 0.5};
  }

  void add_frame(const ChipCode& code) {
    chip += gnss::kChipsPerMs;
    if (chip < code.primary_chips()) return;
    chip -= code.primary_chips();
    ++period;
  }

  // The first quarter chip of a lattice with this many taps, and the prompt's offset from its middle.
  std::pair<int, double> lattice(int taps) const {
    const double first = prompt - (taps - 1) / 2.0;
    const int nearest = std::min(static_cast<int>(std::floor(first + 0.5)), kChipPhases - taps);
    return {nearest, first - nearest};
  }

  // The frame's value 0 is for this chip of this period of the primary code.
  int period = 0;
  int chip = 0;
  double prompt = 0;  // where that chip's middle lies, in quarter chips: from -2.5 to 1.5
};

}  // namespace canopy::dsp
