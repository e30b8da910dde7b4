// Correlations with all of a satellite's channels, in pieces that no unknown symbol can fall into.
#pragma once

#include "dsp/chip_replica.h"
#include "snapshot/snapshot.h"

namespace canopy::snapshot {

// The primary codes of a satellite's data channel, and of its pilot if it has one.
using Channels = std::vector<dsp::ChipCode>;
Channels channels_of(const gnss::CodeBook& book, gnss::SatelliteId satellite);

// Taps are in order of the code's advance, about the signal's code phase.
inline constexpr int kFineTaps = 5;
inline constexpr double kFineTapM = 0.1 * gnss::kChipM;
using FinePowers = Eigen::Array<float, kFineTaps, 1>;

// A channel's correlations, summed coherently over each symbol.
struct SymbolPowers {
  FinePowers power = FinePowers::Zero();  // of all symbols together, in units of the noise in one
  int symbols = 0;
  double length_s = 0;   // their total
  double spread_s3 = 0;  // the total of their lengths' cubes

  FinePowers excess() const { return power - static_cast<float>(symbols); }
};

class Pieces {
 public:
  Pieces(std::span<const dsp::ChipFrame> frames, hal::Band band, const Channels& channels,
         const Signal& signal);

  // How many code periods make a symbol. Its start is known only if that is 1.
  // Moves the Doppler to this far from the signal's, by up to half a kilohertz.
  void retune(double offset_hz);
  // If a symbol starts with this period of the code. Period 0 holds the first sample.
  SymbolPowers powers(int first_period) const;

 private:
  using Taps = Eigen::Array<std::complex<float>, kFineTaps, 1>;
  // The part of one frame that lies in one period of the code.
  struct Piece {
    int period = 0;
    float ms = 0;
    double middle_s = 0;
    float noise = 0;
    Taps taps;
  };
  // Over a channel's periods before one.
  struct Total {
    Taps taps = Taps::Zero();
    double noise = 0;
    double ms = 0;
  };

  int periods_per_symbol_;
  std::vector<std::vector<Piece>> pieces_;  // for each channel
  std::vector<std::vector<Total>> totals_;
};

}  // namespace canopy::snapshot
