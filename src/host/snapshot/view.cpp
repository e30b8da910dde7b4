#include "snapshot/view.h"

#include "integrity/peers.h"

namespace canopy::snapshot {

View::View(const gnss::NavigationData& navigation, gnss::GpsTime stamp, double middle_sample,
           const Guess& guess)
    : navigation_(&navigation), stamp_(stamp), middle_sample_(middle_sample), guess_(guess) {
  // A reference holds for one instant of each second. Over half a second a range is straight to 3 cm.
  const gnss::GpsTime time = stamp + guess.late_s;
  reference_.epoch = (time + (0.5 - device::kMiddleS)).seconds;
  reference_.ecef = guess.ecef;
  reference_.clock_rate = guess.clock_rate;
  reference_.velocity_m_s = guess.velocity_m_s;
  sky_ = device::sky_at(navigation, reference_, gnss::SystemSet::all());
  for (device::Satellite& satellite : sky_) {
    satellite.pseudorange_m += satellite.rate_m_s * (time - reference_.middle_time());
  }
}

View View::showing(std::span<const Measurement> found) const {
  View view = *this;
  std::erase_if(view.sky_, [&](const device::Satellite& satellite) {
    return std::ranges::none_of(found, [&](const Measurement& one) { return one.signal.id == satellite.id; });
  });
  return view;
}

Signal View::expected(const device::Satellite& satellite) const {
  const double middle_chips = (guess_.clock_m - satellite.pseudorange_m) / gnss::kChipM;
  Signal signal{satellite.id, middle_chips, device::expected_doppler_hz(satellite, reference_)};
  signal.code_phase_chips = signal.code_phase_at(-middle_sample_);
  return signal;
}

std::vector<device::JointImage> View::images(std::span<const Measurement> measurements) const {
  std::vector<device::JointImage> images(sky_.size());
  for (const Measurement& measurement : measurements) {
    const auto satellite = std::ranges::find(sky_, measurement.signal.id, &device::Satellite::id);
    if (satellite == sky_.end()) continue;
    const Signal signal = expected(*satellite);
    const double chips =
        measurement.signal.code_phase_at(middle_sample_) - signal.code_phase_at(middle_sample_);
    device::JointImage& image = images[satellite - sky_.begin()];
    image.readable = true;
    image.power = measurement.excess;
    image.advance_m = std::remainder(chips, gnss::kChipsPerMs) * gnss::kChipM;
    image.advance_m2 = {measurement.code_m2 + measurement.grid_m2 + device::kTypicalScatterM2,
                        measurement.code_m2 * square(integrity::weak_peak_factor(measurement.deflection)) +
                            measurement.grid_m2 + square(device::venue_limits(sky_).echo_scatter_m)};
    image.doppler_hz = measurement.signal.doppler_hz - signal.doppler_hz;
    image.is_sure = measurement.deflection >= device::kSureDeflection;
    image.doppler_hz2 = measurement.doppler_hz2;
  }
  return images;
}

}  // namespace canopy::snapshot
