#include "snapshot/view.h"

namespace canopy::snapshot {

View::View(const gnss::NavigationData& navigation, gnss::GpsTime stamp, double middle_sample,
           const Guess& guess)
    : navigation_(&navigation), stamp_(stamp), middle_sample_(middle_sample), guess_(guess) {
  // A reference holds for one instant of each second. Over half a second a range is straight to 3 cm.
  const gnss::GpsTime time = stamp + guess.late_s;
  reference_.epoch = (time + (0.5 - device::kMiddleS)).seconds;
  reference_.ecef = guess.ecef;
  reference_.clock_rate = guess.clock_rate;
  sky_ = device::sky_at(navigation, reference_);
  for (device::Satellite& satellite : sky_) {
    satellite.pseudorange_m += satellite.rate_m_s * (time - reference_.middle_time());
  }
}

Signal View::expected(const device::Satellite& satellite) const {
  const double middle_chips = (guess_.clock_m - satellite.pseudorange_m) / gnss::kChipM;
  Signal signal{satellite.id.prn, middle_chips, device::expected_doppler_hz(satellite, reference_)};
  signal.code_phase_chips = signal.code_phase_at(-middle_sample_);
  return signal;
}

std::vector<device::JointImage> View::images(std::span<const Measurement> measurements) const {
  std::vector<device::JointImage> images(sky_.size());
  for (const Measurement& measurement : measurements) {
    const auto satellite = std::ranges::find(
        sky_, gnss::SatelliteId{gnss::System::kGps, measurement.signal.prn}, &device::Satellite::id);
    if (satellite == sky_.end()) continue;
    const Signal signal = expected(*satellite);
    const double chips =
        measurement.signal.code_phase_at(middle_sample_) - signal.code_phase_at(middle_sample_);
    device::JointImage& image = images[satellite - sky_.begin()] = measurement.image;
    image.advance_m = std::remainder(chips, gnss::kCodeChips) * gnss::kChipM;
    image.doppler_hz = measurement.signal.doppler_hz - signal.doppler_hz;
  }
  return images;
}

}  // namespace canopy::snapshot
