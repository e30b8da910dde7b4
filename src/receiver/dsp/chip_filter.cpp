#include "dsp/chip_filter.h"

#include <algorithm>
#include <mutex>

namespace canopy::dsp {
namespace {

// Of the filtered noise. Rounding then loses 0.006 dB, and clipping starts at four times this.
constexpr double kFilteredRms = ChipFrame::kMostValue / 4.0;

// The chip as it looks through an ideal filter of the band, as a function of the distance from its middle.
auto chip_wave(gnss::Modulation modulation, hal::Band band) {
  constexpr int kLines = 48;
  std::array<std::pair<double, double>, kLines> lines;
  for (int line = 0; line < kLines; ++line) {
    const double frequency = (line + 0.5) / kLines * band_edge(band);
    lines[line] = {2 * kPi * frequency, chip_spectrum(modulation, frequency)};
  }
  return [lines, modulation](double chips) {
    double sum = 0;
    for (const auto& [rad_per_chip, amplitude] : lines) {
      const double angle = rad_per_chip * chips;
      sum += amplitude * (modulation == gnss::Modulation::kBpsk ? std::cos(angle) : -std::sin(angle));
    }
    return sum;
  };
}

// The largest scale at which these taps, once rounded, are within the kernel's limits.
double largest_scale(std::span<const double> taps) {
  double weight = 0;
  double pair_weight = 0;
  for (std::size_t k = 0; k < taps.size(); k += 2) {
    weight += std::abs(taps[k]) + std::abs(taps[k + 1]);
    pair_weight = std::max(pair_weight, std::abs(taps[k]) + std::abs(taps[k + 1]));
  }
  return std::min((FirTaps::kMostWeight - FirTaps::kMostPairs) / weight,
                  (FirTaps::kMostPairWeight - 1) / pair_weight);
}

// A millisecond has 1023 chips and 1024 strides of samples, so the chips slide against the samples. Each
// chunk has the taps of its middle chip, which smears the peak evenly by 1/64 of a chip each way.
ChipTaps make_taps(gnss::Modulation modulation, hal::Band band) {
  const int stride = hal::samples_per_ms(band) / kFirLength;
  const int pairs = tap_pairs(band);
  const double samples_per_chip = static_cast<double>(hal::samples_per_ms(band)) / gnss::kChipsPerMs;
  const auto wave_at = chip_wave(modulation, band);
  ChipTaps result;
  std::vector<std::vector<double>> exact;  // by chunk, then by phase
  double scale = std::numeric_limits<double>::infinity();
  for (std::size_t chunk = 0; chunk < result.chunks.size(); ++chunk) {
    const double slide =
        (static_cast<double>(chunk * kChunk) + (kChunk - 1) / 2.0) * (samples_per_chip - stride);
    const int first_pair = static_cast<int>(std::lround((slide + samples_per_chip / 2 - pairs + 0.5) / 2));
    result.chunks[chunk].first_pair = first_pair;
    for (int phase = 0; phase < kChipPhases; ++phase) {
      std::vector<double>& taps = exact.emplace_back();
      for (int sample = 2 * first_pair; sample < 2 * (first_pair + pairs); ++sample) {
        taps.push_back(wave_at((sample - slide) / samples_per_chip - (phase + 0.5) / kChipPhases));
      }
      scale = std::min(scale, largest_scale(taps));
    }
  }
  double power = 0;
  for (std::size_t k = 0; k < exact.size(); ++k) {
    std::vector<int> taps;
    for (const double tap : exact[k]) {
      taps.push_back(static_cast<int>(std::lround(scale * tap)));
      power += square(taps.back()) / static_cast<double>(exact.size());
    }
    result.chunks[k / kChipPhases].set(static_cast<int>(k % kChipPhases), taps);
  }
  result.gain = static_cast<std::int16_t>(32768 * kFilteredRms / (hal::kSampleRms * std::sqrt(power)));
  return result;
}

}  // namespace

double chip_spectrum(gnss::Modulation modulation, double cycles_per_chip) {
  const double angle = kPi * cycles_per_chip;
  if (modulation == gnss::Modulation::kBpsk) return angle == 0 ? 1 : std::sin(angle) / angle;
  return angle == 0 ? 0 : 2 * square(std::sin(angle / 2)) / angle;
}

const ChipTaps& chip_taps(gnss::Modulation modulation, hal::Band band) {
  static std::array<std::once_flag, 4> made;
  static std::array<ChipTaps, 4> all;
  const std::size_t k = 2 * static_cast<std::size_t>(modulation) + static_cast<std::size_t>(band);
  std::call_once(made[k], [&] { all[k] = make_taps(modulation, band); });
  return all[k];
}

// That is the integral of the squared peak, in chips.
double peak_share(gnss::Modulation modulation, hal::Band band) {
  constexpr int kLines = 16;
  double power = 0;
  double squares = 0;
  for (int line = 0; line < kLines; ++line) {
    const double density = square(chip_spectrum(modulation, (line + 0.5) / kLines * band_edge(band)));
    power += density;
    squares += square(density);
  }
  return squares / square(power) * kLines / (2 * band_edge(band));
}

TapGeometry quarter_chip_geometry(gnss::Modulation modulation, hal::Band band, double tap_chips) {
  return {.spectrum = std::bind_front(chip_spectrum, modulation),
          .band_edge = band_edge(band),
          .lattice_chips = 1.0 / kChipPhases,
          .tap_chips = tap_chips,
          .rounding = 1 / (12 * square(kFilteredRms))};
}

}  // namespace canopy::dsp
