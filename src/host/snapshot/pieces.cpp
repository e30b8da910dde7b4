#include "snapshot/pieces.h"

#include <optional>
#include <utility>

#include "dsp/chip_filter.h"
#include "dsp/kernels/float_kernels.h"

namespace canopy::snapshot {
namespace {

constexpr int kLattice = hal::kPilotTaps;
using Interpolator = dsp::TapInterpolator<kLattice, kFineTaps>;

// A shorter part of a symbol brings as much noise as a whole one, and hardly any signal.
constexpr double kLeastSymbolMs = 0.5;

const Interpolator& interpolator(gnss::Modulation modulation, hal::Band band) {
  static const std::vector<Interpolator> all = [] {
    std::vector<Interpolator> made;
    for (const gnss::Modulation of : {gnss::Modulation::kBpsk, gnss::Modulation::kBoc11}) {
      for (const hal::Band in : {hal::Band::kNarrow, hal::Band::kWide}) {
        made.emplace_back(dsp::quarter_chip_geometry(of, in, kFineTapM / gnss::kChipM));
      }
    }
    return made;
  }();
  return all[2 * static_cast<std::size_t>(modulation) + static_cast<std::size_t>(band)];
}

// Undoes a frequency at a series of instants. Most are evenly spaced, and then cost no sine.
class Turn {
 public:
  explicit Turn(double hz) : hz_(hz) {}

  std::complex<float> at(double time_s) {
    constexpr double kSameS = 1e-6;  // 0.003 rad at the largest offset
    if (std::abs(time_s - time_s_ - step_s_) > kSameS) {
      step_s_ = time_s - time_s_;
      step_ = std::polar(1.0F, static_cast<float>(-2 * kPi * hz_ * step_s_));
    }
    time_s_ += step_s_;
    return value_ = dsp::product(value_, step_);
  }

 private:
  double hz_;
  double time_s_ = 0;
  double step_s_ = 0;
  std::complex<float> step_ = 1;
  std::complex<float> value_ = 1;
};

}  // namespace

Channels channels_of(const gnss::CodeBook& book, gnss::SatelliteId satellite) {
  Channels channels;
  channels.emplace_back(book.primary(satellite, gnss::Component::kData));
  if (gnss::signal_of(satellite).has_pilot())
    channels.emplace_back(book.primary(satellite, gnss::Component::kPilot));
  return channels;
}

Pieces::Pieces(std::span<const dsp::ChipFrame> frames, hal::Band band, const Channels& channels,
               const Signal& signal)
    : periods_per_symbol_(gnss::signal_of(signal.id).symbol_ms / gnss::signal_of(signal.id).code_period_ms()),
      pieces_(channels.size()) {
  const Interpolator& interpolate = interpolator(gnss::signal_of(signal.id).modulation, band);
  const dsp::TunedCarrier carrier(signal.doppler_hz);
  const double slip_chips = gnss::kChipsPerMs * signal.doppler_hz / gnss::kCarrierHz;
  for (std::vector<Piece>& pieces : pieces_) pieces.reserve(2 * frames.size());
  std::optional<int> first_tap;
  std::array<std::complex<float>, kLattice> to_taps;
  for (int ms = 0; ms < std::ssize(frames); ++ms) {
    const dsp::ChipFrame& frame = frames[ms];
    if (frame.energy <= 0) continue;
    // One period on, so that the phase stays positive.
    const int period_chips = channels.front().primary_chips();
    const auto place = dsp::ChipPlace::at(
        signal.code_phase_chips + period_chips + ms * gnss::kChipsPerMs + (ms + 0.5) * slip_chips,
        channels.front());
    const std::pair<int, double> lattice = place.lattice(kLattice);
    const std::complex<float> unturn(carrier.correction * dsp::phasor(-signal.doppler_hz * ms * 1e-3));
    if (std::exchange(first_tap, lattice.first) != lattice.first) {
      for (int k = 0; k < kLattice; ++k) to_taps[k] = dsp::unturn_to(lattice.first + k, signal.doppler_hz);
    }
    for (std::size_t c = 0; c < channels.size(); ++c) {
      const auto correlate = [&](bool flipped) -> Taps {
        auto taps = dsp::correlate_chips<kLattice>(frame, lattice.first,
                                                   channels[c].from(place.chip, flipped), carrier.values);
        for (int k = 0; k < kLattice; ++k) taps[k] = dsp::product(taps[k], to_taps[k]);
        return Taps::Map(interpolate(taps, lattice.second).data()).reverse() * unturn;
      };
      const auto add = [&](int period, float from, float to, const Taps& taps) {
        pieces_[c].push_back(
            {period, to - from, (ms + (from + to) / 2.0) * 1e-3, (to - from) * frame.energy, taps});
      };
      const Taps whole = correlate(false);
      const float edge = static_cast<float>(period_chips - place.chip) / gnss::kChipsPerMs;
      const Taps next = edge < 1 ? Taps((whole - correlate(true)) / 2) : Taps::Zero();
      add(place.period, 0, std::min(edge, 1.0F), whole - next);
      if (edge < 1) add(place.period + 1, edge, 1, next);
    }
  }
  retune(0);
}

// Periods count from the one before that of the first sample.
void Pieces::retune(double offset_hz) {
  totals_.resize(pieces_.size());
  for (std::size_t c = 0; c < pieces_.size(); ++c) {
    std::vector<Total>& totals = totals_[c];
    totals.resize(pieces_[c].empty() ? 1 : pieces_[c].back().period + 2);
    Total total;
    Turn turn(offset_hz);
    int done = 0;
    for (const Piece& piece : pieces_[c]) {
      for (; done <= piece.period; ++done) totals[done] = total;
      const std::complex<float> unturn = turn.at(piece.middle_s);
      for (int k = 0; k < kFineTaps; ++k) total.taps[k] += dsp::product(piece.taps[k], unturn);
      total.noise += piece.noise;
      total.ms += piece.ms;
    }
    totals.back() = total;
  }
}

SymbolPowers Pieces::powers(int first_period) const {
  SymbolPowers sum;
  for (const std::vector<Total>& totals : totals_) {
    const int periods = static_cast<int>(totals.size()) - 1;
    for (int from = first_period + 1 - periods_per_symbol_; from < periods; from += periods_per_symbol_) {
      const Total& before = totals[std::max(from, 0)];
      const Total& after = totals[std::min(from + periods_per_symbol_, periods)];
      const double ms = after.ms - before.ms;
      if (ms < kLeastSymbolMs) continue;
      sum.power += (after.taps - before.taps).abs2() / static_cast<float>(after.noise - before.noise);
      ++sum.symbols;
      sum.length_s += ms * 1e-3;
      sum.spread_s3 += ms * ms * ms * 1e-9;
    }
  }
  return sum;
}

}  // namespace canopy::snapshot
