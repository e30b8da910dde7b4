#include "snapshot/measure.h"

#include "dsp/chip_filter.h"

namespace canopy::snapshot {
namespace {

constexpr int kPrompt = kFineTaps / 2;
// Doppler is tried in steps of this share of the main lobe's half width, which lose at most 0.4 dB.
constexpr double kDopplerStep = 1.0 / 3;
// Cutting the signal in one more place must gain this much power, in units of the noise.
constexpr double kCutPenalty = 3;
// What an oscillator's noise and a walker's steps leave.
constexpr double kDopplerFloorHz2 = 3 * 3;
// The code phase has settled once a step is smaller than this.
constexpr double kSettledM = 1;
constexpr int kMostClimbs = 4;
// Choosing the best code phase, Doppler and start of a symbol lifts a weak peak by about this much.
constexpr double kFittedPower = 3;
// Above 44 dB-Hz a C/A code's own lines may have been cut out with the spurs, and no spur matters beside it.
constexpr double kLinesShowHz = 25e3;

struct Cell {
  double advance_m = 0;
  double offset_hz = 0;
  int first_period = 0;
  double score = -std::numeric_limits<double>::infinity();
};

Cell best_cell(const Snapshot& snapshot, const Channels& channels, const Signal& guess, Reach reach) {
  const double step_hz = kDopplerStep / coherent_s(snapshot, guess.id);
  const auto steps = static_cast<int>(std::lround(reach.doppler_hz / step_hz));
  const auto taps = static_cast<int>(std::lround(reach.code_m / kFineTapM));
  const int tiles = (taps + kPrompt) / kFineTaps;
  Cell best;
  for (int middle = -tiles * kFineTaps; middle <= tiles * kFineTaps; middle += kFineTaps) {
    Signal moved = guess;
    moved.code_phase_chips += middle * kFineTapM / gnss::kChipM;
    Pieces pieces(snapshot.chips(gnss::signal_of(guess.id).modulation), snapshot.band(), channels, moved);
    for (int step = -steps; step <= steps; ++step) {
      pieces.retune(step * step_hz);
      for (int first = 0; first < symbol_starts(snapshot, guess.id); ++first) {
        const SymbolPowers powers = pieces.powers(first);
        for (int k = std::max(-kPrompt, -taps - middle); k <= std::min(kPrompt, taps - middle); ++k) {
          const double score = powers.power[kPrompt + k] - kCutPenalty * powers.symbols;
          if (score > best.score) best = {(middle + k) * kFineTapM, step * step_hz, first, score};
        }
      }
    }
  }
  return best;
}

// Where a parabola through three powers peaks, in steps from the middle one, and at most one.
double vertex(double before, double middle, double after) {
  const double bend = 2 * middle - before - after;
  return bend > 0 ? std::clamp((after - before) / (2 * bend), -1.0, 1.0) : 0;
}

}  // namespace

double coherent_s(const Snapshot& snapshot, gnss::SatelliteId satellite) {
  return std::min(gnss::signal_of(satellite).symbol_ms, snapshot.ms()) * 1e-3;
}

// Starts past the end of a short snapshot are all the same.
int symbol_starts(const Snapshot& snapshot, gnss::SatelliteId satellite) {
  const gnss::Signal& kind = gnss::signal_of(satellite);
  return std::min(kind.symbol_ms / kind.code_period_ms(), snapshot.ms() + 1);
}

// The climb ends on the very top of a peak of noise, which gives it about twice the chances in each
// direction.
double cells_within(const Snapshot& snapshot, gnss::SatelliteId satellite, Reach reach) {
  const double sharpness = snapshot.sharpness(gnss::signal_of(satellite).modulation);
  return (2 + 4 * reach.code_m * std::sqrt(sharpness)) *
         (2 + 4 * reach.doppler_hz * coherent_s(snapshot, satellite));
}

double noise_tail(double excess, int looks) {
  const double power = std::max(excess + looks, 0.0);
  double term = std::exp(-power);
  double sum = 0;
  for (int k = 1; k <= looks; ++k) {
    sum += term;
    term *= power / k;
  }
  return sum;
}

Measurement measure(const Snapshot& snapshot, const Channels& channels, Signal guess, Reach reach) {
  const gnss::Signal& kind = gnss::signal_of(guess.id);
  guess.advance(0);
  const Cell cell = best_cell(snapshot, channels, guess, reach);
  // The phase is not wrapped until the end, so that the periods keep their numbers.
  Signal signal{guess.id, guess.code_phase_chips + cell.advance_m / gnss::kChipM,
                guess.doppler_hz + cell.offset_hz};
  const double step_hz = kDopplerStep / coherent_s(snapshot, guess.id) / 2;
  SymbolPowers powers;
  for (int climb = 0; climb < kMostClimbs; ++climb) {
    Pieces pieces(snapshot.chips(kind.modulation), snapshot.band(), channels, signal);
    const auto at = [&](double offset_hz) {
      pieces.retune(offset_hz);
      return pieces.powers(cell.first_period);
    };
    const double offset_hz =
        step_hz * vertex(at(-step_hz).power[kPrompt], at(0).power[kPrompt], at(step_hz).power[kPrompt]);
    powers = at(offset_hz);
    const double advance_m =
        kFineTapM * vertex(powers.power[kPrompt - 1], powers.power[kPrompt], powers.power[kPrompt + 1]);
    signal.doppler_hz += offset_hz;
    signal.code_phase_chips += advance_m / gnss::kChipM;
    if (std::abs(advance_m) < kSettledM && std::abs(offset_hz) < step_hz / 2) break;
  }
  Measurement result{.signal = signal};
  result.signal.advance(0);
  const auto wraps = static_cast<int>(
      std::lround((signal.code_phase_chips - result.signal.code_phase_chips) / kind.code_chips));
  const int periods = kind.symbol_ms / kind.code_period_ms();
  result.first_period = (cell.first_period - wraps + periods) % periods;
  if (powers.symbols == 0) return result;

  const int edge_period =
      cell.first_period > 0 ? cell.first_period - kind.symbol_ms / kind.code_period_ms() : 0;
  result.edge_sample =
      std::llround((edge_period * kind.code_chips - guess.code_phase_chips) / hal::kLagChips);
  double excess = std::max<double>(powers.excess()[kPrompt], 1e-3);
  const double gain = snapshot.noise_gain(signal.doppler_hz, coherent_s(snapshot, guess.id));
  result.false_alarm = noise_tail(excess / gain, powers.symbols);
  result.deflection = excess / gain / std::sqrt(powers.symbols);
  // A strong signal is a part of the noise that was measured.
  const double length_s = powers.length_s / static_cast<double>(channels.size());
  if (!kind.has_pilot() && !snapshot.uncut_chips().empty() && excess > kLinesShowHz * length_s) {
    excess = Pieces(snapshot.uncut_chips(), snapshot.band(), channels, signal)
                 .powers(cell.first_period)
                 .excess()[kPrompt];
  }
  result.excess = excess / std::max(1 - dsp::peak_share(kind.modulation, snapshot.band()) * excess /
                                            (length_s * gnss::kChipRateHz),
                                    0.05);
  result.cn0_dbhz = 10 * std::log10(result.excess / length_s);
  // The Cramer-Rao bounds, with the loss from squaring each symbol.
  const double information =
      square(std::max(result.excess - kFittedPower, 1.0)) / (result.excess + powers.symbols);
  result.code_m2 = 1 / (2 * snapshot.sharpness(kind.modulation) * information);
  result.doppler_hz2 =
      6 * powers.length_s / (square(2 * kPi) * powers.spread_s3 * information) + kDopplerFloorHz2;
  return result;
}

}  // namespace canopy::snapshot
