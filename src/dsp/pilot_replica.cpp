#include "dsp/pilot_replica.h"

#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {

PilotCode::PilotCode(const gnss::CodeBook& book, gnss::SatelliteId satellite)
    : primary_chips_(gnss::signal_of(satellite).code_chips), secondary_(book.secondary(satellite)) {
  const gnss::Code primary = book.primary(satellite, gnss::Component::kPilot);
  chips_.resize(primary_chips_ + kFirLength);
  for (int n = 0; n < std::ssize(chips_); ++n)
    chips_[n] = primary.bit(n % primary_chips_) ? kNegativeChip : 0;
  flipped_.assign(chips_.end() - 2 * kFirLength, chips_.end());
  for (std::int8_t& chip : std::span(flipped_).last(kFirLength)) chip ^= kNegativeChip;
}

PilotCarrier::PilotCarrier(double frequency_hz) {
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
