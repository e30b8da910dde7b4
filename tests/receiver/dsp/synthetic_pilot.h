// Plain double-precision pilots, which share no code with src/receiver/dsp.
#pragma once

#include "synthetic.h"

namespace canopy::synthetic {

// With random codes for Galileo.
inline const gnss::CodeBook& random_book() {
  static const gnss::CodeBook book = [] {
    const gnss::Signal& signal = gnss::signal_of(gnss::System::kGalileo);
    std::mt19937 random(1);
    gnss::GalileoTable table;
    for (auto* codes : {&table.data, &table.pilot}) {
      for (int prn = 1; prn <= signal.max_prn; ++prn) {
        codes->emplace_back(signal.code_chips, [&](int /*chip*/) { return random() % 2 == 0; });
      }
    }
    return gnss::CodeBook(std::move(table));
  }();
  return book;
}

// A pilot's square half chips with everything outside a band removed, at unit power, for a few milliseconds.
class SmoothPilot {
 public:
  SmoothPilot(gnss::SatelliteId satellite, double from_chips, int ms, double width_hz)
      : first_chip_(static_cast<int>(from_chips) - kMarginChips) {
    const gnss::Code primary = random_book().primary(satellite, gnss::Component::kPilot);
    const gnss::Code secondary = random_book().secondary(satellite);
    const int period = primary.size() * secondary.size();
    Wave wave(std::bit_ceil(static_cast<unsigned>(ms * gnss::kChipsPerMs + 2 * kMarginChips)) * kPerChip);
    for (int n = 0; n < std::ssize(wave); ++n) {
      const int chip = (first_chip_ + n / kPerChip + period) % period;
      wave[n] = primary[chip % primary.size()] * secondary[chip / primary.size()] *
                (n % kPerChip < kPerChip / 2 ? 1 : -1);
    }
    Wave spectrum;
    Eigen::FFT<double> fft;
    fft.fwd(spectrum, wave);
    const auto kept = static_cast<int>(width_hz / 2 / (gnss::kChipRateHz * kPerChip) * wave.size());
    std::fill(spectrum.begin() + kept + 1, spectrum.end() - kept, 0);
    fft.inv(wave, spectrum);
    double power = 0;
    for (const auto& value : wave) power += std::norm(value) / wave.size();
    for (const auto& value : wave) points_.push_back(value.real() / std::sqrt(power));
  }

  // What the replica says that the signal is, this long after its first sample.
  std::complex<double> operator()(const hal::Replica& replica, double time_s) const {
    const double chips = time_s * gnss::kChipRateHz * (1 + replica.doppler_hz / gnss::kCarrierHz);
    const double position = (replica.code_phase_chips + chips - first_chip_) * kPerChip - 0.5;
    const auto point = static_cast<std::size_t>(position);
    return std::lerp(points_.at(point), points_.at(point + 1), position - point) *
           turn(replica.carrier_cycles + time_s * replica.doppler_hz);
  }

 private:
  static constexpr int kPerChip = 16;
  static constexpr int kMarginChips = 200;
  int first_chip_;
  std::vector<double> points_;
};

// Against noise of unit power, with all of this power inside the band. The replica is for sample zero.
inline SmoothPilot add_pilot(Wave& wave, const hal::Replica& replica, double cn0_dbhz, int frame_size) {
  const double rate_hz = frame_size * 1000.0;
  SmoothPilot pilot(replica.id(), replica.code_phase_chips, static_cast<int>(wave.size()) / frame_size,
                    std::min(rate_hz, hal::width_hz(hal::Band::kWide)));
  const double amplitude = std::sqrt(std::pow(10, cn0_dbhz / 10) / rate_hz);
  for (std::size_t n = 0; n < wave.size(); ++n) wave[n] += amplitude * pilot(replica, n / rate_hz);
  return pilot;
}

}  // namespace canopy::synthetic
