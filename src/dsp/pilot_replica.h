// A pilot's code and carrier, one value a chip, as the kernel reads them.
#pragma once

#include "dsp/kernels/chip_kernels.h"
#include "gnss/codes.h"

namespace canopy::dsp {

// Chips count from the start of the secondary code, and may run past its end.
class PilotCode {
 public:
  PilotCode(const gnss::CodeBook& book, gnss::SatelliteId satellite);

  int primary_chips() const { return primary_chips_; }
  int secondary_chips() const { return secondary_.size(); }
  // The secondary code's chip in this period of the primary one.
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
struct PilotCarrier {
  // Carriers are tuned in these steps, which lose at most 0.004 dB.
  static constexpr double kStepHz = 32;
  static constexpr double kMiddle = (kFirLength - 1) / 2.0;

  explicit PilotCarrier(double frequency_hz);

  ChipCarrier values;
  // A correlation times this has the phase and the noise of one with the exact carrier. Rounding errors do
  // not average out in a carrier that hardly turns.
  std::complex<double> correction;
};

}  // namespace canopy::dsp
