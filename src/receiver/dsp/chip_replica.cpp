#include "dsp/chip_replica.h"

#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {

ChipCode::ChipCode(const gnss::Code& primary, gnss::Code secondary)
    : primary_chips_(primary.size()), secondary_(std::move(secondary)) {
  const auto value = [&](int chip, bool flipped) -> std::int8_t {
    return primary.bit((chip + 2 * primary_chips_) % primary_chips_) != flipped ? kNegativeChip : 0;
  };
  for (int chip = 0; chip < primary_chips_ + kFirLength; ++chip) chips_.push_back(value(chip, false));
  for (int chip = -kFirLength; chip < kFirLength; ++chip) flipped_.push_back(value(chip, chip >= 0));
}

TunedCarrier::TunedCarrier(double frequency_hz) {
  // It may pass the largest value by less than half a step.
  constexpr float kAmplitude = kCarrierMiddle + 0.25F;
  const double step_cycles = frequency_hz / gnss::kChipRateHz;
  FloatFrame exact;
  fill_phasors(-kMiddle * step_cycles, step_cycles, exact, 0, kFirLength);
  using Plane = Eigen::Array<float, kFirLength, 1>;
  using Bytes = Eigen::Array<std::int8_t, kFirLength, 1>;
  const auto round = [&](const Plane::ConstMapType& part, std::int8_t* out) -> Plane {
    const Eigen::Array<int, kFirLength, 1> levels = (kAmplitude * part + (kCarrierMiddle + 0.5F)).cast<int>();
    Bytes::Map(out) = levels.cast<std::int8_t>();
    return levels.cast<float>() - kCarrierMiddle;
  };
  const Plane::ConstMapType cos(exact.re.data());
  const Plane::ConstMapType sin(exact.im.data());
  const Plane re = round(cos, values.re.data());
  const Plane im = round(sin, values.im.data());
  const double turn = std::atan2((im * cos - re * sin).sum(), (re * cos + im * sin).sum());
  correction = std::polar(1 / std::sqrt(double{(re.square() + im.square()).mean()}), turn);
}

}  // namespace canopy::dsp
